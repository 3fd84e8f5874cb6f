package meridian.operator;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Base64;
import java.util.Optional;
import meridian.history.sql.Database;
import meridian.operator.cluster.Await;
import meridian.operator.local.LocalCluster;
import meridian.operator.office.http.OfficeServer;
import meridian.operator.venue.MasterKeyFile;
import meridian.platform.config.DatabaseFile;

/** A member of staff at one server of the back office. It repeats a request as the manual says. */
record OfficeDesk(int port, String login) {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final HttpClient HTTP = HttpClient.newHttpClient();

    record Answer(int status, JsonNode body) {
        String text(String field) {
            return body.path(field).asText();
        }
    }

    static OfficeServer serverOf(LocalCluster cluster, int holdingAccountId) {
        return new OfficeServer(
                cluster.cluster(),
                MasterKeyFile.beside(cluster.clusterFile()).read(),
                holdingAccountId,
                Optional.of(Database.of(DatabaseFile.read(DatabaseFile.beside(cluster.clusterFile())))));
    }

    /** Returns the port. */
    static int start(OfficeServer server) {
        return server.start(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), Optional.empty());
    }

    static String money(int account, String amount) {
        return "{\"account\":%d,\"asset\":\"USD\",\"amount\":\"%s\"}".formatted(account, amount);
    }

    Answer get(String path) {
        return call("GET", path, "unused", "");
    }

    Answer post(String path, String key, String body) {
        return call("POST", path, key, body);
    }

    HttpRequest request(String method, String path, String key, String body) {
        return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/v1" + path))
                .header(
                        "Authorization",
                        "Basic " + Base64.getEncoder().encodeToString(login.getBytes(StandardCharsets.UTF_8)))
                .header("Idempotency-Key", key)
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .build();
    }

    Answer call(String method, String path, String key, String body) {
        HttpRequest request = request(method, path, key, body);
        return Await.found(
                path,
                PATIENCE,
                "it is unavailable",
                () -> Optional.of(send(request)).filter(answer -> answer.status() != 503 && answer.status() != 429));
    }

    static Answer send(HttpRequest request) {
        HttpResponse<String> response =
                HTTP.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join();
        try {
            return new Answer(response.statusCode(), new ObjectMapper().readTree(response.body()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
