package meridian.frontend.web;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;
import io.netty.handler.codec.http.websocketx.WebSocketHandshakeException;
import io.netty.handler.codec.http.websocketx.WebSocketServerHandshaker13;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.util.ReferenceCountUtil;
import io.vertx.core.json.JsonObject;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * One HTTP connection, until it closes or becomes a WebSocket. A request is taken up only once the answer before it has been written, except
 * that orders, amendments and cancels need not wait for each other. In an overload their waits would add up. Answers always keep their order.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class HttpConversation extends ChannelInboundHandlerAdapter {
    private static final String HEALTH = "/health";
    private static final byte[] NO_BODY = {};
    private static final WebSocketDecoderConfig FRAMES = WebSocketDecoderConfig.newBuilder()
            .maxFramePayloadLength(WebServer.MOST_MESSAGE_BYTES)
            .closeOnProtocolViolation(false)
            .build();

    private static final int MOST_BEGUN = 64;

    interface Posts {
        CompletableFuture<JsonObject> carryOut(Request request, byte[] body);
    }

    private record Begun(Request request, CompletableFuture<JsonObject> answer) {}

    private final Routes routes;
    private final Callers.Place place;
    private final ServerThread thread;

    private final Posts posts;

    /** The requests behind the present one that are being carried out already. */
    private final Deque<Begun> begun = new ArrayDeque<>(0);

    /** What is behind those. Nothing more is read meanwhile, unless it is the head of a request that may be begun. */
    private final Queue<HttpObject> early = new ArrayDeque<>(0);

    private ChannelHandlerContext channel;
    private PatientTls tls;
    private boolean owesAnswer;

    /** It ends once all that has been begun is answered. */
    private boolean isEnding;

    // These are about the present request.
    private Request request;
    private byte[] body;
    private boolean tellsLimit;
    private boolean isHead;

    HttpConversation(Routes routes, Callers.Place place, ServerThread thread) {
        this(routes, place, thread, routes.api().postsIn(new OrderLine(thread)));
    }

    HttpConversation(Routes routes, Callers.Place place, ServerThread thread, Posts posts) {
        this.routes = routes;
        this.place = place;
        this.thread = thread;
        this.posts = posts;
    }

    boolean owesAnswer() {
        return owesAnswer;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        channel = context;
        tls = context.pipeline().get(PatientTls.class);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        early.forEach(ReferenceCountUtil::release);
        early.clear();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (!(message instanceof HttpObject piece)) {
            ReferenceCountUtil.release(message);
        } else if (!owesAnswer) {
            take(piece);
        } else if (early.isEmpty() && mayBegin(piece)) {
            early.add(piece);
        } else if (!begin(piece)) {
            early.add(piece);
            context.channel().config().setAutoRead(false);
        }
    }

    private boolean mayBegin(HttpObject piece) {
        Begun last = begun.peekLast();
        Request before = last == null ? request : last.request();
        return piece instanceof HttpRequest head
                && isInLine(head)
                && before != null
                && isInLine(before.head())
                && HttpUtil.isKeepAlive(before.head())
                && !isEnding
                && begun.size() < MOST_BEGUN
                && place.staysWithItsClient();
    }

    private static boolean isInLine(HttpRequest head) {
        return head.decoderResult().isSuccess()
                && head.method().equals(HttpMethod.POST)
                && Trading.IN_LINE.containsKey(head.uri())
                && !HttpUtil.is100ContinueExpected(head);
    }

    /** Returns whether this is the whole body of a request that has now been begun. */
    private boolean begin(HttpObject piece) {
        if (!(piece instanceof LastHttpContent whole
                && whole.decoderResult().isSuccess()
                && whole.content().readableBytes() <= WebServer.MOST_MESSAGE_BYTES
                && early.size() == 1
                && mayBegin(early.element()))) {
            return false;
        }
        Request next;
        try {
            next = place.admit((HttpRequest) early.element(), false);
        } catch (Refusal inItsTurn) {
            return false;
        }
        early.clear();
        byte[] text = ByteBufUtil.getBytes(whole.content());
        whole.release();
        begun.add(new Begun(
                next, CompletableFuture.completedFuture(text).thenCompose(body -> posts.carryOut(next, body))));
        return true;
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        boolean isServing = owesAnswer && request != null;
        // A client may end TLS, and keep TCP open until the server has done the same.
        if ((event instanceof IdleStateEvent && !isServing) || event instanceof SslCloseCompletionEvent) {
            context.close();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable strangers) {
        context.close();
    }

    private void take(HttpObject piece) {
        try {
            if (piece.decoderResult().isFailure()) {
                throw Refusal.notHttp(piece.decoderResult().cause().getMessage());
            }
            if (piece instanceof HttpRequest head) {
                onHead(head);
            }
            if (piece instanceof HttpContent content) {
                keep(content.content());
            }
            if (piece instanceof LastHttpContent) {
                serve();
            }
        } catch (RuntimeException e) {
            answer(null, Refusal.of(e), piece instanceof LastHttpContent);
        } finally {
            ReferenceCountUtil.release(piece);
        }
    }

    private void onHead(HttpRequest head) {
        body = NO_BODY;
        isHead = head.method().equals(HttpMethod.HEAD);
        request = place.admit(head, head.uri().equals(HEALTH));
        tellsLimit = !head.method().equals(HttpMethod.POST) || !PrivateApi.takesPost(request.path());
        if (tellsLimit) {
            request.caller().admit();
            boolean isProbe =
                    request.path().equals(HEALTH) && (isHead || head.method().equals(HttpMethod.OPTIONS));
            if (!(isProbe || head.method().equals(HttpMethod.GET))
                    || head.headers().contains(HttpHeaderNames.TRANSFER_ENCODING)
                    || HttpUtil.getContentLength(head, 0L) != 0) {
                throw Refusal.unknownPath();
            }
        } else if (HttpUtil.is100ContinueExpected(head)) {
            channel.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
    }

    private void keep(ByteBuf piece) {
        int length = piece.readableBytes();
        if (body.length + length > WebServer.MOST_MESSAGE_BYTES) {
            request.caller().onAnswered(WebServer.MOST_MESSAGE_BYTES);
            throw Refusal.tooLarge(WebServer.MOST_MESSAGE_BYTES);
        }
        if (length > 0) {
            body = Arrays.copyOf(body, body.length + length);
            piece.readBytes(body, body.length - length, length);
        }
    }

    private void serve() {
        Conversation conversation = tellsLimit ? routes.conversationAt(request, thread) : null;
        if (conversation != null) {
            become(conversation);
        } else if (request.path().equals(HEALTH)) {
            routes.endpoints().markets().requireCurrent();
            answer(new JsonObject(), null, true);
        } else {
            owesAnswer = true;
            thread.await(
                    tellsLimit ? routes.get(request) : posts.carryOut(request, body),
                    (result, refusal) -> answer(result, refusal, true));
        }
    }

    private void become(Conversation conversation) {
        FullHttpRequest upgrade = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, request.path());
        upgrade.headers().set(request.headers());
        try {
            new WebSocketServerHandshaker13(request.path(), null, FRAMES).handshake(channel.channel(), upgrade);
        } catch (WebSocketHandshakeException e) {
            throw Refusal.notHttp(e.getMessage());
        }
        request = null;
        channel.pipeline().replace(this, null, conversation);
    }

    /** A status that blames the client also ends the connection, so that no unread body or flood follows. */
    private void answer(JsonObject result, Refusal refusal, boolean hasReadAll) {
        owesAnswer = true;
        routes.metrics().onAnswer(refusal);
        FullHttpResponse response = response(result, refusal);
        isEnding |= !hasReadAll
                || request == null
                || response.status().code() / 100 == 4
                || !HttpUtil.isKeepAlive(request.head());
        // A client takes it that nothing behind the last answer has been carried out.
        boolean staysOpen = !isEnding || !begun.isEmpty();
        if (!staysOpen || !request.head().protocolVersion().isKeepAliveDefault()) {
            response.headers()
                    .set(HttpHeaderNames.CONNECTION, staysOpen ? HttpHeaderValues.KEEP_ALIVE : HttpHeaderValues.CLOSE);
        }
        if (request != null && refusal == null) {
            request.caller().onAnswered(response.content().readableBytes());
        }
        if (request != null && tellsLimit) {
            request.caller().tellLimit(response.headers());
        }
        if (isHead) {
            response.content().clear();
        }
        request = null;
        body = null;
        isHead = false;
        place.onAnswered();
        channel.writeAndFlush(response).addListener(written -> {
            if (staysOpen && written.isSuccess()) {
                onWritten();
            } else {
                channel.close();
            }
        });
    }

    private FullHttpResponse response(JsonObject result, Refusal refusal) {
        boolean isText = refusal != null && refusal.retCode == Refusal.NO_CODE;
        ByteBuf content = isText
                ? ByteBufUtil.writeUtf8(channel.alloc(), refusal.getMessage())
                : JsonText.bytes(
                        refusal == null
                                ? routes.envelope(0, "OK", result)
                                : routes.envelope(refusal.retCode, refusal.getMessage(), refusal.result));
        FullHttpResponse response = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1,
                refusal == null ? HttpResponseStatus.OK : HttpResponseStatus.valueOf(refusal.httpStatus),
                content);
        response.headers()
                .add(
                        HttpHeaderNames.CONTENT_TYPE,
                        isText ? HttpHeaderValues.TEXT_PLAIN : HttpHeaderValues.APPLICATION_JSON)
                .add(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, "*")
                .addInt(HttpHeaderNames.CONTENT_LENGTH, content.readableBytes());
        return response;
    }

    private void onWritten() {
        if (early.isEmpty() && begun.isEmpty()) {
            carryOn();
        } else {
            // Others get their turn between one client's requests, and the stack stays short.
            thread.execute(this::carryOn);
        }
    }

    private void carryOn() {
        if (!begun.isEmpty()) {
            Begun next = begun.remove();
            request = next.request();
            thread.await(next.answer(), (result, refusal) -> answer(result, refusal, true));
            return;
        }
        owesAnswer = false;
        while (!owesAnswer && !early.isEmpty()) {
            take(early.remove());
        }
        if (early.isEmpty() && !channel.channel().config().isAutoRead()) {
            channel.channel().config().setAutoRead(true);
        }
        if (tls != null && !owesAnswer) {
            tls.onAnswered();
        }
    }
}
