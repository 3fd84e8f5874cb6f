package meridian.platform.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import meridian.platform.Daemons;

/** Figures for Prometheus, from a process that is no node and so has no admin port. */
public final class MetricsPage {
    private final List<Supplier<String>> metrics = new ArrayList<>();

    public MetricsPage gauge(String name, String help, Supplier<?> value) {
        return add("gauge", name, help, value);
    }

    public MetricsPage counter(String name, String help, Supplier<?> value) {
        return add("counter", name, help, value);
    }

    private MetricsPage add(String type, String name, String help, Supplier<?> value) {
        metrics.add(() -> "# HELP " + name + " " + help + "\n# TYPE " + name + " " + type + "\n" + name + " "
                + value.get() + "\n");
        return this;
    }

    /** In Prometheus's text format. */
    public String text() {
        return metrics.stream().map(Supplier::get).collect(Collectors.joining());
    }

    /** Serves {@code /metrics} until the process ends. */
    public void serve(InetSocketAddress address) throws IOException {
        HttpServer server = HttpServer.create(address, 0);
        server.setExecutor(Executors.newCachedThreadPool(new Daemons("metrics"))); // A slow caller holds up no other.
        server.createContext("/metrics", exchange -> {
            try (exchange) {
                byte[] page = text().getBytes(UTF_8);
                exchange.getResponseHeaders().set("Content-Type", "text/plain; version=0.0.4");
                exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, page.length);
                exchange.getResponseBody().write(page);
            }
        });
        server.start();
    }
}
