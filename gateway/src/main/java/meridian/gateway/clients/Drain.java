package meridian.gateway.clients;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.CompletableFuture;
import meridian.protocol.soup.Notice.Code;

/** Sends clients away a few at a time, each once it has had the outcome of every request that was taken from it. */
final class Drain {
    private static final long SETTLING_LIMIT_NANOS = SECONDS.toNanos(1);

    private final long startNanos;
    private final long spreadNanos;
    private final CompletableFuture<Void> finished = new CompletableFuture<>();

    Drain(long startNanos, long spreadNanos) {
        this.startNanos = startNanos;
        this.spreadNanos = spreadNanos;
    }

    CompletableFuture<Void> finished() {
        return finished;
    }

    void visit(Connection connection, long nowNanos) {
        // Multiplying by the golden ratio spreads any run of ports evenly.
        double turn = connection.link().remoteAddress().getPort() * 0.6180339887 % 1;
        long overdueNanos = nowNanos - startNanos - (long) (turn * spreadNanos);
        if (overdueNanos < 0) {
            return;
        }
        if (!connection.accepted() || connection.session().isSettled() || overdueNanos > SETTLING_LIMIT_NANOS) {
            connection.close(Code.DRAINING, 0, "this gateway is being stopped; go to another");
        } else {
            connection.session().startLeaving();
        }
    }
}
