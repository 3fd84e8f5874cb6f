package meridian.core.state;

import java.util.function.IntConsumer;
import meridian.core.store.Column;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;
import meridian.core.store.Store;

/** Whether any risk replica has looked at a recent state, and so can be relied on to liquidate. */
public final class RiskWatch extends DenseTable {
    private static final long CURRENT_NANOS = 6_000_000_000L;
    private static final long PROMPT_NANOS = 1_000_000_000;
    private static final long ROUND_NANOS = 250_000_000;

    private static final int ROW = 1;
    private static final Layout LAYOUT = new Layout("riskWatch", 8);
    /** 0 until a risk replica has spoken. */
    private static final Column SEEN = LAYOUT.number("seenNanos");

    /** The ID that a roll call reached last, or 0 between rounds. */
    private static final Column CALLED = LAYOUT.number("calledAccounts");

    private static final Column ROUND_BEGAN = LAYOUT.number("roundBeganNanos");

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

    /** If not, their proposals may come too late, and the core calls the roll. */
    public boolean isPrompt() {
        return venue.nowNanos() - get(checkUnlessTrusting(ROW), SEEN) <= PROMPT_NANOS;
    }

    /** Names so many accounts, from where the last roll call stopped. A small venue is not gone through again at once. */
    public void callRoll(Accounts accounts, int most, IntConsumer named) {
        int called = getInt(check(ROW), CALLED);
        if (called == 0) {
            if (venue.nowNanos() - get(ROW, ROUND_BEGAN) < ROUND_NANOS) {
                return;
            }
            set(ROW, ROUND_BEGAN, venue.nowNanos());
        }
        for (int left = most; left > 0 && called < accounts.highestRow(); left--) {
            called = accounts.next(called);
            named.accept(called);
        }
        set(ROW, CALLED, called < accounts.highestRow() ? called : 0);
    }
}
