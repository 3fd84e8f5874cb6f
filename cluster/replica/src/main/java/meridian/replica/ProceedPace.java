package meridian.replica;

import java.util.concurrent.TimeUnit;

/**
 * Says when a witness asks for more follow-up work. It waits until it has applied its last request for that, which has queued with the
 * traders' orders. So the longer those wait, the less of the venue such work takes.
 */
final class ProceedPace {
    /** Stops are most needed in a crash, so even a venue that is overloaded goes on releasing some. */
    private static final long LONGEST_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private long askedAfter;
    private long askedNanos;

    /**
     * It says yes at most once for each record, so that these requests cannot pile up while the sequence stands still.
     *
     * @param applied the number of a record after which work was due
     * @param lastOwn that of this node's last {@code Proceed}
     */
    boolean asks(long nowNanos, long applied, long lastOwn) {
        boolean asks = applied != askedAfter
                && (lastOwn > askedAfter || Math.abs(nowNanos - askedNanos) >= LONGEST_WAIT_NANOS);
        if (asks) {
            askedAfter = applied;
            askedNanos = nowNanos;
        }
        return asks;
    }
}
