package meridian.core.state;

import meridian.core.store.AccountTable;
import meridian.core.store.Store;

/** The table of {@link Position}s. */
public final class Positions extends AccountTable {
    private final Position asked = new Position(this);

    Positions(Store store, Accounts accounts) {
        super(store, Position.LAYOUT, accounts);
    }

    public long size(int account, int instrument) {
        return asked.find(account, instrument).size();
    }
}
