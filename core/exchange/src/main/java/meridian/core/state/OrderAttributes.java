package meridian.core.state;

import static meridian.core.store.Invariant.invariant;
import static meridian.core.store.Table.NONE;

/** Tells each {@link OrderAttribute} what becomes of the orders that have it. */
public final class OrderAttributes {
    static final int MOST = Byte.SIZE;

    private final OrderAttribute[] tables = new OrderAttribute[MOST];
    private int size;

    /** Returns the table's bit. */
    int add(OrderAttribute table) {
        invariant(size < MOST, "an order has a bit for each attribute");
        tables[size] = table;
        return 1 << size++;
    }

    void onPlaced(Order order) {
        for (int left = order.attributes(); left != 0; left &= left - 1) {
            OrderAttribute table = tables[Integer.numberOfTrailingZeros(left)];
            table.onPlaced(table.of(order), order);
        }
    }

    void onFinished(Order order) {
        for (int left = order.attributes(); left != 0; left &= left - 1) {
            tables[Integer.numberOfTrailingZeros(left)].onFinished(order);
        }
    }

    /** The bits of the tables that have a record for this order. */
    int of(long orderId) {
        int bits = 0;
        for (int index = 0; index < size; index++) {
            bits |= tables[index].count() > 0 && tables[index].find(orderId) != NONE ? tables[index].bit : 0;
        }
        return bits;
    }
}
