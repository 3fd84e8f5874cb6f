package meridian.core.state;

import meridian.core.store.Column;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;

/** For each account, the time after which it has lost no tag. */
public final class TagHorizons extends DenseTable {
    private static final Layout LAYOUT = new Layout("tagHorizon", 4);
    private static final Column HORIZON = LAYOUT.number("horizonMillis");

    private final TagLimits limits;

    TagHorizons(State state) {
        super(state.store, LAYOUT);
        limits = state.tagLimits;
    }

    /** Whether the account has a horizon, and it is after that time. Most calls need not read the account's row. */
    public boolean isAfter(int account, long millis) {
        long since = Math.max(0, millis);
        return limits.commonHorizonMillis() > since || (limits.forgottenUpToMillis() > since && own(account) > since);
    }

    void raise(int account, long millis) {
        if (millis > own(account)) {
            set(insert(account), HORIZON, millis);
        }
    }

    private long own(int account) {
        return exists(account) ? get(account, HORIZON) : 0;
    }
}
