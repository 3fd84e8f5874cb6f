package meridian.core.state;

import meridian.core.store.Column;
import meridian.core.store.Layout;
import meridian.core.store.Store;

/** The partners of orders of which one cancels the other. Each of the two has a record. */
public final class Pairs extends OrderAttribute {
    private static final Layout LAYOUT = Layout.chained("pair", 8);
    private static final Column PARTNER = LAYOUT.number("partnerOrderId");
    private static final Column ORDER_ROW = LAYOUT.derived("orderRow", Layout.ROW_BITS);

    Pairs(Store store, OrderAttributes all) {
        super(store, all, LAYOUT, ORDER_ROW);
    }

    public void join(Order one, Order other) {
        set(attach(one), PARTNER, other.id());
        set(attach(other), PARTNER, one.id());
    }

    /** The row of the partner of an order that has one. */
    public int partnerRow(Order order) {
        return orderRow(find(get(of(order), PARTNER)));
    }

    /** Leaves both without a partner, and returns the other's row. Of the two, only this one may be in hand. */
    public int part(Order order) {
        int partnerRow = partnerRow(order);
        detach(order.table(), partnerRow);
        detach(order);
        return partnerRow;
    }

    @Override
    protected void onFinished(Order order) {
        part(order);
    }
}
