package meridian.core.state;

import static meridian.core.store.Invariant.invariant;

import meridian.core.store.Cursor;

/** A cursor over an {@link AccountTable}. Where the account has no record it stands on the blank row, and reads 0. */
public abstract class AccountCursor extends Cursor {
    final AccountTable table;

    AccountCursor(AccountTable table, int width) {
        super(table, width);
        this.table = table;
    }

    public final boolean exists() {
        return key() != 0;
    }

    final int account() {
        return AccountTable.account(key());
    }

    /** Of the asset or the instrument. */
    public final int id() {
        return AccountTable.id(key());
    }

    /** Moves to the row that an index gave for these IDs. */
    final void moveTo(int row, int account, int id, int width) {
        moveTo(row, width);
        // Row 0 has the key 0. It takes no branch, since whether there is a record is a coin toss.
        invariant(
                key() == (AccountTable.key(account, id) & (-row >> (Integer.SIZE - 1))),
                "an index leads to the record that it names");
    }

    /** For a cursor on the blank row. */
    final void add(Account account, long indexKey, int id, int width) {
        moveToNew(table, AccountTable.key(account.id(), id), width);
        table.enter(account, indexKey, id, row());
    }

    /** All of its fields must be 0 by now. */
    final void remove(Account account, long indexKey, int width) {
        table.leave(account, indexKey, id(), row());
        recycle(table, 0, width);
    }
}
