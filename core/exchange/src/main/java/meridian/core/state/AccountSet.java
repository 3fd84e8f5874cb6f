package meridian.core.state;

import meridian.core.store.Store;
import meridian.core.store.SummedSlabs;

/** A bit for each account ID, 64 to a word. */
public final class AccountSet extends SummedSlabs {
    public AccountSet(Store store) {
        super(store);
    }

    public boolean contains(int account) {
        return (getLong(account / Long.SIZE) & 1L << account) != 0;
    }

    public void add(int account) {
        if (!contains(account)) {
            setLong(account / Long.SIZE, getLong(account / Long.SIZE) | 1L << account);
        }
    }

    public void remove(int account) {
        setLong(account / Long.SIZE, getLong(account / Long.SIZE) & ~(1L << account));
    }
}
