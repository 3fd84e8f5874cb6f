package meridian.platform.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLSocketFactory;
import meridian.platform.Keys;
import meridian.platform.NodeConfig;
import meridian.platform.net.ClusterTls;
import meridian.platform.net.NodeKeys;
import meridian.platform.net.Tls;

/** Talks to nodes' admin ports. Calls block, and any number of threads may share one client. */
public final class AdminClient {
    public static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);

    /** Names the calling node where no certificate does. */
    static final String CALLER = "caller";

    private static final ObjectMapper JSON = new ObjectMapper();
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration ACTION_TIMEOUT = Duration.ofSeconds(120);

    private final String operator = operatorName();
    /** Null without keys. */
    private final Supplier<SSLSocketFactory> tls;

    private final Tls revocations;
    private final Optional<String> missingKey;

    /** The node has answered that it will not. After any other failure, what it did is not known. */
    public static final class Refusal extends IOException {
        private static final long serialVersionUID = 1;

        Refusal(String message) {
            super(message);
        }
    }

    /** For a cluster without keys. */
    public AdminClient() {
        this(Optional.empty());
    }

    public AdminClient(Optional<Keys> keys) {
        SSLSocketFactory sockets = keys.map(
                        present -> ClusterTls.forAdminClient(present, operator).getSocketFactory())
                .orElse(null);
        tls = sockets == null ? null : () -> sockets;
        revocations = keys.map(ClusterTls::forClient).orElse(Tls.NONE);
        missingKey = keys.flatMap(AdminClient::missingKey);
    }

    /** In a node's name, which can only read. */
    public AdminClient(NodeKeys own) {
        tls = own::forOthersAdminPorts;
        revocations = own.tls();
        missingKey = Optional.empty();
    }

    /** Who this process acts as. */
    public static String operatorName() {
        return System.getenv().getOrDefault("MERIDIAN_OPERATOR", System.getProperty("user.name"));
    }

    /** Says so if this machine has no key for the {@link #operatorName}. */
    public static Optional<String> missingKey(Keys keys) {
        Path key = keys.operator(operatorName()).privateKey();
        return Files.exists(key)
                ? Optional.empty()
                : Optional.of("the operator '" + operatorName() + "' has no key at " + key
                        + ". Set MERIDIAN_OPERATOR to the name of yours");
    }

    /** The node's {@code /status}, or nothing if it is down or does not answer within two seconds. */
    public Optional<JsonNode> status(NodeConfig node) {
        return status(node, STATUS_TIMEOUT);
    }

    public Optional<JsonNode> status(NodeConfig node, Duration timeout) {
        try {
            return Optional.of(statusOrWhyNot(node, timeout));
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    public JsonNode statusOrWhyNot(NodeConfig node, Duration timeout) throws IOException {
        return JSON.readTree(request(node, "GET", "/status", timeout));
    }

    /** Whether one side turned the other's handshake down. One that was only cut short, as by a node that dies, does not count. */
    public static boolean isOverKeys(IOException failure) {
        return failure.getCause() instanceof SSLHandshakeException handshake
                && !(handshake.getCause() instanceof IOException);
    }

    public String metrics(NodeConfig node) throws IOException {
        return new String(request(node, "GET", "/metrics", STATUS_TIMEOUT), StandardCharsets.UTF_8);
    }

    public <T> T view(NodeConfig node, String name, Class<T> type) throws IOException {
        return JSON.readValue(request(node, "GET", "/view/" + name, STATUS_TIMEOUT), type);
    }

    /** Returns the action's result. If the node refuses, the exception gives its reason. */
    public JsonNode action(NodeConfig node, String name, Map<String, ?> parameters) throws IOException {
        return action(node, name, parameters, ACTION_TIMEOUT);
    }

    public JsonNode action(NodeConfig node, String name, Map<String, ?> parameters, Duration timeout)
            throws IOException {
        return JSON.readTree(request(node, "POST", "/admin/" + name + query(parameters), timeout));
    }

    /** For a client that has the caller's own key. */
    public JsonNode peerAction(NodeConfig caller, NodeConfig node, String name, Map<String, String> parameters)
            throws IOException {
        Map<String, String> all = new LinkedHashMap<>(parameters);
        all.put(CALLER, caller.name());
        return JSON.readTree(request(node, "POST", "/peer/" + name + query(all), STATUS_TIMEOUT));
    }

    public JsonNode fault(NodeConfig node, String name, Map<String, ?> parameters) throws IOException {
        return JSON.readTree(request(node, "POST", "/fault/" + name + query(parameters), ACTION_TIMEOUT));
    }

    private byte[] request(NodeConfig node, String method, String path, Duration timeout) throws IOException {
        URI uri = URI.create((tls == null ? "http://" : "https://") + node.adminHost() + ":"
                + node.adminAddress().getPort() + path);
        var connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
        if (connection instanceof HttpsURLConnection secure) {
            secure.setSSLSocketFactory(tls.get());
        }
        connection.setRequestProperty(AdminServer.OPERATOR_HEADER, operator);
        connection.setConnectTimeout((int) Math.min(CONNECT_TIMEOUT.toMillis(), timeout.toMillis()));
        connection.setReadTimeout((int) timeout.toMillis());
        connection.setRequestMethod(method);
        // A kept connection would outlive the process that it was made to.
        connection.setRequestProperty("Connection", "close");
        try {
            if (method.equals("POST")) {
                // Streaming also stops the JDK from silently sending the action a second time.
                connection.setDoOutput(true);
                connection.setFixedLengthStreamingMode(0);
            }
            if (connection instanceof HttpsURLConnection secure) {
                requireUnrevoked(secure);
            }
            if (connection.getResponseCode() == HttpURLConnection.HTTP_OK) {
                return connection.getInputStream().readAllBytes();
            }
            if (connection.getResponseCode() == HttpURLConnection.HTTP_FORBIDDEN && missingKey.isPresent()) {
                throw new Refusal(uri.getPath() + " needs an operator's certificate, and " + missingKey.get());
            }
            InputStream error = connection.getErrorStream();
            throw new Refusal(
                    error == null
                            ? connection.getResponseMessage()
                            : JSON.readTree(error).path("error").asText());
        } catch (Refusal e) {
            throw new Refusal(node.name() + ": " + e.getMessage());
        } catch (IOException e) {
            throw new IOException(node.name() + ": " + e.getMessage(), e);
        } finally {
            connection.disconnect();
        }
    }

    /** Whoever has stolen a key could otherwise report any state, and claim to have carried out any action. */
    private void requireUnrevoked(HttpsURLConnection connection) throws IOException {
        connection.connect();
        try {
            revocations.requireUnrevoked((X509Certificate) connection.getServerCertificates()[0]);
        } catch (CertificateException e) {
            throw new SSLHandshakeException(e.getMessage());
        }
    }

    private static String query(Map<String, ?> parameters) {
        return parameters.entrySet().stream()
                .map(parameter -> encode(parameter.getKey()) + "=" + encode(parameter.getValue()))
                .collect(Collectors.joining("&", "?", ""));
    }

    private static String encode(Object value) {
        return URLEncoder.encode(String.valueOf(value), StandardCharsets.UTF_8);
    }
}
