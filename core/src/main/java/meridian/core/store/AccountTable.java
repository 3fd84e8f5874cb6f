package meridian.core.store;

import java.util.function.IntConsumer;

/** Records that an account has one of for each asset or instrument that it uses. */
public abstract class AccountTable extends PooledTable {
    private final Directory directory = new Directory();
    private final DenseTable accounts;

    protected AccountTable(Store store, Layout layout, DenseTable accounts) {
        super(store, layout);
        this.accounts = accounts;
    }

    /** Returns the checked row, or {@link #NONE}. */
    public final int find(int account, int id) {
        int row = directory.get(account, id);
        return row == NONE ? NONE : check(row, key(account, id));
    }

    public final int findOrAdd(int account, int id) {
        int row = find(account, id);
        return row == NONE ? insert(key(account, id)) : row;
    }

    /** The lowest ID above this one for which the account has a record, or 0. */
    public final int nextId(int account, int id) {
        return directory.nextId(account, id);
    }

    public final long touchEntry(int account, int id) {
        return directory.touch(account, id);
    }

    public final long touchRecord(int account, int id) {
        return touch(directory.peek(account, id));
    }

    /** Lets the cache misses of a visit to all of the account's records overlap. The result means nothing. */
    public final long touchAll(int account) {
        long sum = 0;
        for (int id = nextId(account, 0); id != 0; id = nextId(account, id)) {
            sum += directory.peek(account, id);
        }
        for (int id = nextId(account, 0); id != 0; id = nextId(account, id)) {
            sum += touchRecord(account, id);
        }
        return sum;
    }

    protected final void remove(int row) {
        directory.put(account(key(row)), id(key(row)), NONE);
        recycle(row);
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

    private static long key(int account, int id) {
        return (long) account << Layout.SHORT_ID_BITS | id;
    }

    private static int account(long key) {
        return (int) (key >>> Layout.SHORT_ID_BITS);
    }

    private static int id(long key) {
        return (int) key & ((1 << Layout.SHORT_ID_BITS) - 1);
    }
}
