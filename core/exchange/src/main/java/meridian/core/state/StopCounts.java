package meridian.core.state;

import meridian.core.store.Column;
import meridian.core.store.KeyedTable;
import meridian.core.store.Layout;
import meridian.core.store.Store;

/** How many orders each account has waiting on each book. All of it is derived. */
final class StopCounts extends KeyedTable {
    private static final Layout LAYOUT = Layout.chained("stopCount", 4);
    private static final Column COUNT = LAYOUT.derived("count", Integer.SIZE);

    StopCounts(Store store) {
        super(store, LAYOUT);
    }

    int of(int account, int instrument) {
        int row = find(key(account, instrument));
        return row == NONE ? 0 : getInt(row, COUNT);
    }

    void add(int account, int instrument, int change) {
        int found = find(key(account, instrument));
        int row = found == NONE ? insert(key(account, instrument)) : found;
        if (add(row, COUNT, change) == 0) {
            remove(row);
        }
    }

    private static long key(int account, int instrument) {
        return ((long) instrument << Layout.ID_BITS) | account;
    }
}
