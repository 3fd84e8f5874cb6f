package meridian.core.state;

import static meridian.core.store.Invariant.invariant;
import static meridian.core.store.Table.NONE;

import meridian.core.store.Store;

/** Finds and counts open orders: by their reference, by session and book, reduce-only ones by position, and icebergs. */
public final class OpenOrders {
    final OrderIndex index;

    private final Orders orders;
    private final OrderRings bySession;
    private final OrderRings reduceOnly;
    private int count;
    private int icebergs;

    OpenOrders(Store store, Orders orders) {
        this.index = new OrderIndex(store);
        this.orders = orders;
        this.bySession = new OrderRings(orders, index, Order.OF_SESSION, true);
        this.reduceOnly = new OrderRings(orders, index, Order.REDUCING, false);
    }

    /** On the whole venue. */
    public int count() {
        return count;
    }

    public int icebergs() {
        return icebergs;
    }

    /** The order must be newer than its session's others on that book. */
    public void add(Ticket ticket) {
        Order order = ticket.order;
        order.setEnrolled();
        index.add(ticket.account, key(order), order.row());
        bySession.add(ticket.account, order);
        if (order.isReduceOnly()) {
            reduceOnly.add(ticket.account, order);
        }
        if (order.display() != 0) {
            addIceberg(ticket.instrument(), order.row());
        }
        count(ticket, 1);
    }

    void remove(Ticket ticket) {
        Order order = ticket.order;
        index.remove(ticket.account, key(order), order.row());
        bySession.remove(ticket.account, order);
        if (order.isReduceOnly()) {
            reduceOnly.remove(ticket.account, order);
        }
        if (order.display() != 0) {
            removeIceberg(ticket.instrument(), order.row());
        }
        count(ticket, -1);
    }

    /** Moves the cursor to the order, if it is open. */
    boolean find(Account account, int session, long orderRef, Order order) {
        long key = OrderIndex.orderKey(session, orderRef);
        for (int slot = index.first(account, key); slot != OrderIndex.NO_SLOT; slot = index.next(account, key, slot)) {
            if (order.moveTo(index.row(account, slot)).orderRef() == orderRef && order.session() == session) {
                return true;
            }
            invariant(key(order) == key, "an index leads to the record that it names");
        }
        return false;
    }

    /**
     * Offers a session's oldest orders on one book, up to a limit, and returns how many.
     *
     * @param selection null to count only
     */
    public int selectOfSession(
            Account account, int session, int instrument, long belowId, int limit, Selection selection) {
        return bySession.select(account, session, instrument, belowId, limit, selection);
    }

    /** @param selection null to count only */
    public int selectReduceOnly(Account account, int instrument, Selection selection) {
        return reduceOnly.select(account, 0, instrument, Long.MAX_VALUE, Integer.MAX_VALUE, selection);
    }

    public void selectIcebergs(Instrument instrument, Selection selection) {
        for (int row = instrument.firstIceberg(); row != NONE; row = (int) orders.get(row, Order.ICEBERGS.next())) {
            selection.offer(row);
        }
    }

    private void count(Ticket ticket, int change) {
        count += change;
        ticket.account.countOpenOrders(change);
        ticket.session.countOpenOrders(change);
        if (ticket.order.display() != 0) {
            icebergs += change;
            ticket.account.countIcebergs(change);
        }
    }

    private void addIceberg(Instrument instrument, int row) {
        orders.link(Order.ICEBERGS, row, instrument.firstIceberg());
        instrument.setFirstIceberg(row);
    }

    private void removeIceberg(Instrument instrument, int row) {
        int ahead = (int) orders.get(row, Order.ICEBERGS.previous());
        int behind = (int) orders.get(row, Order.ICEBERGS.next());
        orders.link(Order.ICEBERGS, ahead, behind);
        if (ahead == NONE) {
            instrument.setFirstIceberg(behind);
        }
    }

    private static long key(Order order) {
        return OrderIndex.orderKey(order.session(), order.orderRef());
    }
}
