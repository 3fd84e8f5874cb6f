package meridian.core.state;

import meridian.core.store.DenseTable;
import meridian.core.store.Places;
import meridian.core.store.Store;

/** The table of {@link Account}s. */
public final class Accounts extends DenseTable {
    public static final int MAX_ID = 999_999;

    public final Places places;

    Accounts(Store store) {
        super(store, Account.LAYOUT);
        places = new Places(store);
    }

    @Override
    protected void derive(int id) {
        places.add(id);
    }
}
