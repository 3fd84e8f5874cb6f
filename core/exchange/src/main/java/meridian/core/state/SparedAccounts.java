package meridian.core.state;

import java.util.concurrent.TimeUnit;
import meridian.core.store.Column;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;

/**
 * The accounts whose liquidation an operator has rejected, because it stopped every replica. Risk replicas and roll calls would try it again
 * at once, so it waits for long enough to mend the binary or the account.
 */
public final class SparedAccounts extends DenseTable {
    /** In place of an account, for a record that does not say whom it would have liquidated. */
    public static final int ROLL_CALLS = -1;

    private static final long SPARED_NANOS = TimeUnit.MINUTES.toNanos(10);
    private static final Layout LAYOUT = new Layout("sparedAccount", 4);
    private static final Column UNTIL = LAYOUT.number("untilNanos");

    private final Venue venue;

    SparedAccounts(State state) {
        super(state.store, LAYOUT);
        venue = state.venue;
        state.passing.add(this, UNTIL);
    }

    public void add(int account) {
        set(insert(rowOf(account)), UNTIL, venue.nowNanos() + SPARED_NANOS);
    }

    public boolean include(int account) {
        return exists(rowOf(account)) && venue.nowNanos() < get(rowOf(account), UNTIL);
    }

    private static int rowOf(int account) {
        return account - ROLL_CALLS + 1;
    }
}
