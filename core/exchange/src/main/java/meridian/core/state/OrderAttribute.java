package meridian.core.state;

import static meridian.core.store.Invariant.invariant;

import java.util.Comparator;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import meridian.core.store.Column;
import meridian.core.store.KeyedTable;
import meridian.core.store.Layout;
import meridian.core.store.Records;
import meridian.core.store.RowOrder;
import meridian.core.store.Store;

/**
 * A table of something that few orders have, such as a trigger, so that the others' rows need not grow. The key is the order ID, and
 * a record must have a logical field that is not 0. An order knows by a derived bit whether it {@link Order#has has} a record here.
 *
 * <p>Such a table is added to the store before the orders, which look for their records when they are restored.
 */
public abstract class OrderAttribute extends KeyedTable {
    final int bit;

    private final Column orderRow;
    private final Column[] logical;
    private int count;

    /**
     * @param layout must be {@link Layout#chained}
     * @param orderRow a derived column of {@link Layout#ROW_BITS}
     */
    @SuppressWarnings("this-escape") // It is only listed.
    protected OrderAttribute(Store store, OrderAttributes all, Layout layout, Column orderRow) {
        super(store, layout);
        this.orderRow = orderRow;
        this.logical = columns().toArray(Column[]::new);
        this.bit = all.add(this);
    }

    public final int count() {
        return count;
    }

    /** The checked record of an order that has one. */
    public final int of(Order order) {
        int row = find(order.id());
        invariant(row != NONE, "an order has the attributes that it claims");
        return row;
    }

    /** The row of a record's order, or {@code NONE} if that has not yet rested or waited. */
    public final int orderRow(int row) {
        return getInt(row, orderRow);
    }

    /** Returns a blank record for an order that has none. */
    protected final int attach(Order order) {
        int row = insert(order.id());
        count++;
        order.setAttributes(order.attributes() | bit);
        set(row, orderRow, order.hasRow() ? order.row() : NONE);
        return row;
    }

    /** An order that is in another cursor's hand too must be picked up again there. */
    protected final void detach(Order order) {
        erase(of(order));
        order.setAttributes(order.attributes() & ~bit);
    }

    /** The same for an order that is not in hand. */
    protected final void detach(Orders orders, int order) {
        erase(find(orders.key(order)));
        orders.set(order, Order.ATTRIBUTES, orders.get(order, Order.ATTRIBUTES) & ~bit);
    }

    /** Removes a record that no open order claims. */
    protected final void erase(int row) {
        for (Column column : logical) {
            set(row, column, 0);
        }
        remove(row);
        count--;
    }

    /** The order has nothing open any more. A table may keep its record for longer. */
    protected void onFinished(Order order) {
        detach(order);
    }

    /** The order has taken a row, or has been restored to one. */
    protected void onPlaced(int row, Order order) {
        set(row, orderRow, order.row());
    }

    @Override
    protected void derive(int row) {
        count++;
    }

    @Override
    protected RowOrder rowOrder() {
        return Records::key;
    }

    @Override
    public void forEach(IntConsumer visitor) {
        IntStream.rangeClosed(1, highestRow())
                .filter(row -> key(check(row)) != 0)
                .boxed()
                .sorted(Comparator.comparingLong(this::key))
                .forEach(visitor::accept);
    }
}
