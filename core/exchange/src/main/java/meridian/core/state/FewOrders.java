package meridian.core.state;

import meridian.core.store.Numbers;

/** Finds some of the orders of an account that has no more than {@link #MOST}, by looking at all of them. */
final class FewOrders {
    /** It bounds the work of a mass cancel that finds nothing. */
    static final int MOST = 128;

    private final Orders orders;
    private final OrderIndex index;
    private final Numbers rows = new Numbers(MOST);

    FewOrders(Orders orders, OrderIndex index) {
        this.orders = orders;
        this.index = index;
    }

    /** The list is valid until the next call, as the others are. */
    Numbers oldestFirst(Account account) {
        list(account);
        return sorted();
    }

    /** A session's orders on one book whose IDs are below a number, oldest first. */
    Numbers oldestFirst(Account account, int session, int instrument, long belowId) {
        list(account);
        int all = rows.size;
        rows.clear();
        for (int next = 0; next < all; next++) {
            int row = rows.values[next];
            if (orders.get(row, Order.INSTRUMENT) == instrument
                    && orders.get(row, Order.SESSION) == session
                    && orders.key(row) < belowId) {
                rows.add(row);
            }
        }
        return sorted();
    }

    /** The lowest ID above this one of a book on which the session has an order, or 0. */
    int nextBook(Account account, int session, int instrument) {
        list(account);
        int lowest = Integer.MAX_VALUE;
        for (int next = 0; next < rows.size; next++) {
            int book = (int) orders.get(rows.values[next], Order.INSTRUMENT);
            if (book > instrument && orders.get(rows.values[next], Order.SESSION) == session) {
                lowest = Math.min(lowest, book);
            }
        }
        return lowest == Integer.MAX_VALUE ? 0 : lowest;
    }

    /** Every row is checked, so that damage cannot hide an order from a cancel. */
    private void list(Account account) {
        index.listOrders(account, rows);
        orders.touch(rows, 0);
        orders.touch(rows, 1);
        for (int next = 0; next < rows.size; next++) {
            orders.check(rows.values[next]);
        }
    }

    private Numbers sorted() {
        for (int next = 1; next < rows.size; next++) {
            int row = rows.values[next];
            int place = next;
            for (; place > 0 && orders.key(rows.values[place - 1]) > orders.key(row); place--) {
                rows.values[place] = rows.values[place - 1];
            }
            rows.values[place] = row;
        }
        return rows;
    }
}
