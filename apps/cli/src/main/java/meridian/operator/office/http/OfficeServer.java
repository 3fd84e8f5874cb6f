package meridian.operator.office.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.MultiMap;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.ServerSSLOptions;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.regex.Matcher;
import meridian.client.SessionException;
import meridian.client.keys.MasterKey;
import meridian.client.query.QueryException;
import meridian.frontend.web.Certificate;
import meridian.history.sql.Database;
import meridian.operator.OperatorException;
import meridian.operator.cluster.Cluster;
import meridian.operator.office.Booking;
import meridian.operator.office.Clerk;
import meridian.operator.office.Errand;
import meridian.operator.office.Members;
import meridian.operator.office.Refusal;
import meridian.operator.office.Withdrawals;
import meridian.operator.office.http.Endpoints.Route;
import meridian.platform.Daemons;
import meridian.platform.Keys;
import meridian.protocol.sbe.RefusalReason;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The back office's HTTP API. It stores nothing, so any number can run and any can be killed. Each request has a thread, on which it may wait. */
public final class OfficeServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(OfficeServer.class);
    private static final int MOST_BODY_BYTES = 16 << 10;
    private static final int MOST_REQUESTS = 256;
    private static final int SILENCE_SECONDS = 120;
    private static final long TIDYING_MILLIS = 1_000;
    private static final String KEY_HEADER = "Idempotency-Key";

    private record Work(ExecutorService threads, Function<Clerk, Reply> answer) {}

    private final Staff staff;
    private final Optional<HistoryConnections> connections;
    private final List<Route> routes;
    private final byte[] description = readDescription();
    private final Strangers strangers = new Strangers();
    private final ExecutorService workers = newThreads("office");
    /** They may wait for long, and must not keep a change from its thread. */
    private final ExecutorService readersOfEvents = newThreads("office-events");

    private final Vertx vertx = Vertx.vertx(new VertxOptions()
            .setEventLoopPoolSize(1)
            .setFileSystemOptions(
                    new FileSystemOptions().setClassPathResolvingEnabled(false).setFileCachingEnabled(false)));

    public OfficeServer(Cluster cluster, MasterKey master, int holdingAccountId, Optional<Database> history) {
        staff = new Staff(cluster);
        connections = history.map(HistoryConnections::new);
        connections.ifPresent(open ->
                vertx.setPeriodic(TIDYING_MILLIS, timer -> vertx.executeBlocking(Executors.callable(open::closeOld))));
        routes = new Endpoints(
                        new Members(master, holdingAccountId),
                        new Withdrawals(holdingAccountId),
                        new EventFeed(connections, cluster.config().id()))
                .routes();
    }

    private static ExecutorService newThreads(String name) {
        return new ThreadPoolExecutor(
                0, MOST_REQUESTS, 1, TimeUnit.MINUTES, new SynchronousQueue<>(), new Daemons(name));
    }

    /**
     * Returns the port.
     *
     * @throws IllegalArgumentException if the certificate cannot be used
     */
    public int start(InetSocketAddress address, Optional<Keys.Identity> identity) {
        HttpServerOptions options = new HttpServerOptions()
                .setHttp2ClearTextEnabled(false)
                .setHandle100ContinueAutomatically(true)
                .setIdleTimeout(SILENCE_SECONDS);
        Optional<Certificate> certificate = identity.map(Certificate::new);
        certificate.ifPresent(loaded -> options.setSsl(true).setKeyCertOptions(loaded.pem()));
        HttpServer server = vertx.createHttpServer(options)
                .connectionHandler(strangers::onOpen)
                .requestHandler(this::readBody)
                .exceptionHandler(anybodys -> {})
                .listen(address.getPort(), address.getAddress().getHostAddress())
                .toCompletionStage()
                .toCompletableFuture()
                .join();
        certificate.ifPresent(loaded -> followRenewals(loaded, server, options.getSslOptions()));
        return server.actualPort();
    }

    /** Vert.x does nothing for a pair that it has already. */
    private void followRenewals(Certificate certificate, HttpServer server, ServerSSLOptions options) {
        vertx.setPeriodic(
                TIDYING_MILLIS,
                timer -> vertx.executeBlocking(Executors.callable(certificate))
                        .compose(read -> server.updateSSLOptions(options.copy().setKeyCertOptions(certificate.pem()))));
    }

    private void readBody(HttpServerRequest request) {
        Buffer body = Buffer.buffer();
        request.exceptionHandler(hungUp -> {});
        request.handler(piece -> {
            if (body.appendBuffer(piece).length() > MOST_BODY_BYTES) {
                request.handler(rest -> {}).endHandler(null);
                send(request, Reply.of(new Refusal(413, "TooLarge", "a body may have " + MOST_BODY_BYTES + " bytes")))
                        .onComplete(sent -> request.connection().close());
            }
        });
        request.endHandler(ended -> serve(request, body.toString(StandardCharsets.UTF_8)));
    }

    private void serve(HttpServerRequest request, String body) {
        if (request.path().equals("/openapi.yaml") && request.method().name().equals("GET")) {
            request.response()
                    .putHeader(HttpHeaders.CONTENT_TYPE, "application/yaml")
                    .end(Buffer.buffer(description));
            return;
        }
        try {
            Work work = route(request, body);
            HttpConnection connection = request.connection();
            Context loop = vertx.getOrCreateContext();
            Future.fromCompletionStage(
                            staff.admit(request.getHeader(HttpHeaders.AUTHORIZATION), Strangers.sourceOf(connection)),
                            loop)
                    .compose(clerk -> {
                        strangers.leave(connection);
                        return Future.fromCompletionStage(
                                CompletableFuture.supplyAsync(
                                        () -> work.answer().apply(clerk), work.threads()),
                                loop);
                    })
                    .onComplete(reply -> send(request, reply), failure -> send(request, Reply.of(explain(failure))));
        } catch (RuntimeException e) {
            send(request, Reply.of(explain(e)));
        }
    }

    private Work route(HttpServerRequest request, String body) {
        String method = request.method().name();
        for (Route route : routes) {
            Matcher path = route.pattern().matcher(request.path());
            if (route.method().equals(method) && path.matches()) {
                // Only in a query does a plus stand for a blank.
                String name = path.groupCount() == 0
                        ? ""
                        : URLDecoder.decode(path.group(1).replace("+", "%2B"), StandardCharsets.UTF_8);
                boolean changes = !method.equals("GET");
                if (changes && !request.params().isEmpty()) {
                    throw Refusal.invalid("a change takes its fields in the body, and has no query");
                }
                JsonNode fields = changes ? Call.parse(body) : fieldsOf(request.params());
                String key = changes ? idempotencyKey(request) : "";
                return new Work(
                        route.path().equals(EventFeed.PATH) ? readersOfEvents : workers,
                        clerk -> answer(route, clerk, new Call(new Errand(clerk), name, key, fields)));
            }
        }
        throw Refusal.notFound("there is no such method and path; see /openapi.yaml");
    }

    private Reply answer(Route route, Clerk clerk, Call call) {
        try {
            call.allowOnly(route.fields());
            return route.answer().apply(call);
        } catch (RuntimeException e) {
            Refusal refusal = explain(e);
            if (refusal.httpStatus == 401) {
                staff.dismiss(clerk);
            }
            throw refusal.saysNothingWasDone() && call.errand().mayHaveActed()
                    ? Refusal.unavailable("it may have been carried out, and then: " + refusal.getMessage())
                    : refusal;
        }
    }

    private static JsonNode fieldsOf(MultiMap query) {
        ObjectNode fields = Reply.object();
        query.forEach(field -> fields.put(field.getKey(), field.getValue()));
        return fields;
    }

    /** No page of another site can send this header, so a browser that knows the password makes no change for it. */
    private static String idempotencyKey(HttpServerRequest request) {
        List<String> keys = request.headers().getAll(KEY_HEADER);
        if (keys.size() != 1 || !keys.get(0).matches("[ -~]{1," + Booking.LONGEST_REFERENCE + "}")) {
            throw Refusal.invalid("a change needs one header " + KEY_HEADER + ", of 1 to " + Booking.LONGEST_REFERENCE
                    + " printable ASCII characters");
        }
        return keys.get(0);
    }

    private static Refusal explain(Throwable failure) {
        if (failure instanceof CompletionException) {
            return explain(failure.getCause());
        }
        if (failure instanceof Refusal refusal) {
            return refusal;
        }
        if (failure instanceof IllegalArgumentException) {
            return Refusal.invalid(failure.getMessage());
        }
        if (failure instanceof QueryException query
                && query.refusal().equals(Optional.of(RefusalReason.UnknownAccount))) {
            return Refusal.notFound("there is no such account");
        }
        if (failure instanceof RejectedExecutionException) {
            return Refusal.unavailable("the server has " + MOST_REQUESTS + " requests under way");
        }
        if (failure instanceof QueryException
                || failure instanceof SessionException
                || failure instanceof OperatorException) {
            return Refusal.unavailable(failure.getMessage());
        }
        LOG.error("a request has failed", failure);
        return new Refusal(500, "InternalError", "the server's log has the cause");
    }

    private static Future<Void> send(HttpServerRequest request, Reply reply) {
        if (reply.status() == 401) {
            request.response().putHeader("WWW-Authenticate", "Basic realm=\"meridian\"");
        }
        return request.response()
                .setStatusCode(reply.status())
                .putHeader(HttpHeaders.CONTENT_TYPE, "application/json")
                .putHeader(HttpHeaders.CACHE_CONTROL, "no-store")
                .end(reply.body().toString());
    }

    private static byte[] readDescription() {
        try (InputStream text = OfficeServer.class.getResourceAsStream("openapi.yaml")) {
            return text.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        vertx.close().await();
        workers.shutdownNow();
        readersOfEvents.shutdownNow();
        staff.close();
        connections.ifPresent(HistoryConnections::closeIdle);
    }
}
