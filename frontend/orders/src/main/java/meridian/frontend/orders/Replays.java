package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import meridian.delivery.Replay;
import meridian.delivery.ReplicaPair;
import meridian.platform.Miniature;
import org.agrona.DirectBuffer;

/**
 * Paces a desk's replays, which take the same threads as live responses do. Long ones take turns at 200,000 responses a second.
 * A short one, which is all that most logins need, never waits for them. Nor does an urgent one, which brings the cancellations of a
 * failover. No client can ask for those twice, so they go as fast as the replicas answer.
 */
final class Replays {
    static final int LONG = Miniature.size(1_024, 16);
    static final int LONGEST = 8 * LONG;

    static final int SHORT = 64;
    private static final long NANOS_PER_RESPONSE = MICROSECONDS.toNanos(5);
    private static final long BURST_NANOS = MILLISECONDS.toNanos(10);

    /** About 5 MB, which is what live responses can have to wait behind. */
    private static final int MOST_URGENT_RESPONSES = 64 * LONG;

    private record Waiting(Replay wanted, Replay.Reader reader) {}

    private final ReplicaPair replicas;
    private final Queue<Waiting> waiting = new ArrayDeque<>();
    private final Queue<Waiting> urgent = new ArrayDeque<>();
    private final List<Underway> urgentUnderway = new ArrayList<>();

    private long dueNanos;

    Replays(ReplicaPair replicas, long nowNanos) {
        this.replicas = replicas;
        dueNanos = nowNanos;
    }

    void request(int sessionId, long from, long missing, int most, boolean isUrgent, Replay.Reader reader) {
        if (missing <= SHORT) {
            // With some to spare, for what the session is sent meanwhile.
            replicas.replay(new Replay(sessionId, from, Math.min(LONG, 2 * SHORT)), reader);
        } else {
            Replay wanted = new Replay(sessionId, from, (int) Math.min(most, missing + SHORT));
            (isUrgent ? urgent : waiting).add(new Waiting(wanted, reader));
        }
    }

    void poll(long nowNanos) {
        if (!urgent.isEmpty() || !urgentUnderway.isEmpty()) {
            askUrgent();
        }
        dueNanos = Math.max(dueNanos, nowNanos - BURST_NANOS);
        while (!waiting.isEmpty() && dueNanos <= nowNanos) {
            Waiting next = waiting.remove();
            if (next.reader().isWanted()) {
                dueNanos += next.wanted().limit() * NANOS_PER_RESPONSE;
                replicas.replay(next.wanted(), next.reader());
            }
        }
    }

    private void askUrgent() {
        urgentUnderway.removeIf(replay -> !replay.isWanted());
        int responses = urgentUnderway.stream().mapToInt(replay -> replay.limit).sum();
        while (!urgent.isEmpty() && responses < MOST_URGENT_RESPONSES) {
            Waiting next = urgent.remove();
            Underway replay = new Underway(next.wanted().limit(), next.reader());
            urgentUnderway.add(replay);
            responses += replay.limit;
            replicas.replay(next.wanted(), replay);
        }
    }

    /** Passes everything on, and knows when its replay is over. */
    private static final class Underway implements Replay.Reader {
        private final int limit;
        private final Replay.Reader reader;

        private boolean over;

        Underway(int limit, Replay.Reader reader) {
            this.limit = limit;
            this.reader = reader;
        }

        @Override
        public void onMessage(int key, long number, DirectBuffer message, int offset, int length) {
            reader.onMessage(key, number, message, offset, length);
        }

        @Override
        public void onEnd() {
            over = true;
            reader.onEnd();
        }

        @Override
        public void onGone(long oldestRetained) {
            over = true;
            reader.onGone(oldestRetained);
        }

        @Override
        public boolean isWanted() {
            return !over && reader.isWanted();
        }
    }
}
