package meridian.core.state;

import java.util.function.IntConsumer;
import meridian.core.store.Column;
import meridian.core.store.Layout;
import meridian.core.store.PooledTable;
import meridian.core.store.Store;

/** The accounts that roll calls have found in distress and have yet to deal with. Each key is one more than that before it. */
public final class RollCallQueue extends PooledTable {
    private static final Layout LAYOUT = new Layout("rollCall", 4);
    private static final Column ACCOUNT = LAYOUT.unsigned("accountId", Layout.ID_BITS);
    private static final Column NEXT = LAYOUT.derived("next", Layout.ROW_BITS);

    private final AccountSet members;
    private int first = NONE;
    private int last = NONE;

    RollCallQueue(Store store) {
        super(store, LAYOUT);
        members = new AccountSet(store);
    }

    public boolean isEmpty() {
        return first == NONE;
    }

    /** One that is waiting already keeps its place. */
    public void add(int account) {
        if (!members.contains(account)) {
            int row = insert(isEmpty() ? 1 : key(check(last)) + 1);
            set(row, ACCOUNT, account);
            derive(row);
        }
    }

    public int removeFirst() {
        int row = check(first);
        int account = getInt(row, ACCOUNT);
        first = getInt(row, NEXT);
        members.remove(account);
        set(row, ACCOUNT, 0);
        recycle(row);
        return account;
    }

    @Override
    protected int insert(long key) {
        int row = take(key);
        if (isEmpty()) {
            first = row;
        } else {
            set(last, NEXT, row);
        }
        last = row;
        return row;
    }

    @Override
    protected void derive(int row) {
        members.add(getInt(row, ACCOUNT));
    }

    @Override
    public void forEach(IntConsumer visitor) {
        for (int row = first; row != NONE; row = getInt(row, NEXT)) {
            visitor.accept(check(row));
        }
    }
}
