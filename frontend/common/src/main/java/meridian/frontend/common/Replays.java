package meridian.frontend.common;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.Queue;
import meridian.delivery.Replay;
import meridian.delivery.ReplicaPair;
import meridian.platform.Allowance;

/** Puts one thread's requests for history to the replicas, in turn, and at a pace that leaves the links to live output. */
final class Replays {
    private static final long LEAST_COST_NANOS = MICROSECONDS.toNanos(250);
    private static final long MESSAGE_COST_NANOS = 125;
    private static final long BURST_NANOS = MILLISECONDS.toNanos(1);
    private static final int MAX_PER_CONNECTION = 4;

    private record Waiting(Replay wanted, Replay.Reader reader) {}

    private final ReplicaPair replicas;
    private final Allowance allowance;
    private final Queue<Waiting> waiting = new ArrayDeque<>();

    /** One connection's share. A turn lasts until what it brought has been sent, so it bounds memory too. */
    final class Turns {
        private int taken;

        boolean isFree() {
            return taken < MAX_PER_CONNECTION;
        }

        void take(Replay wanted, Replay.Reader reader) {
            taken++;
            waiting.add(new Waiting(wanted, reader));
        }

        void giveBack() {
            taken--;
        }
    }

    Replays(ReplicaPair replicas, long nowNanos) {
        this.replicas = replicas;
        allowance = new Allowance(BURST_NANOS, nowNanos);
    }

    int poll(long nowNanos) {
        int asked = 0;
        while (!waiting.isEmpty() && allowance.isLeft(nowNanos)) {
            Waiting next = waiting.remove();
            if (next.reader().isWanted()) {
                allowance.spend(Math.max(LEAST_COST_NANOS, next.wanted().limit() * MESSAGE_COST_NANOS), nowNanos);
                replicas.replay(next.wanted(), next.reader());
                asked++;
            }
        }
        return asked;
    }
}
