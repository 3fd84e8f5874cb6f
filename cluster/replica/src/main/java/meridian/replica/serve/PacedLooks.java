package meridian.replica.serve;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import meridian.core.Core;
import meridian.delivery.Question;
import meridian.platform.Allowance;
import meridian.replica.ReplicaContext;
import org.agrona.DirectBuffer;

/** Front ends' questions that need a look at the core. They take turns, and get so little of its time that orders do not notice. */
public final class PacedLooks {
    private static final long BURST_NANOS = MILLISECONDS.toNanos(2);

    /** Looks get about a twentieth of the core's time. */
    private static final int CORE_SHARE_ONE_IN = 20;

    private record Waiting(Question question, long costNanos, Runnable ask) {}

    private final ReplicaContext replica;
    private final Allowance allowance;
    private final Queue<Waiting> waiting = new ArrayDeque<>();

    public PacedLooks(ReplicaContext replica) {
        this.replica = replica;
        allowance = new Allowance(BURST_NANOS, replica.node().clock().nanoTime());
    }

    /**
     * @param lookMicros about how long the look takes
     * @param encode runs on the role's thread, and returns a buffer that the answer fills, or null to answer later
     */
    public <T> void add(Question question, int lookMicros, Function<Core, T> look, Function<T, DirectBuffer> encode) {
        Consumer<T> reply = found -> {
            DirectBuffer answer = encode.apply(found);
            if (answer != null) {
                question.answer(answer, 0, answer.capacity());
            }
        };
        waiting.add(new Waiting(
                question, MICROSECONDS.toNanos(lookMicros) * CORE_SHARE_ONE_IN, () -> replica.ask(look, reply)));
    }

    /** For a look that has turned out to take longer. */
    public void charge(int moreMicros) {
        allowance.spend(
                MICROSECONDS.toNanos(moreMicros) * CORE_SHARE_ONE_IN,
                replica.node().clock().nanoTime());
    }

    /** How long the role may wait before it polls again. */
    public long idleNanos(long otherwiseNanos) {
        return waiting.isEmpty() ? otherwiseNanos : Math.min(otherwiseNanos, BURST_NANOS / 2);
    }

    public int poll(long nowNanos) {
        int asked = 0;
        while (!waiting.isEmpty() && allowance.isLeft(nowNanos)) {
            Waiting next = waiting.remove();
            if (next.question().isWanted()) {
                allowance.spend(next.costNanos(), nowNanos);
                next.ask().run();
                asked++;
            }
        }
        return asked;
    }
}
