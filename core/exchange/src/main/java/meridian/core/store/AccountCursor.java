package meridian.core.store;

import static meridian.core.store.Invariant.invariant;
import static meridian.core.store.Table.NONE;

/** A cursor over an {@link AccountTable}. Where the account has no record it stands on the blank row, and reads 0. */
public abstract class AccountCursor extends Cursor {
    private final AccountTable table;

    protected AccountCursor(AccountTable table, int width) {
        super(table, width);
        this.table = table;
    }

    public final boolean exists() {
        return key() != 0;
    }

    protected final void find(int account, int id, int width) {
        moveTo(table.locate(account, id), width);
        invariant(
                row() == NONE || key() == AccountTable.key(account, id), "an index leads to the record that it names");
    }

    protected final void addIfAbsent(int account, int id, int width) {
        if (row() == NONE) {
            moveToNew(table, AccountTable.key(account, id), width);
            table.enter(key(), row());
        }
    }

    /** All of its fields must be 0 by now. */
    protected final void remove(int width) {
        table.enter(key(), NONE);
        recycle(table, 0, width);
    }
}
