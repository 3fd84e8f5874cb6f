package meridian.core.state;

import meridian.core.store.DenseTable;
import meridian.core.store.Places;
import meridian.core.store.Store;
import meridian.core.store.SummedSlabs;

/** The table of {@link Account}s. */
public final class Accounts extends DenseTable {
    public static final int MAX_ID = 999_999;

    public static final int RENEWAL_WORDS = 4;

    public final Places places;
    /** What was learnt when the margin of each was last worked out. */
    public final SummedSlabs renewals;

    /** How many each has open. Few have any, and the row is full. */
    final SummedSlabs icebergs;

    private final AccountSet opened;

    Accounts(Store store) {
        super(store, Account.LAYOUT);
        places = new Places(store);
        renewals = new SummedSlabs(store);
        icebergs = new SummedSlabs(store);
        opened = new AccountSet(store);
    }

    /** The lowest ID above this one that has been opened. There must be one. */
    int next(int id) {
        return opened.next(id);
    }

    @Override
    protected void derive(int id) {
        places.add(id);
        opened.add(id);
        renewals.reserve(RENEWAL_WORDS * id);
    }
}
