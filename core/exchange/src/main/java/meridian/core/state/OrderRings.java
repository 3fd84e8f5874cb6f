package meridian.core.state;

import static meridian.core.store.Table.NONE;

import java.util.function.IntPredicate;
import meridian.protocol.Quotes;

/**
 * Threads some of an account's orders on one instrument into a ring, so that cancelling them all visits no other. The
 * account's {@link OrderIndex} leads to the newest of each ring, and the next after that is the oldest. The oldest has no
 * link back, so that a new order touches only one other, which is likely to be in the cache.
 *
 * @param bySession whether each session has a ring of its own; if not, name a ring with session 0
 * @param ofQuotes whether it has only quotes, beside a ring of all the session's orders
 */
record OrderRings(Orders orders, OrderIndex index, Order.Links links, boolean bySession, boolean ofQuotes) {
    /** The order must be newer than all in its ring. */
    void add(Account account, Order order) {
        int row = order.row();
        int newest = newest(account, session(row), order.instrument());
        if (newest == NONE) {
            index.add(account, key(order), order.instrument(), row);
            orders.setLink(row, links.next(), row);
        } else {
            index.move(account, key(order), order.instrument(), newest, row);
            orders.setLink(row, links.next(), next(newest));
            orders.link(links, newest, row);
        }
    }

    void remove(Account account, Order order) {
        int row = order.row();
        int previous = (int) orders.get(row, links.previous());
        int next = next(row);
        if (next == row) {
            index.remove(account, key(order), order.instrument(), row);
        } else if (previous == NONE) {
            orders.setLink(newest(account, session(row), order.instrument()), links.next(), next);
            orders.setLink(next, links.previous(), NONE);
        } else if (orders.get(next, links.previous()) == NONE) {
            index.move(account, key(order), order.instrument(), row, previous);
            orders.setLink(previous, links.next(), next);
        } else {
            orders.link(links, previous, next);
        }
    }

    /**
     * Counts the oldest orders with IDs below a number, up to a limit, and offers them to the selection if there is one. It reads ahead
     * from the other end, so that two cache misses are under way at a time.
     */
    int select(Account account, int session, int instrument, long belowId, int limit, Selection selection) {
        int newest = newest(account, session, instrument);
        int count = 0;
        int fromTheEnd = newest;
        int row = newest == NONE ? NONE : next(orders.check(newest));
        for (; row != NONE && count < limit && orders.rankOfId(orders.check(row)) < Quotes.rank(belowId); count++) {
            if (selection != null) {
                selection.offer(row);
            }
            row = row == newest ? NONE : next(row);
            fromTheEnd = orders.touchLink(fromTheEnd, links.previous());
        }
        return count;
    }

    /** See {@link OpenOrders#visit}. It searches from the newest, since those come and go most. */
    boolean visit(
            Account account,
            int session,
            int instrument,
            long afterId,
            int afterRow,
            int mostSteps,
            IntPredicate visitor) {
        int newest = newest(account, session, instrument);
        int row = afterRow;
        if (afterRow == NONE && afterId != 0) {
            row = newest;
            for (int steps = 0; row != NONE && orders.rankOfId(orders.check(row)) > Quotes.rank(afterId); steps++) {
                if (steps == mostSteps) {
                    return false;
                }
                row = (int) orders.get(row, links.previous());
            }
        }
        for (boolean wanted = true; wanted && row != newest; wanted = visitor.test(row)) {
            row = next(orders.check(row == NONE ? newest : row));
        }
        return true;
    }

    boolean hasAny(Account account, int session, int instrument) {
        return newest(account, session, instrument) != NONE;
    }

    private int newest(Account account, int session, int instrument) {
        long key = key(session, instrument);
        for (int others = 0, row; (row = index.find(account, key, others)) != NONE; others++) {
            if (session(row) == session && orders.get(row, Order.INSTRUMENT) == instrument) {
                return row;
            }
        }
        return NONE;
    }

    private int next(int row) {
        return (int) orders.get(row, links.next());
    }

    private int session(int row) {
        return bySession ? (int) orders.get(row, Order.SESSION) : 0;
    }

    private long key(Order order) {
        return key(session(order.row()), order.instrument());
    }

    private long key(int session, int instrument) {
        return ofQuotes ? OrderIndex.quoteRingKey(session, instrument) : OrderIndex.ringKey(session, instrument);
    }
}
