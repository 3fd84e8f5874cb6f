package meridian.operator.venue;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import meridian.platform.Daemons;

/** Finds out with queries, which end nobody's connection, whether a login would end one. */
final class SessionInUse {
    /** Long enough for another command to finish. */
    private static final long WAIT_NANOS = SECONDS.toNanos(3);

    private static final long REST_NANOS = MILLISECONDS.toNanos(50);
    private static final long ANSWER_SECONDS = 2;

    private SessionInUse() {}

    static boolean persists(Venue venue) {
        long startNanos = System.nanoTime();
        while (isKnown(venue)) {
            if (System.nanoTime() - startNanos > WAIT_NANOS) {
                return true;
            }
            LockSupport.parkNanos(REST_NANOS);
        }
        return false;
    }

    /** Without an answer the session counts as free, because a halt must not depend on the risk replicas. */
    private static boolean isKnown(Venue venue) {
        return CompletableFuture.supplyAsync(
                        () -> venue.query(queries -> queries.isLoggedIn(venue.sessionId())),
                        query -> new Daemons("session-query").newThread(query).start())
                .completeOnTimeout(false, ANSWER_SECONDS, SECONDS)
                .exceptionally(unanswered -> false)
                .join();
    }
}
