package meridian.core.state;

import meridian.core.store.Column;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;
import meridian.core.store.Store;

/**
 * Shares the core's thread among the accounts that sweep, however many sessions each has. A limit for the whole venue lets one
 * client deny everybody their large orders, so a backlog there first raises the price, and hundreds of accounts are needed to reach the limit. Its rows are the accounts' IDs.
 */
public final class SweepQuotas extends DenseTable {
    /** What eight meetings take on a crowded machine. */
    private static final long WORK_NANOS_PER_UNIT = 24_000;
    /** Well over that, so that one account cannot fill the venue. */
    private static final long PRICE_NANOS_PER_UNIT = 80_000;

    private static final long FREE_BACKLOG_NANOS = 500_000_000;
    /** The work of the longest sweep. So the price settles where each account that sweeps has about one in the backlog. */
    private static final long BACKLOG_PER_RISE_NANOS = 3_000_000;

    /** It leaves the rest of the two seconds to everything else. */
    private static final long LONGEST_BACKLOG_NANOS = 1_250_000_000;
    /** Only orders that close a position get this far. */
    private static final long FURTHEST_AHEAD_NANOS = 1_000_000_000;

    private static final Layout LAYOUT = new Layout("sweepQuota", 4);
    private static final Column DUE = LAYOUT.number("dueNanos");

    private final Venue venue;

    /** Of any account. While nobody is far ahead, it spares each request a cache miss. */
    private long latestDueNanos;

    SweepQuotas(Store store, Venue venue) {
        super(store, LAYOUT);
        this.venue = venue;
    }

    public boolean hasAllowance(int account, long aheadNanos) {
        return latestDueNanos - venue.nowNanos() <= aheadNanos
                || !exists(account)
                || get(account, DUE) - venue.nowNanos() <= aheadNanos;
    }

    /** Whether the account's order may have only the few meetings that cost nothing. */
    public boolean cutsShort(int account) {
        return venue.sweptUntilNanos() - venue.nowNanos() > LONGEST_BACKLOG_NANOS
                || !hasAllowance(account, FURTHEST_AHEAD_NANOS);
    }

    public void charge(int account, int units) {
        if (units > 0) {
            long nowNanos = venue.nowNanos();
            long backlogNanos = Math.max(0, venue.sweptUntilNanos() - nowNanos);
            long times = 1 + Math.max(0, backlogNanos - FREE_BACKLOG_NANOS) / BACKLOG_PER_RISE_NANOS;
            insert(account);
            set(account, DUE, Math.max(get(account, DUE), nowNanos) + units * PRICE_NANOS_PER_UNIT * times);
            derive(account);
            venue.setSweptUntilNanos(nowNanos + backlogNanos + units * WORK_NANOS_PER_UNIT);
        }
    }

    @Override
    protected void derive(int account) {
        latestDueNanos = Math.max(latestDueNanos, get(account, DUE));
    }
}
