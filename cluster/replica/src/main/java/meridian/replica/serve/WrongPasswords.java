package meridian.replica.serve;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import meridian.delivery.Question;
import meridian.platform.Allowance;

/**
 * Limits the wrong passwords of one front end's key, whatever sessions they are for. Right ones cost nothing, so a crowd that moves
 * at once does not wait. The limit is high, because strangers who could reach it through an honest front end would hold up its logins.
 */
final class WrongPasswords {
    private static final long COST_NANOS = MICROSECONDS.toNanos(100);
    private static final long BURST_NANOS = SECONDS.toNanos(1);

    private record Waiting(Question question, Runnable askAgain) {}

    private final Allowance wrong;

    /** Each that is asked again costs the core a lookup, and may find the allowance used up again. */
    private final Allowance askedAgain;

    private final Queue<Waiting> waiting = new ArrayDeque<>();

    WrongPasswords(long nowNanos) {
        wrong = new Allowance(BURST_NANOS, nowNanos);
        askedAgain = new Allowance(BURST_NANOS, nowNanos);
    }

    void add(long nowNanos) {
        wrong.spend(COST_NANOS, nowNanos);
    }

    boolean takeTurn(Question question, Runnable askAgain, long nowNanos) {
        if (wrong.isLeft(nowNanos)) {
            return true;
        }
        waiting.add(new Waiting(question, askAgain));
        return false;
    }

    void serve(List<Runnable> due, long nowNanos) {
        while (!waiting.isEmpty() && wrong.isLeft(nowNanos) && askedAgain.isLeft(nowNanos)) {
            Waiting next = waiting.remove();
            if (next.question().isWanted()) {
                askedAgain.spend(COST_NANOS, nowNanos);
                due.add(next.askAgain());
            }
        }
    }
}
