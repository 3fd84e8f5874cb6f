package meridian.core.store;

import static meridian.core.store.Invariant.invariant;

import java.util.function.IntConsumer;

/** Records that an account has one of for each asset or instrument that it uses. Row {@link #NONE} stays blank. */
@SuppressWarnings("this-escape") // The constructor allocates only once the fields that this needs are set.
public abstract class AccountTable extends PooledTable {
    private final Directory directory;
    private final DenseTable accounts;
    private final Places places;
    private final Numbers ids = new Numbers(1 << Layout.SHORT_ID_BITS);
    private final Numbers wanted = new Numbers(1 << Layout.SHORT_ID_BITS);
    private int count;

    protected AccountTable(Store store, Layout layout, DenseTable accounts, Places places) {
        super(store, layout);
        this.directory = new Directory(store);
        this.accounts = accounts;
        this.places = places;
        allocate(NONE);
    }

    /** The key of an account's record for an asset or instrument. */
    public static int key(int account, int id) {
        return account << Layout.SHORT_ID_BITS | id;
    }

    /** The lowest ID above this one for which the account has a record, or 0. */
    public final int nextId(int account, int id) {
        return directory.nextId(places.of(account), id);
    }

    /** Whether the account has a record for any ID in this bit set. */
    public final boolean hasAny(int account, long[] ids) {
        return directory.hasAny(places.of(account), ids);
    }

    /** Of all accounts' records. */
    public final int count() {
        return count;
    }

    /** The IDs of the account's records, until the next call. It lets the cache misses of a visit to them overlap. */
    public final Numbers ids(int account) {
        directory.list(places.of(account), ids);
        wanted.clear();
        for (int index = 0; index < ids.size; index++) {
            wanted.add(key(account, ids.values[index]));
        }
        touchRecords(wanted);
        return ids;
    }

    /** Starts bringing the records with these keys into the cache, and replaces each key with its row. */
    public final void touchRecords(Numbers keys) {
        for (int index = 0; index < keys.size; index++) {
            keys.values[index] = directory.peek(places.peek(account(keys.values[index])), id(keys.values[index]));
        }
        touch(keys, 0);
    }

    /** Starts bringing into the cache what it takes to add or remove the records with these keys. */
    public final void touchDirectory(Numbers keys) {
        long sum = 0;
        for (int index = 0; index < keys.size; index++) {
            sum += directory.touch(places.peek(account(keys.values[index])), id(keys.values[index]));
        }
        touched = sum;
    }

    /** The record's row, not yet checked, or {@link #NONE}. */
    final int locate(int account, int id) {
        int row = directory.peek(places.peek(account), id);
        return row != NONE ? row : directory.get(places.of(account), id);
    }

    final void enter(long key, int row) {
        int place = places.of(account(key));
        invariant(place != 0, "a record belongs to an account");
        directory.put(place, id(key), row);
        count += row == NONE ? -1 : 1;
    }

    @Override
    protected final int insert(long key) {
        int row = take(key);
        enter(key, row);
        return row;
    }

    @Override
    public final void forEach(IntConsumer visitor) {
        accounts.forEach(account -> {
            for (int id = nextId(account, 0); id != 0; id = nextId(account, id)) {
                visitor.accept(check(locate(account, id), key(account, id)));
            }
        });
    }

    @Override
    protected final RowOrder rowOrder() {
        return Records::key;
    }

    @Override
    final String describeKey(long key) {
        return account(key) + "/" + id(key);
    }

    protected static int account(long key) {
        return (int) (key >>> Layout.SHORT_ID_BITS);
    }

    protected static int id(long key) {
        return (int) key & (1 << Layout.SHORT_ID_BITS) - 1;
    }
}
