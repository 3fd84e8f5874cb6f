package meridian.operator;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import meridian.operator.cluster.Await;
import meridian.operator.cluster.Cluster;

/** Admin ports that stand in for nodes, so that a test can hold a state which real ones pass through in a moment. */
final class StandIns implements AutoCloseable {
    private final Cluster cluster;
    private final List<HttpServer> ports = new ArrayList<>();

    StandIns(Cluster cluster) {
        this.cluster = cluster;
    }

    /** @param answers by the last word of the path. One with an "error" is a refusal */
    void add(String name, Function<String, Map<String, ?>> answers) throws IOException {
        HttpServer port = HttpServer.create(cluster.node(name).adminAddress(), 0);
        port.createContext("/", exchange -> {
            try (exchange) {
                Map<String, ?> answer =
                        answers.apply(exchange.getRequestURI().getPath().replaceFirst(".*/", ""));
                byte[] json = new ObjectMapper().writeValueAsBytes(answer);
                exchange.sendResponseHeaders(answer.containsKey("error") ? 400 : 200, json.length);
                exchange.getResponseBody().write(json);
            }
        });
        port.start();
        ports.add(port);
        Await.until(
                name,
                HistoryScene.PATIENCE,
                () -> Await.unless(cluster.status(cluster.node(name)).answered(), "it is silent"));
    }

    @Override
    public void close() {
        ports.forEach(port -> port.stop(0));
    }
}
