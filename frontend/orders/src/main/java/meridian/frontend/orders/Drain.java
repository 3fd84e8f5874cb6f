package meridian.frontend.orders;

import java.util.concurrent.CompletableFuture;
import meridian.protocol.soup.Notice;

/** Sends clients away a few at a time, each once it has had its outcomes or has waited long enough for them. */
final class Drain {
    private final Notice farewell;
    private final long startNanos;
    private final long spreadNanos;
    private final long settlingNanos;
    private final CompletableFuture<Void> finished = new CompletableFuture<>();

    Drain(Notice farewell, long startNanos, long spreadNanos, long settlingNanos) {
        this.farewell = farewell;
        this.startNanos = startNanos;
        this.spreadNanos = spreadNanos;
        this.settlingNanos = settlingNanos;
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
        if (!connection.accepted()
                || connection.session() == null
                || connection.session().isSettled()
                || overdueNanos >= settlingNanos) {
            connection.close(farewell.code(), farewell.number(), farewell.text());
        } else {
            connection.session().flow().startLeaving();
        }
    }
}
