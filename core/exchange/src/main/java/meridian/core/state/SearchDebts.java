package meridian.core.state;

import meridian.core.store.Store;
import meridian.core.store.SummedSlabs;

/**
 * Weighs what searching a large account's index costs against what its rings would cost, so that it has rings only while they are the
 * cheaper. Searches add to its debt, in entries of the index read, and each new order takes off the price of a place in a ring.
 * Nobody can thus make searching cost much more than rings. Copies may differ in this, since no output does.
 */
final class SearchDebts {
    /** An account with fewer orders is searched for nothing. */
    private static final int SMALL = 512;

    private static final int ENTRIES_PER_VISIT = 8;
    private static final int ENTRIES_PER_PLACE_IN_A_RING = 100;
    /** What it costs for each order to make the rings, or to drop them. */
    private static final int ENTRIES_TO_CHANGE = 64;

    private final SummedSlabs debts;

    SearchDebts(Store store) {
        debts = new SummedSlabs(store);
    }

    /** Also for a search that rings have made needless. */
    void chargeSearch(Account account) {
        add(account, account.openOrders());
    }

    void chargeVisits(Account account, int orders) {
        add(account, ENTRIES_PER_VISIT * orders);
    }

    void onNewOrder(Account account) {
        add(account, -ENTRIES_PER_PLACE_IN_A_RING);
    }

    boolean needsRings(Account account) {
        return account.openOrders() >= SMALL && debts.getInt(account.id()) > ENTRIES_TO_CHANGE * account.openOrders();
    }

    boolean canDoWithoutRings(Account account) {
        return account.openOrders() < SMALL / 2
                || (account.openOrders() < FewOrders.MOST / 2 && debts.getInt(account.id()) == 0);
    }

    private void add(Account account, int entries) {
        if (account.openOrders() >= SMALL) {
            int most = 2 * ENTRIES_TO_CHANGE * account.openOrders();
            debts.setInt(account.id(), Math.max(0, Math.min(most, debts.getInt(account.id()) + entries)));
        }
    }
}
