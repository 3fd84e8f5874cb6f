package meridian.core.state;

import java.util.List;
import java.util.function.IntConsumer;
import meridian.core.store.PooledTable;
import meridian.protocol.sbe.Side;

/** The table of {@link Order}s. */
public final class Orders extends PooledTable {
    private final State state;
    private Ticket restored;

    Orders(State state) {
        super(state.store, Order.LAYOUT);
        this.state = state;
    }

    /** Makes two orders neighbours. Either may be {@link #NONE}, which makes the other an end of the list. */
    void link(Order.Links list, int ahead, int behind) {
        if (ahead != NONE) {
            set(ahead, list.next(), behind);
        }
        if (behind != NONE) {
            set(behind, list.previous(), ahead);
        }
    }

    @Override
    protected int insert(long key) {
        return take(key);
    }

    @Override
    protected void derive(int row) {
        if (restored == null) {
            restored = new Ticket(state);
        }
        restored.restore(row);
        state.books.enqueue(restored.instrument(), restored.order);
    }

    /** A snapshot has each book's orders together and in priority, but {@link OpenOrders} needs them oldest first. */
    @Override
    public void finishRestoring() {
        Selection book = new Selection(state);
        for (int row = 1; row <= highestRow(); ) {
            long instrument = get(row, Order.INSTRUMENT);
            book.of(order -> true);
            while (row <= highestRow() && get(row, Order.INSTRUMENT) == instrument) {
                book.offer(row++);
            }
            for (int left = book.close(); left > 0; left--) {
                restored.pickUp(book.takeOldest());
                state.openOrders.add(restored);
            }
        }
    }

    @Override
    public void forEach(IntConsumer visitor) {
        state.instruments.forEach(id -> {
            for (Side side : List.of(Side.Buy, Side.Sell)) {
                state.books.forEachOrder(
                        state.instruments.listed(id), side, 0, Integer.MAX_VALUE, order -> visitor.accept(order.row()));
            }
        });
    }
}
