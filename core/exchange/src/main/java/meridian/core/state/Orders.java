package meridian.core.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import meridian.core.store.Column;
import meridian.core.store.Layout;
import meridian.core.store.PooledTable;
import meridian.core.store.Records;
import meridian.core.store.RowOrder;
import meridian.protocol.Quotes;
import meridian.protocol.sbe.Side;

/** The table of {@link Order}s. */
public final class Orders extends PooledTable {
    /** Enough for a million records a second over a century. */
    private static final int WAITING_ID_BITS = 52;

    /** For each book, its queues in the order of sides and prices, and then its waiting orders by ID. */
    private static final RowOrder BY_PRIORITY = new RowOrder() {
        @Override
        public long rank(Records orders, int row) {
            if (orders.get(row, Order.QUEUE.previous()) != NONE) {
                return FOLLOWS_ANOTHER;
            }
            long sells = orders.get(row, Order.SELLS);
            long price = orders.get(row, Order.PRICE);
            long book = orders.get(row, Order.INSTRUMENT) << (WAITING_ID_BITS + 1);
            if (!Order.isOnALevel(orders, row)) {
                return book | (1L << WAITING_ID_BITS) | orders.key(row);
            }
            return book | sells << Layout.AMOUNT_BITS | (sells == 1 ? price : Order.PRICE.ones() - price);
        }

        @Override
        public int next(Records orders, int row) {
            return (int) orders.get(row, Order.QUEUE.next());
        }
    };

    final OrderAttributes attributes;
    final Stops stops;

    private final State state;
    private Ticket restored;

    Orders(State state) {
        super(state.store, Order.LAYOUT);
        this.state = state;
        this.stops = state.stops;
        this.attributes = state.orderAttributes;
    }

    /** Is 0 for a row that is not in use. */
    long idOf(int row) {
        return key(row);
    }

    /** Is lower for an older order. */
    long rankOfId(int row) {
        return Quotes.rank(key(row));
    }

    /** Makes two orders neighbours. Either may be {@link #NONE}, which makes the other an end of the list. */
    void link(Order.Links list, int ahead, int behind) {
        if (ahead != NONE) {
            setLink(ahead, list.next(), behind);
        }
        if (behind != NONE) {
            setLink(behind, list.previous(), ahead);
        }
    }

    /** Starts bringing a whole row into the cache, and returns a link of its second line, unchecked. */
    int touchLink(int row, Column link) {
        touched = peek(row, Order.OPEN);
        return (int) peek(row, link);
    }

    /** For any list but the queue. */
    void setLink(int row, Column link, int to) {
        set(row, Order.USES_SECOND_LINE, true);
        set(row, link, to);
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
        set(row, Order.ATTRIBUTES, attributes.of(key(row)));
        set(
                row,
                Order.USES_SECOND_LINE,
                is(row, Order.DISPLAY)
                        || is(row, Order.FILLED)
                        || is(row, Order.FEE_RISE)
                        || is(row, Order.ATTRIBUTES));
        restored.restore(row);
        attributes.onPlaced(restored.order);
        if (!restored.order.isWaiting()) {
            state.books.enqueue(restored.side(), restored.order);
        }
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
    protected RowOrder rowOrder() {
        return BY_PRIORITY;
    }

    @Override
    public void forEach(IntConsumer visitor) {
        Map<Integer, List<Integer>> waiting = new TreeMap<>();
        stops.forEach(stop -> waiting.computeIfAbsent(
                        getInt(check(stops.orderRow(stop)), Order.INSTRUMENT), book -> new ArrayList<>())
                .add(stops.orderRow(stop)));
        state.instruments.forEach(id -> {
            for (Side side : List.of(Side.Buy, Side.Sell)) {
                state.books.forEachOrder(
                        state.instruments.listed(id), side, 0, Integer.MAX_VALUE, order -> visitor.accept(order.row()));
            }
            waiting.getOrDefault(id, List.of()).forEach(visitor::accept);
        });
    }
}
