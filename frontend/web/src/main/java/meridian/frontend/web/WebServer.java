package meridian.frontend.web;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.vertx.core.Future;
import io.vertx.core.VerticleBase;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.ServerWebSocket;
import io.vertx.core.internal.ContextInternal;
import io.vertx.core.json.JsonObject;
import io.vertx.core.net.PemKeyCertOptions;
import io.vertx.core.net.impl.ConnectionBase;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/** One of the threads that serve HTTP, with the connections that it has been dealt. It never blocks. */
final class WebServer extends VerticleBase {
    private static final int MOST_MESSAGE_BYTES = 16 << 10;
    private static final int SHARED_FREE_PORT = -1;
    private static final int SILENCE_SECONDS = 60;
    private static final long FORGET_MILLIS = 10_000;
    private static final Executor NEXT_LOOK = CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS);

    private final WebSettings settings;
    private final Endpoints endpoints;
    private final PrivateApi api;
    private final Executor historyThreads;
    private final Streams streams;
    private final Callers callers;
    private final Map<HttpConnection, Caller> connections = new HashMap<>();
    private volatile HttpServer server;

    WebServer(WebSettings settings, Endpoints endpoints, PrivateApi api, Callers callers, Executor historyThreads) {
        this.api = api;
        this.callers = callers;
        this.settings = settings;
        this.endpoints = endpoints;
        this.historyThreads = historyThreads;
        streams = new Streams(endpoints);
    }

    @Override
    public Future<?> start() {
        HttpServerOptions options = new HttpServerOptions()
                .setHttp2ClearTextEnabled(false)
                .setHandle100ContinueAutomatically(true)
                .setMaxInitialLineLength(MOST_MESSAGE_BYTES)
                .setReadIdleTimeout(SILENCE_SECONDS)
                .setWriteIdleTimeout(SILENCE_SECONDS)
                .setMaxWebSocketFrameSize(MOST_MESSAGE_BYTES)
                .setMaxWebSocketMessageSize(MOST_MESSAGE_BYTES)
                // Each subscriber's copy would be compressed by itself.
                .setPerMessageWebSocketCompressionSupported(false)
                .setPerFrameWebSocketCompressionSupported(false);
        settings.identity()
                .ifPresent(identity -> options.setSsl(true)
                        .setKeyCertOptions(new PemKeyCertOptions()
                                .setCertPath(identity.certificate().toString())
                                .setKeyPath(identity.privateKey().toString())));
        vertx.setPeriodic(FORGET_MILLIS, timer -> callers.forgetIdleOnes());
        streams.publish(((ContextInternal) context).nettyEventLoop());
        server = vertx.createHttpServer(options)
                .connectionHandler(this::onConnection)
                .requestHandler(this::onRequest)
                .exceptionHandler(strangers -> {});
        int port = settings.address().getPort();
        return server.listen(
                port == 0 ? SHARED_FREE_PORT : port,
                settings.address().getAddress().getHostAddress());
    }

    int port() {
        return server.actualPort();
    }

    private void onConnection(HttpConnection connection) {
        Caller caller = callers.onConnected(connection.remoteAddress().hostAddress());
        connection.exceptionHandler(strangers -> {});
        if (caller == null) {
            connection.close();
            return;
        }
        connections.put(connection, caller);
        connection.closeHandler(closed -> onClosed(connection));
        if (connection.isSsl()) {
            closeWithTls(connection);
        }
    }

    /** A client may end TLS, and keep TCP open until the server has done the same. A request that is under way is answered first. */
    private static void closeWithTls(HttpConnection connection) {
        ChannelHandlerContext channel = ((ConnectionBase) connection).channelHandlerContext();
        channel.pipeline().addBefore(channel.name(), null, new ChannelInboundHandlerAdapter() {
            @Override
            public void userEventTriggered(ChannelHandlerContext watch, Object event) {
                watch.fireUserEventTriggered(event);
                if (event instanceof SslCloseCompletionEvent ending && ending.isSuccess()) {
                    watch.executor().execute(connection::shutdown);
                }
            }
        });
    }

    private void onClosed(HttpConnection connection) {
        Caller caller = connections.remove(connection);
        if (caller != null) {
            callers.onClosed(caller);
        }
    }

    private void onRequest(HttpServerRequest request) {
        try {
            Caller caller = connections.get(request.connection());
            if (caller == null || callers.hasTooMany(caller)) {
                throw Refusal.tooMany("an address may have " + settings.connectionsPerAddress() + " connections");
            }
            if (request.response().writeQueueFull()) {
                throw Refusal.tooMany("read your answers before you send more requests");
            }
            if (request.method().equals(HttpMethod.POST) && PrivateApi.takesPost(request.path())) {
                readBody(request, caller);
                return;
            }
            try {
                caller.admit();
            } finally {
                caller.tellLimit(request.response().headers());
            }
            if (!request.method().equals(HttpMethod.GET) || hasBody(request)) {
                throw Refusal.unknownPath();
            }
            serve(request, caller);
        } catch (RuntimeException e) {
            refuse(request, e);
        }
    }

    private static boolean hasBody(HttpServerRequest request) {
        return request.headers().contains(HttpHeaders.TRANSFER_ENCODING)
                || !Objects.toString(request.getHeader(HttpHeaders.CONTENT_LENGTH), "0")
                        .equals("0");
    }

    private void serve(HttpServerRequest request, Caller caller) {
        Function<ServerWebSocket, Conversation> conversation = switch (request.path()) {
            case "/v5/public/spot" -> socket -> new Subscriber(socket, "spot", streams, caller);
            case "/v5/public/linear" -> socket -> new Subscriber(socket, "linear", streams, caller);
            case "/v5/private" -> socket -> new AccountSubscriber(socket, caller, api);
            case "/v5/trade" -> socket -> new TradeConversation(socket, caller, api);
            default -> null;
        };
        if (conversation != null) {
            request.toWebSocket()
                    .onSuccess(socket -> onSocket(socket, request.connection(), conversation.apply(socket)));
            return;
        }
        Query query = Query.ofUrl(Objects.toString(request.query(), ""));
        CompletableFuture<JsonObject> answer = api.get(request, query).orElseGet(() -> {
            Endpoints.Endpoint endpoint = endpoints.at(request.path());
            return endpoint.blocks()
                    ? askHistory(caller, () -> endpoint.answer().apply(query))
                    : CompletableFuture.completedFuture(endpoint.answer().apply(query));
        });
        answerLater(request, caller, answer.thenApply(result -> {
            query.refuseUnread();
            return result;
        }));
    }

    private void readBody(HttpServerRequest request, Caller caller) {
        Buffer body = Buffer.buffer();
        request.exceptionHandler(strangers -> {});
        request.handler(piece -> {
            if (body.appendBuffer(piece).length() > MOST_MESSAGE_BYTES) {
                request.handler(rest -> {}).endHandler(null);
                caller.onAnswered(MOST_MESSAGE_BYTES);
                refuse(request, Refusal.tooLarge(MOST_MESSAGE_BYTES));
            }
        });
        request.endHandler(ended -> {
            try {
                answerLater(request, caller, api.post(request, body.getBytes(), caller));
            } catch (RuntimeException e) {
                refuse(request, e);
            }
        });
    }

    private void answerLater(HttpServerRequest request, Caller caller, CompletableFuture<JsonObject> answer) {
        Future.fromCompletionStage(answer, context)
                .onComplete(result -> succeed(request, caller, result), failure -> refuse(request, failure));
    }

    private void succeed(HttpServerRequest request, Caller caller, JsonObject result) {
        answer(request, 0, "OK", result);
        caller.onAnswered(request.response().bytesWritten());
    }

    private CompletableFuture<JsonObject> askHistory(Caller caller, Supplier<JsonObject> question) {
        return caller.askHistory(question, historyThreads)
                .exceptionallyCompose(failure -> failure.getCause() instanceof HistoryAccess.NotYet
                        ? CompletableFuture.completedFuture(question)
                                .thenComposeAsync(again -> askHistory(caller, again), NEXT_LOOK)
                        : CompletableFuture.failedFuture(failure));
    }

    private void onSocket(ServerWebSocket socket, HttpConnection connection, Conversation subscriber) {
        socket.textMessageHandler(subscriber::onText);
        socket.binaryMessageHandler(bytes -> subscriber.close("requests are text"));
        socket.exceptionHandler(failure -> subscriber.close("a message may have " + MOST_MESSAGE_BYTES + " bytes"));
        socket.closeHandler(closed -> {
            subscriber.onClosed();
            onClosed(connection);
        });
    }

    /** A status that blames the client also ends the connection, so that no unread body or flood follows. */
    private void refuse(HttpServerRequest request, Throwable failure) {
        Refusal refusal = Refusal.of(failure);
        boolean closes = refusal.httpStatus / 100 == 4;
        request.response().setStatusCode(refusal.httpStatus);
        if (closes) {
            request.response().putHeader(HttpHeaders.CONNECTION, HttpHeaders.CLOSE);
        }
        Future<Void> sent = refusal.retCode == Refusal.NO_CODE
                ? request.response()
                        .putHeader(HttpHeaders.CONTENT_TYPE, "text/plain")
                        .end(refusal.getMessage())
                : answer(request, refusal.retCode, refusal.getMessage(), refusal.result);
        if (closes) {
            sent.onComplete(done -> request.connection().close());
        }
    }

    private Future<Void> answer(HttpServerRequest request, int retCode, String retMsg, JsonObject result) {
        Object codes = result.remove(Batch.CODES);
        JsonObject summary = endpoints.markets().timelineSummary();
        return request.response()
                .putHeader(HttpHeaders.CONTENT_TYPE, "application/json")
                .putHeader(HttpHeaders.ACCESS_CONTROL_ALLOW_ORIGIN, "*")
                .end(JsonObject.of(
                                "retCode",
                                retCode,
                                "retMsg",
                                retMsg,
                                "result",
                                result,
                                "retExtInfo",
                                codes == null ? summary : summary.copy().put("list", codes),
                                "time",
                                System.currentTimeMillis())
                        .toBuffer());
    }
}
