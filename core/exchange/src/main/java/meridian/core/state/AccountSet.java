package meridian.core.state;

import static meridian.core.store.Invariant.invariant;

import meridian.core.store.Store;
import meridian.core.store.SummedSlabs;

/** A bit for each account ID, 64 to a word. */
public final class AccountSet extends SummedSlabs {
    private static final int WORD_BITS = 6;

    public AccountSet(Store store) {
        super(store);
    }

    public boolean contains(int account) {
        return (getLong(account >>> WORD_BITS) & 1L << account) != 0;
    }

    /** The lowest member above this ID. There must be one. */
    int next(int account) {
        int word = (account + 1) / Long.SIZE;
        long members = getLong(word) & (-1L << (account + 1));
        while (members == 0) {
            invariant(++word <= Accounts.MAX_ID / Long.SIZE, "a set has the member that is sought");
            members = getLong(word);
        }
        return word * Long.SIZE + Long.numberOfTrailingZeros(members);
    }

    public void add(int account) {
        if (!contains(account)) {
            setLong(account >>> WORD_BITS, getLong(account >>> WORD_BITS) | 1L << account);
        }
    }

    public void remove(int account) {
        setLong(account >>> WORD_BITS, getLong(account >>> WORD_BITS) & ~(1L << account));
    }
}
