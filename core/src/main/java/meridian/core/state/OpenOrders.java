package meridian.core.state;

import static meridian.core.store.Table.NONE;

import meridian.core.store.Store;

/** Finds open orders: by their owner, and those that hide part of their quantity by their book. */
public final class OpenOrders {
    public static final int ALL_INSTRUMENTS = OrderIndex.ALL_INSTRUMENTS;

    final OrderIndex index;
    private final Orders orders;
    private int icebergs;

    OpenOrders(Store store, Orders orders) {
        this.index = new OrderIndex(store);
        this.orders = orders;
    }

    public int icebergs() {
        return icebergs;
    }

    public void add(Ticket ticket) {
        ticket.order.setEnrolled();
        index.add(ticket.account, ticket.order);
        if (ticket.order.display() != 0) {
            addIceberg(ticket.instrument(), ticket.order.row());
        }
    }

    void remove(Ticket ticket) {
        index.remove(ticket.account, ticket.order);
        if (ticket.order.display() != 0) {
            removeIceberg(ticket.instrument(), ticket.order.row());
        }
    }

    public void selectOwned(Account account, int instrument, Selection selection) {
        index.select(account, instrument, selection);
    }

    public void selectIcebergs(Instrument instrument, Selection selection) {
        for (int row = instrument.firstIceberg(); row != NONE; row = (int) orders.get(row, Order.ICEBERGS.next())) {
            selection.offer(row);
        }
    }

    private void addIceberg(Instrument instrument, int row) {
        orders.link(Order.ICEBERGS, row, instrument.firstIceberg());
        instrument.setFirstIceberg(row);
        icebergs++;
    }

    private void removeIceberg(Instrument instrument, int row) {
        int ahead = (int) orders.get(row, Order.ICEBERGS.previous());
        int behind = (int) orders.get(row, Order.ICEBERGS.next());
        orders.link(Order.ICEBERGS, ahead, behind);
        if (ahead == NONE) {
            instrument.setFirstIceberg(behind);
        }
        icebergs--;
    }
}
