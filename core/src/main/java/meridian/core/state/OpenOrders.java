package meridian.core.state;

import static meridian.core.store.Invariant.invariant;
import static meridian.core.store.Table.NONE;

import meridian.core.store.Chains;
import meridian.core.store.Directory;
import meridian.core.store.Layout;

/**
 * Finds open orders by their owner. One list for each account and instrument serves every kind of mass cancel, so a
 * market maker that pulls its quotes from one book does not pay for those in the other 399.
 */
public final class OpenOrders {
    private final Orders orders;
    private final Accounts accounts;
    private final Instruments instruments;
    final Chains byReference;
    final Directory firstOwned;
    private int icebergs;

    OpenOrders(State state) {
        this.orders = state.orders;
        this.byReference = new Chains(orders);
        this.firstOwned = state.positions.directory().twin();
        this.accounts = state.accounts;
        this.instruments = state.instruments;
    }

    /** Returns the checked order, or {@code NONE}. */
    public int find(int session, long orderRef) {
        int order = byReference.first(hash(session, orderRef));
        while (order != NONE
                && (orders.orderRef(orders.check(order)) != orderRef || orders.session(order) != session)) {
            order = byReference.next(order);
        }
        return order;
    }

    public int icebergs() {
        return icebergs;
    }

    public void add(int order) {
        int account = orders.account(order);
        int instrument = orders.instrument(order);
        orders.setEnrolled(order);
        byReference.add(order, hash(orders.session(order), orders.orderRef(order)));
        int first = firstOwned.get(account, instrument);
        invariant(
                first == NONE || orders.isAllocated(first) && orders.previous(Orders.OWNED, first) == NONE,
                "a directory leads to the head of a list");
        orders.link(Orders.OWNED, order, first);
        firstOwned.put(account, instrument, order);
        accounts.addOpenOrders(account, 1);
        if (orders.display(order) != 0) {
            addIceberg(instruments.listed(instrument), order);
        }
    }

    void remove(int order) {
        int account = orders.account(order);
        int ahead = orders.previous(Orders.OWNED, order);
        int behind = orders.next(Orders.OWNED, order);
        byReference.remove(order);
        orders.link(Orders.OWNED, ahead, behind);
        if (ahead == NONE) {
            firstOwned.put(account, orders.instrument(order), behind);
        }
        accounts.addOpenOrders(account, -1);
        if (orders.display(order) != 0) {
            removeIceberg(instruments.listed(orders.instrument(order)), order);
        }
    }

    /** Adds the account's orders on that instrument, or on all if it is 0. */
    public void selectOwned(int account, int instrument, Selection selection) {
        if (instrument != 0) {
            select(Orders.OWNED, firstOwned.get(account, instrument), selection);
            return;
        }
        for (int id = firstOwned.nextId(account, 0); id != 0; id = firstOwned.nextId(account, id)) {
            select(Orders.OWNED, firstOwned.get(account, id), selection);
        }
    }

    public void selectIcebergs(Instrument instrument, Selection selection) {
        select(Orders.ICEBERGS, instrument.firstIceberg(), selection);
    }

    private void select(Orders.Links list, int first, Selection selection) {
        for (int order = first; order != NONE; order = orders.next(list, order)) {
            selection.offer(orders.id(orders.check(order)), order);
        }
    }

    private void addIceberg(Instrument instrument, int order) {
        orders.link(Orders.ICEBERGS, order, instrument.firstIceberg());
        instrument.setFirstIceberg(order);
        icebergs++;
    }

    private void removeIceberg(Instrument instrument, int order) {
        int ahead = orders.previous(Orders.ICEBERGS, order);
        int behind = orders.next(Orders.ICEBERGS, order);
        orders.link(Orders.ICEBERGS, ahead, behind);
        if (ahead == NONE) {
            instrument.setFirstIceberg(behind);
        }
        icebergs--;
    }

    static int hash(int session, long orderRef) {
        return Chains.hash(((long) session << Long.SIZE - Layout.ID_BITS) + orderRef);
    }
}
