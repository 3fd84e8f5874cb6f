package meridian.core.state;

import meridian.core.store.Column;
import meridian.core.store.Layout;
import meridian.protocol.sbe.TriggerKind;

/** The open orders that were stops until they were released. FIX engines go on calling them that. */
public final class ReleasedStops extends OrderAttribute {
    private static final Layout LAYOUT = Layout.chained("releasedStop", 4);
    private static final Column RELEASED = LAYOUT.unsigned("released", Layout.FLAG_BITS);
    private static final Column STOP_LOSS = LAYOUT.unsigned("stopLoss", Layout.FLAG_BITS);
    private static final Column ORDER_ROW = LAYOUT.derived("orderRow", Layout.ROW_BITS);

    private final State state;

    ReleasedStops(State state) {
        super(state.store, state.orderAttributes, LAYOUT, ORDER_ROW);
        this.state = state;
        state.passing.add(this, RELEASED, STOP_LOSS);
    }

    void add(Order order, TriggerKind kind) {
        if (state.version.active() >= 5 && order.mayRest()) {
            int row = attach(order);
            set(row, RELEASED, true);
            set(row, STOP_LOSS, kind != TriggerKind.TakeProfit);
        }
    }

    void remove(Order order) {
        if (order.has(this)) {
            detach(order);
        }
    }

    public boolean isStopLoss(Order order) {
        return order.has(this) && is(of(order), STOP_LOSS);
    }

    /** One that is older than the active version may have been released under a version that kept no record. */
    public boolean mayInclude(Order order) {
        return order.has(this) || order.id() < state.version.changedAt();
    }

    /** For a change between versions before 7, which every open order is older than. */
    public void clear() {
        forEach(row -> detach(state.orders, orderRow(row)));
    }
}
