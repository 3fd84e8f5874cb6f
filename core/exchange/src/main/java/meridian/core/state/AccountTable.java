package meridian.core.state;

import static meridian.core.store.Invariant.invariant;

import java.util.function.IntConsumer;
import meridian.core.store.Blocks;
import meridian.core.store.Buckets;
import meridian.core.store.Layout;
import meridian.core.store.Numbers;
import meridian.core.store.PooledTable;
import meridian.core.store.Records;
import meridian.core.store.RowOrder;
import meridian.core.store.Store;

/** Records that an account has one of for each asset or instrument that it uses. Row {@link #NONE} stays blank. */
@SuppressWarnings("this-escape") // The constructor allocates only once the fields that this needs are set.
public abstract class AccountTable extends PooledTable {
    static final int GROUP = 128;

    private static final int MAX_ID = (1 << Layout.SHORT_ID_BITS) - 1;

    /** In a longer block it is quicker to try each ID in turn than to read all the entries. */
    private static final int LONGEST_SCANNED_BITS = 7;

    private final HoldingIndex index;
    private final int kind;
    private final Accounts accounts;
    private final Numbers rows = new Numbers(MAX_ID);
    private final int[] ids = new int[MAX_ID + 1];
    private final Numbers buckets = new Numbers(GROUP);
    private final long[] blocks = new long[GROUP];
    private int count;

    AccountTable(Store store, Layout layout, Accounts accounts, HoldingIndex index, int kind) {
        super(store, layout);
        this.index = index;
        this.kind = kind;
        this.accounts = accounts;
        allocate(NONE);
    }

    /** The key of an account's record for an asset or instrument. */
    static int key(int account, int id) {
        return (account << Layout.SHORT_ID_BITS) | id;
    }

    /** The lowest ID above this one for which the account has a record, or 0. */
    public final int nextId(int account, int id) {
        long block = Account.holdingsBlock(accounts, account);
        if (Blocks.bits(block) <= LONGEST_SCANNED_BITS) {
            return index.buckets.nextId(block, kind, id);
        }
        for (int next = id + 1; next <= MAX_ID; next++) {
            if (find(block, next) != NONE) {
                return next;
            }
        }
        return 0;
    }

    /** Of all accounts' records. */
    public final int count() {
        return count;
    }

    /** The account's rows, until the next call, and in no order that may reach an output. Their cache misses overlap. */
    public final Numbers rowsOf(int account) {
        long block = Account.holdingsBlock(accounts, account);
        index.buckets.touchWhole(block);
        index.buckets.list(block, kind, rows, ids);
        touch(rows);
        return rows;
    }

    /** The ID of each row that {@link #rowsOf(int)} gave last. */
    final int[] idsOfRows() {
        return ids;
    }

    /** Likewise the rows for one ID, of up to a {@link #GROUP} of accounts. */
    final Numbers rowsOf(Numbers owners, int id) {
        accounts.touch(owners);
        buckets.clear();
        for (int next = 0; next < owners.size; next++) {
            long block = Account.holdingsBlock(accounts, owners.values[next]);
            blocks[buckets.size] = block;
            buckets.add(Buckets.home(block, HoldingIndex.key(kind, id)));
        }
        index.buckets.touchWords(buckets, 1);
        rows.clear();
        for (int next = 0; next < buckets.size; next++) {
            int row = find(blocks[next], id);
            rows.addIf(Integer.signum(row), row);
        }
        touch(rows);
        return rows;
    }

    /** The record's row, not yet checked, or {@link #NONE}. */
    final int find(long holdingsBlock, int id) {
        return findByKey(holdingsBlock, indexKey(id));
    }

    final int findByKey(long holdingsBlock, long indexKey) {
        return index.buckets.find(holdingsBlock, indexKey);
    }

    final long indexKey(int id) {
        return HoldingIndex.key(kind, id);
    }

    /** The same for any account ID at all. */
    final int locate(int account, int id) {
        return find(Account.holdingsBlock(accounts, account), id);
    }

    void enter(Account account, long indexKey, int id, int row) {
        index.add(account, indexKey, id, row);
        count++;
    }

    void leave(Account account, long indexKey, int id, int row) {
        index.remove(account, indexKey, id, row);
        count--;
    }

    @Override
    protected final int insert(long key) {
        Account owner = new Account(accounts);
        invariant(owner.find(account(key)), "a record belongs to an account");
        int row = take(key);
        enter(owner, indexKey(id(key)), id(key), row);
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
    protected final String describeKey(long key) {
        return account(key) + "/" + id(key);
    }

    static int account(long key) {
        return (int) (key >>> Layout.SHORT_ID_BITS);
    }

    static int id(long key) {
        return (int) key & MAX_ID;
    }
}
