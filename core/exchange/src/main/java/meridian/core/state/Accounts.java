package meridian.core.state;

import meridian.core.store.DenseTable;
import meridian.core.store.Store;

/** The table of {@link Account}s. */
public final class Accounts extends DenseTable {
    public static final int MAX_ID = 999_999;

    Accounts(Store store) {
        super(store, Account.LAYOUT);
    }
}
