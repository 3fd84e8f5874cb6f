package meridian.core.state;

import meridian.core.store.Column;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;
import meridian.core.store.Store;

/** How many of each account's orders have been cancelled in bulk lately. Its rows are the accounts' IDs. */
public final class CancelQuotas extends DenseTable {
    private static final long PERIOD_NANOS = 100_000_000;
    private static final Layout LAYOUT = new Layout("cancelQuota", 4);
    private static final Column PERIOD = LAYOUT.number("period");
    private static final Column CANCELLED = LAYOUT.number("cancelled");

    CancelQuotas(Store store) {
        super(store, LAYOUT);
    }

    /** In this tenth of a second. */
    public long used(int account, long nowNanos) {
        return exists(account) && get(account, PERIOD) == nowNanos / PERIOD_NANOS ? get(account, CANCELLED) : 0;
    }

    public void use(int account, long nowNanos, int orders) {
        if (orders > 0) {
            long used = used(account, nowNanos);
            set(insert(account), PERIOD, nowNanos / PERIOD_NANOS);
            set(account, CANCELLED, used + orders);
        }
    }
}
