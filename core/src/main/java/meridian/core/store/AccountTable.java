package meridian.core.store;

import static meridian.core.store.Directory.account;
import static meridian.core.store.Directory.entry;
import static meridian.core.store.Directory.id;

import java.util.function.IntConsumer;

/** Records that an account has one of for each asset or instrument that it uses. */
public abstract class AccountTable extends PooledTable {
    private final Directory directory = new Directory();
    private final DenseTable accounts;
    private final int[] wanted = new int[1 << Layout.SHORT_ID_BITS];

    protected AccountTable(Store store, Layout layout, DenseTable accounts) {
        super(store, layout);
        this.accounts = accounts;
    }

    /** Returns the checked row, or {@link #NONE}. */
    public final int find(int account, int id) {
        int row = directory.get(account, id);
        return row == NONE ? NONE : check(row, entry(account, id));
    }

    public final int findOrAdd(int account, int id) {
        int row = find(account, id);
        return row == NONE ? insert(entry(account, id)) : row;
    }

    /** The lowest ID above this one for which the account has a record, or 0. */
    public final int nextId(int account, int id) {
        return directory.nextId(account, id);
    }

    public final Directory directory() {
        return directory;
    }

    /** Lets the cache misses of a visit to all of the account's records overlap. */
    public final void touchAll(int account) {
        int count = 0;
        for (int id = nextId(account, 0); id != 0; id = nextId(account, id)) {
            wanted[count++] = entry(account, id);
        }
        directory.peek(wanted, count, wanted);
        touch(wanted, count, SEAL);
    }

    /** All of its fields must be 0 by now. */
    protected final void remove(int row) {
        directory.put(account(key(row)), id(key(row)), NONE);
        recycle(row, 0);
    }

    @Override
    protected final int insert(long key) {
        int row = take(key);
        directory.put(account(key), id(key), row);
        return row;
    }

    @Override
    public final void forEach(IntConsumer visitor) {
        accounts.forEach(account -> {
            for (int id = nextId(account, 0); id != 0; id = nextId(account, id)) {
                visitor.accept(find(account, id));
            }
        });
    }

    @Override
    final String describeKey(long key) {
        return account(key) + "/" + id(key);
    }
}
