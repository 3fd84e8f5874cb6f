package meridian.delivery;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import meridian.protocol.sbe.SessionKind;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.IntHashSet;

/**
 * What the threads of a clients' port know of wrong passwords. After one, that address waits a second before it hears of that
 * session again. Counting by session alone would let anybody lock a trader out, and by address alone would let one mistake stop
 * a whole firm.
 */
public final class Guesses {
    /** Of one session, at a port. Replicas make such checks wait in line, and a short line keeps the owner's wait short. */
    public static final int MOST_CHECKS = 32;

    /** While a session is being guessed at, the other places are for addresses that have had no password wrong, one each. */
    private static final int PLACES_FOR_ANYBODY = 8;

    private static final long PENALTY_NANOS = SECONDS.toNanos(1);
    private static final long SUSPICION_NANOS = MINUTES.toNanos(1);

    public record Attempt(Object source, int sessionId) {}

    // Oldest first. The rate of logins bounds them.
    private final Map<Attempt, Long> failedAtNanos = new LinkedHashMap<>();
    private final Map<Object, Long> suspectedAtNanos = new LinkedHashMap<>();
    private final Map<Integer, Long> guessedAtNanos = new LinkedHashMap<>();

    private final Int2IntCounterMap checksBySession = new Int2IntCounterMap(0);
    private final Map<Attempt, Integer> checksByAttempt = new HashMap<>();
    private final IntHashSet operators = new IntHashSet();
    private final HomeAddresses homes;

    public Guesses(HomeAddresses homes) {
        this.homes = homes;
    }

    public synchronized boolean hasJustFailed(Attempt attempt, long nowNanos) {
        forget(failedAtNanos, nowNanos - PENALTY_NANOS);
        return failedAtNanos.containsKey(attempt);
    }

    /**
     * Whether a login that came at {@code sinceNanos} must wait for its address's penalty to end. A guesser there can renew that for
     * ever, so an operator's waits for one second only, and so does one from where its session last logged in.
     */
    public synchronized boolean mustWait(Attempt attempt, long sinceNanos, long nowNanos) {
        return hasJustFailed(attempt, nowNanos)
                && (nowNanos - sinceNanos < PENALTY_NANOS
                        || !(operators.contains(attempt.sessionId()) || homes.isHome(attempt)));
    }

    /** Returns whether the replicas may be asked now. If so, {@link #endCheck} must follow. */
    public synchronized boolean beginCheck(Attempt attempt, long nowNanos) {
        forget(suspectedAtNanos, nowNanos - SUSPICION_NANOS);
        forget(guessedAtNanos, nowNanos - SUSPICION_NANOS);
        boolean preferred = !guessedAtNanos.containsKey(attempt.sessionId())
                || !(suspectedAtNanos.containsKey(attempt.source()) || checksByAttempt.containsKey(attempt));
        if (checksBySession.get(attempt.sessionId()) >= (preferred ? MOST_CHECKS : PLACES_FOR_ANYBODY)) {
            return false;
        }
        checksByAttempt.merge(attempt, 1, Integer::sum);
        checksBySession.incrementAndGet(attempt.sessionId());
        return true;
    }

    public synchronized void endCheck(Attempt attempt) {
        checksByAttempt.compute(attempt, (same, count) -> count == 1 ? null : count - 1);
        checksBySession.decrementAndGet(attempt.sessionId());
    }

    /**
     * Returns whether the verdict may be acted on. Many connections can have asked before the first of them is refused. Admitting
     * the right one among them would tell as much as refusing the others, so all of them wait.
     */
    public synchronized boolean takeVerdict(Attempt attempt, LoginVerdict verdict, long sinceNanos, long nowNanos) {
        if (verdict.kind() == SessionKind.Operator) {
            operators.add(attempt.sessionId());
        }
        if (mustWait(attempt, sinceNanos, nowNanos)) {
            return false;
        }
        if (!verdict.admits()) {
            onFailure(attempt, nowNanos);
        }
        return true;
    }

    public synchronized void onFailure(Attempt attempt, long nowNanos) {
        note(failedAtNanos, attempt, nowNanos);
        note(suspectedAtNanos, attempt.source(), nowNanos);
        note(guessedAtNanos, attempt.sessionId(), nowNanos);
    }

    private static <K> void note(Map<K, Long> sinceNanos, K key, long nowNanos) {
        sinceNanos.remove(key);
        sinceNanos.put(key, nowNanos);
    }

    private static void forget(Map<?, Long> sinceNanos, long throughNanos) {
        Iterator<Long> oldestFirst = sinceNanos.values().iterator();
        while (oldestFirst.hasNext() && throughNanos - oldestFirst.next() >= 0) {
            oldestFirst.remove();
        }
    }
}
