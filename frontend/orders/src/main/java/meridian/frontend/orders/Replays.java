package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.Queue;
import meridian.delivery.Replay;
import meridian.delivery.ReplicaPair;
import meridian.platform.Miniature;

/**
 * Paces a desk's replays, which take the same threads as live responses do. Long ones take turns at 200,000 responses a second.
 * A short one, which is all that most logins need, never waits for them.
 */
final class Replays {
    private static final int SHORT = 64;
    private static final int LONGEST = Miniature.size(1_024, 16);
    private static final long NANOS_PER_RESPONSE = MICROSECONDS.toNanos(5);
    private static final long BURST_NANOS = MILLISECONDS.toNanos(10);

    private record Waiting(Replay wanted, Replay.Reader reader) {}

    private final ReplicaPair replicas;
    private final Queue<Waiting> waiting = new ArrayDeque<>();

    private long dueNanos;

    Replays(ReplicaPair replicas, long nowNanos) {
        this.replicas = replicas;
        dueNanos = nowNanos;
    }

    void request(int sessionId, long from, long missing, Replay.Reader reader) {
        if (missing <= SHORT) {
            // With some to spare, for what the session is sent meanwhile.
            replicas.replay(new Replay(sessionId, from, Math.min(LONGEST, 2 * SHORT)), reader);
        } else {
            waiting.add(new Waiting(new Replay(sessionId, from, (int) Math.min(LONGEST, missing + SHORT)), reader));
        }
    }

    void poll(long nowNanos) {
        dueNanos = Math.max(dueNanos, nowNanos - BURST_NANOS);
        while (!waiting.isEmpty() && dueNanos <= nowNanos) {
            Waiting next = waiting.remove();
            if (next.reader().isWanted()) {
                dueNanos += next.wanted().limit() * NANOS_PER_RESPONSE;
                replicas.replay(next.wanted(), next.reader());
            }
        }
    }
}
