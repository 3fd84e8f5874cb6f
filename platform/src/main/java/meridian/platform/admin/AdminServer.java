package meridian.platform.admin;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsExchange;
import com.sun.net.httpserver.HttpsParameters;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URL;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.security.cert.X509Certificate;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLPeerUnverifiedException;
import meridian.platform.Admin;
import meridian.platform.ClusterConfig;
import meridian.platform.Daemons;
import meridian.platform.Keys;
import meridian.platform.NodeConfig;
import meridian.platform.net.Tls;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves an {@link AdminRegistry} over HTTP, on threads that no order ever waits for. */
public final class AdminServer implements AutoCloseable {
    static final String OPERATOR_HEADER = "Meridian-Operator";

    private static final Logger LOG = LoggerFactory.getLogger(AdminServer.class);
    private static final int THREADS = 8;
    private static final String JSON_TYPE = "application/json";

    static {
        // A caller that stalls in mid-request must not keep one of the few threads.
        System.setProperty("sun.net.httpserver.maxReqTime", "5");
        // Otherwise every reply waits 40 ms for a delayed ACK between its header and its body.
        System.setProperty("sun.net.httpserver.nodelay", "true");
    }

    private final AdminRegistry registry;
    private final Optional<Keys> keys;
    private final HttpServer server;
    private final ExecutorService threads = Executors.newFixedThreadPool(THREADS, new Daemons("admin"));

    private volatile Set<String> clusterOrigins;

    public AdminServer(ClusterConfig cluster, NodeConfig node, AdminRegistry registry) {
        keys = cluster.keys();
        InetSocketAddress address = node.adminAddress();
        this.registry = registry;
        allowPagesOf(cluster);
        try {
            server = keys.isPresent()
                    ? secureServer(address, Tls.forAdminServer(keys.get(), node.name()))
                    : HttpServer.create(address, 0);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot listen on " + address + ": " + e.getMessage(), e);
        }
        server.setExecutor(threads);
        server.createContext("/", this::serve);
        server.start();
    }

    /** A page from one node may read from the others, which is how the console outlives it. No other site's page may. */
    public void allowPagesOf(ClusterConfig cluster) {
        clusterOrigins = cluster.nodes().stream().map(cluster::adminUrl).collect(Collectors.toSet());
    }

    private static HttpsServer secureServer(InetSocketAddress address, SSLContext context) throws IOException {
        HttpsServer server = HttpsServer.create(address, 0);
        server.setHttpsConfigurator(new HttpsConfigurator(context) {
            @Override
            public void configure(HttpsParameters connection) {
                SSLParameters parameters = context.getDefaultSSLParameters();
                parameters.setWantClientAuth(true); // Anybody may read the status.
                connection.setSSLParameters(parameters);
            }
        });
        return server;
    }

    private void serve(HttpExchange exchange) throws IOException {
        try (exchange) {
            Reply reply;
            try {
                reply = route(exchange);
            } catch (Exception e) {
                LOG.warn("{} failed: {}", exchange.getRequestURI(), e.toString());
                reply = Reply.error(409, e.getMessage() == null ? e.toString() : e.getMessage());
            }
            exchange.getResponseHeaders().set("Content-Type", reply.contentType());
            setBrowserHeaders(exchange);
            exchange.sendResponseHeaders(reply.status(), reply.body().length);
            exchange.getResponseBody().write(reply.body());
        }
    }

    private void setBrowserHeaders(HttpExchange exchange) {
        String origin = exchange.getRequestHeaders().getFirst("Origin");
        if (origin != null && clusterOrigins.contains(origin.replace("//localhost:", "//127.0.0.1:"))) {
            exchange.getResponseHeaders().set("Access-Control-Allow-Origin", origin);
            exchange.getResponseHeaders().set("Access-Control-Allow-Credentials", "true");
        }
        exchange.getResponseHeaders().set("Cache-Control", "no-store");
    }

    private Reply route(HttpExchange exchange) throws Exception {
        String path = exchange.getRequestURI().getPath();
        return switch (path) {
            case "/status" -> Reply.json(200, registry.status());
            case "/metrics" -> new Reply(200, PrometheusPage.CONTENT_TYPE, PrometheusPage.render(registry));
            case "/health" -> Reply.json(200, Map.of("alive", true));
            case "/ready" -> {
                List<String> reasons = registry.reasonsNotReady();
                yield Reply.json(reasons.isEmpty() ? 200 : 503, Map.of("not_ready", reasons));
            }
            default -> registered(exchange, path);
        };
    }

