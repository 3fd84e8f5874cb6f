package meridian.core.state;

import meridian.core.store.Column;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;
import meridian.core.store.Store;

/** Whether any risk replica has looked at a recent state, and so can be relied on to liquidate. */
public final class RiskWatch extends DenseTable {
    private static final long CURRENT_NANOS = 6_000_000_000L;

    private static final int ROW = 1;
    private static final Layout LAYOUT = new Layout("riskWatch", 4);
    /** 0 until a risk replica has spoken. */
    private static final Column SEEN = LAYOUT.number("seenNanos");

    private static final Column CALLED = LAYOUT.number("calledAccounts");

    private final Venue venue;

    RiskWatch(Store store, Venue venue) {
        super(store, LAYOUT);
        this.venue = venue;
        insert(ROW);
    }

    /** The replica says what it has seen, and not that it is current, since one behind a slow link cannot tell. */
    public void onAlive(long seenNanos) {
        set(check(ROW), SEEN, Math.max(get(ROW, SEEN), Math.min(seenNanos, venue.nowNanos())));
    }

    /** Nothing happens in an outage, so no replica falls behind in one. */
    public void onTimePassed(long nanos) {
        if (nanos > Nodes.OUTAGE_NANOS && is(check(ROW), SEEN)) {
            add(ROW, SEEN, nanos);
        }
    }

    public boolean isCurrent() {
        return venue.nowNanos() - get(checkUnlessTrusting(ROW), SEEN) <= CURRENT_NANOS;
    }

    /** Returns the ID after which the core's own roll call goes on, and moves that on by so many, or back to the start. */
    public int advanceRollCall(int ids, int highestAccount) {
        int called = getInt(check(ROW), CALLED);
        set(ROW, CALLED, called + ids < highestAccount ? called + ids : 0);
        return called;
    }
}
