package meridian.core.state;

import meridian.core.store.Column;
import meridian.core.store.Layout;
import meridian.core.store.Numbers;

/** The times until which some orders are good. */
public final class Expiries extends OrderAttribute {
    public static final int READ_AHEAD = 64;

    private static final Layout LAYOUT = Layout.chained("expiry", 8);
    private static final Column EXPIRES_AT = LAYOUT.number("expiresAtNanos");
    private static final Column EARLIER = LAYOUT.derived("earlier", Layout.ROW_BITS);
    private static final Column LATER = LAYOUT.derived("later", Layout.ROW_BITS);
    private static final Column ORDER_ROW = LAYOUT.derived("orderRow", Layout.ROW_BITS);

    private final DueTimes times;
    private final State state;
    private final Numbers earliest = new Numbers(READ_AHEAD);

    Expiries(State state) {
        super(state.store, state.orderAttributes, LAYOUT, ORDER_ROW);
        this.state = state;
        times = new DueTimes(state, this, EXPIRES_AT, EARLIER, LATER);
    }

    public void add(Order order, long expiresAtNanos) {
        int row = attach(order);
        set(row, EXPIRES_AT, expiresAtNanos);
        times.add(row);
    }

    /** Is 0 for an order that does not expire. */
    public long expiresAtNanos(Order order) {
        return order.has(this) ? get(of(order), EXPIRES_AT) : 0;
    }

    /** Also if it may have, in an outage that venue time has missed. One wrong clock can say so, so no tick cancels it for that. */
    public boolean hasExpired(Order order) {
        return order.has(this) && ((times.isAnyDue() && times.isDue(of(order))) || mayHaveExpiredUnseen(order));
    }

    /** For an order that {@link #hasExpired}. */
    public boolean isInDoubt(Order order) {
        return !times.isDue(of(order));
    }

    private boolean mayHaveExpiredUnseen(Order order) {
        Timelines timelines = state.timelines;
        long behindNanos = timelines.behindNanos();
        return behindNanos != 0
                && !state.venue.areClocksInDoubt() // Nothing trades then, so nothing has to be decided.
                && order.id() < timelines.firstSequence(timelines.current())
                && state.venue.nowNanos() + behindNanos > expiresAtNanos(order);
    }

    /** The row of the order that expired first, or {@code NONE}. */
    public int firstExpiredOrder() {
        return times.isAnyDue() ? orderRow(times.firstDue()) : NONE;
    }

    /** Brings into the cache what it takes to cancel the next {@link #READ_AHEAD} orders that expire, and changes nothing. */
    public void readAhead() {
        times.listEarliest(READ_AHEAD, earliest);
        for (int index = 0; index < earliest.size; index++) {
            earliest.values[index] = orderRow(earliest.values[index]);
        }
        state.orders.touch(earliest);
        state.prefetch.beforeCancelling(earliest);
    }

    @Override
    protected void onFinished(Order order) {
        times.remove(of(order));
        detach(order);
    }

    @Override
    protected void derive(int row) {
        super.derive(row);
        times.add(row);
    }
}
