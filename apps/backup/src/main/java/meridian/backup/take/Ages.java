package meridian.backup.take;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import meridian.platform.Daemons;

/**
 * How long ago a continuous backup last had all that the venue had, by this process's own clock. Until it has caught up for the first
 * time, that counts as for ever, so a process that keeps restarting does not look healthy.
 */
public final class Ages {
    private volatile Long streamNanos;
    private volatile Long filesNanos;

    void onStreamAsOf(long nanos) {
        streamNanos = nanos;
    }

    void onFilesAsOf(long nanos) {
        filesNanos = nanos;
    }

    /** In Prometheus's text format. */
    public String page() {
        return gauge("meridian_backup_age_seconds", "How long ago the backup had every record", streamNanos)
                + gauge(
                        "meridian_backup_files_age_seconds",
                        "How long ago it had the snapshots and kept output that were due",
                        filesNanos);
    }

    private static String gauge(String name, String help, Long sinceNanos) {
        String value = sinceNanos == null
                ? "+Inf"
                : Long.toString(TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - sinceNanos));
        return "# HELP " + name + " " + help + "\n# TYPE " + name + " gauge\n" + name + " " + value + "\n";
    }

    /** Serves {@code /metrics} until the process ends. */
    public void serve(InetSocketAddress address) throws IOException {
        HttpServer server = HttpServer.create(address, 0);
        server.setExecutor(Executors.newCachedThreadPool(new Daemons("metrics"))); // A slow caller holds up no other.
        server.createContext("/metrics", exchange -> {
            try (exchange) {
                byte[] page = page().getBytes(UTF_8);
                exchange.getResponseHeaders().set("Content-Type", "text/plain; version=0.0.4");
                exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, page.length);
                exchange.getResponseBody().write(page);
            }
        });
        server.start();
    }
}
