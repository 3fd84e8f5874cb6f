package meridian.core.state;

import static meridian.core.store.Invariant.invariant;

import java.util.BitSet;
import meridian.core.store.Numbers;
import meridian.protocol.Quotes;

/** Finds some of the orders of an account that has no more than {@link #MOST}, by reading its whole index. */
final class FewOrders {
    /** It bounds the work of a mass cancel that finds nothing. */
    static final int MOST = 512;

    private final Orders orders;
    private final OrderIndex index;
    private final Order order;
    private final Numbers rows = new Numbers(MOST);
    private final BitSet books = new BitSet(Instruments.MAX_ID + 1);

    FewOrders(Orders orders, OrderIndex index) {
        this.orders = orders;
        this.index = index;
        this.order = new Order(orders);
    }

    /** The list is valid until the next call, as the others are. */
    Numbers oldestFirst(Account account) {
        list(account, 1, Instruments.MAX_ID);
        return sorted();
    }

    /** A session's orders on one book whose IDs are below a number, oldest first. */
    Numbers oldestFirst(Account account, int session, int instrument, long belowId) {
        list(account, instrument, instrument);
        int all = rows.size;
        rows.clear();
        for (int next = 0; next < all; next++) {
            int row = rows.values[next];
            if (order.moveTo(row).session() == session && Quotes.rank(order.id()) < Quotes.rank(belowId)) {
                rows.add(row);
            }
        }
        return sorted();
    }

    /** The lowest ID above this one of a book on which the session had an order when this was asked with 0, or else 0. */
    int nextBook(Account account, int session, int instrument) {
        if (instrument == 0) {
            books.clear();
            list(account, 1, Instruments.MAX_ID);
            invariant(rows.size == account.openOrders(), "an index loses no entry");
            for (int next = 0; next < rows.size; next++) {
                if (order.moveTo(rows.values[next]).session() == session) {
                    books.set(order.instrument());
                }
            }
        }
        return Math.max(0, books.nextSetBit(instrument + 1));
    }

    private void list(Account account, int lowestBook, int highestBook) {
        index.listOrders(account, lowestBook, highestBook, rows);
        orders.touch(rows);
    }

    private Numbers sorted() {
        for (int next = 1; next < rows.size; next++) {
            int row = rows.values[next];
            int place = next;
            for (; place > 0 && orders.rankOfId(rows.values[place - 1]) > orders.rankOfId(row); place--) {
                rows.values[place] = rows.values[place - 1];
            }
            rows.values[place] = row;
        }
        return rows;
    }
}