    private Reply registered(HttpExchange exchange, String path) throws Exception {
        URL file = registry.fileAt(path);
        if (file != null) {
            return Reply.file(file);
        }
        Admin.Action view = registry.viewAt(path);
        if (view == null) {
            view = registry.publicViewAt(path);
        } else if (exchange instanceof HttpsExchange secure
                && certifiedOperator(secure).isEmpty()) {
            return Reply.error(403, path + " needs an operator's certificate");
        }
        if (view == null) {
            return perform(exchange, path);
        }
        try {
            return Reply.json(
                    200, view.perform(parameters(exchange.getRequestURI().getRawQuery())));
        } catch (IllegalArgumentException | TimeoutException e) {
            // Not logged, or anybody could fill the disk.
            return Reply.error(e instanceof TimeoutException ? 503 : 400, e.toString());
        }
    }

    private Reply perform(HttpExchange exchange, String path) throws Exception {
        Admin.Action action = registry.actionAt(path);
        if (action == null) {
            return Reply.error(404, "this node has nothing at " + path);
        }
        if (!exchange.getRequestMethod().equals("POST")) {
            return Reply.error(405, path + " needs POST");
        }
        Optional<String> operator = operator(exchange);
        if (operator.isEmpty()) {
            return Reply.error(
                    403, path + " needs the " + OPERATOR_HEADER + " header and, with TLS, an operator's certificate");
        }
        Map<String, String> parameters = parameters(exchange.getRequestURI().getRawQuery());
        registry.audit(operator.get(), path, parameters);
        return Reply.json(200, action.perform(parameters));
    }

    /** The header is required even with a certificate, because a web page cannot make a browser add it. */
    private Optional<String> operator(HttpExchange exchange) throws IOException {
        String claimed = exchange.getRequestHeaders().getFirst(OPERATOR_HEADER);
        return claimed != null && exchange instanceof HttpsExchange secure
                ? certifiedOperator(secure)
                : Optional.ofNullable(claimed);
    }

    /** The list is read each time, so that a revocation needs no restart and also holds on a connection that is open. */
    private Optional<String> certifiedOperator(HttpsExchange exchange) throws IOException {
        try {
            X509Certificate certificate =
                    (X509Certificate) exchange.getSSLSession().getPeerCertificates()[0];
            return keys.orElseThrow().isRevoked(certificate.getSerialNumber())
                    ? Optional.empty()
                    : Optional.of(certificate.getSubjectX500Principal().getName());
        } catch (SSLPeerUnverifiedException e) {
            return Optional.empty();
        }
    }

    private static Map<String, String> parameters(String query) {
        Map<String, String> parameters = new LinkedHashMap<>();
        if (query != null && !query.isEmpty()) {
            for (String pair : query.split("&")) {
                String[] keyAndValue = pair.split("=", 2);
                parameters.put(decode(keyAndValue[0]), keyAndValue.length == 2 ? decode(keyAndValue[1]) : "");
            }
        }
        return parameters;
    }

    private static String decode(String text) {
        return URLDecoder.decode(text, StandardCharsets.UTF_8);
    }

    @Override
    public void close() {
        server.stop(0);
        threads.shutdown();
    }

    private record Reply(int status, String contentType, byte[] body) {
        private static final ObjectMapper JSON = new ObjectMapper();

        static Reply json(int status, Object value) throws IOException {
            return new Reply(status, JSON_TYPE, JSON.writeValueAsBytes(value));
        }

        static Reply file(URL source) throws IOException {
            String extension = source.getPath().substring(source.getPath().lastIndexOf('.') + 1);
            String type = "text/" + (extension.equals("js") ? "javascript" : extension) + "; charset=utf-8";
            try (InputStream content = source.openStream()) {
                return new Reply(200, type, content.readAllBytes());
            }
        }

        static Reply error(int status, String message) throws IOException {
            return json(status, Map.of("error", message));
        }
    }
}
