package meridian.core.state;

import java.util.function.IntConsumer;
import meridian.core.store.Column;
import meridian.core.store.KeyedTable;
import meridian.core.store.Layout;
import meridian.core.store.Records;
import meridian.core.store.RowOrder;

/**
 * The losses that the fund and deleveraged traders have borne for customers. Nobody is asked for them, but a bust that undoes such a loss must not refund it.
 * It also has the <i>earmarks</i>, which are those that the fund is bound to bear once an account's last position has gone.
 */
public final class BorneLosses extends KeyedTable {
    static final long BYTES = 80;

    private static final long EARMARK = 1L << Integer.SIZE;
    private static final long BOOK = EARMARK << 1;
    /** Any trade may have caused a cross pool's loss, but only those of its book an isolated pool's. */
    private static final int EVERY_BOOK = 0;

    private static final Layout LAYOUT = Layout.chained("borneLoss", 8);
    private static final Column AMOUNT = LAYOUT.number("amount");
    /** No later execution can have caused it. */
    private static final Column LAST_EXECUTION = LAYOUT.number("lastExecution");

    private final State state;
    private int count;
    private long earmarked;

    BorneLosses(State state) {
        super(state.store, LAYOUT);
        this.state = state;
        state.passing.add(this, AMOUNT, LAST_EXECUTION);
    }

    /** What others have borne for the account's family, as far as that execution on that book may have been the cause. */
    public long since(int account, int book, long executionId) {
        return since(key(account, book), executionId) + since(key(account, EVERY_BOOK), executionId);
    }

    public void note(int account, int pool, long amount) {
        if (amount > 0) {
            int book = pool == MarginChoices.CROSS ? EVERY_BOOK : state.choices.book(pool);
            change(key(account, book), amount, state.venue.executions());
        }
    }

    /** At most what {@link #since} gives. */
    public void repay(int account, int book, long executionId, long amount) {
        long ofBook = Math.min(amount, since(key(account, book), executionId));
        change(key(account, book), -ofBook, 0);
        change(key(account, EVERY_BOOK), ofBook - amount, 0);
    }

    public long earmark(int account) {
        return earmarked == 0 ? 0 : amount(EARMARK | account);
    }

    public void setEarmark(int account, long amount) {
        long change = amount - earmark(account);
        change(EARMARK | account, change, 0);
        earmarked += change;
    }

    /** For all accounts together. */
    public long earmarked() {
        return earmarked;
    }

    /** For a rollback. */
    public void clear() {
        forEach(this::forget);
        earmarked = 0;
    }

    private long key(int account, int book) {
        return book * BOOK | state.subAccounts.headOf(account);
    }

    private long since(long key, long executionId) {
        int row = find(key);
        return row == NONE || executionId > get(row, LAST_EXECUTION) ? 0 : get(row, AMOUNT);
    }

    private long amount(long key) {
        int row = find(key);
        return row == NONE ? 0 : get(row, AMOUNT);
    }

    int count() {
        return count;
    }

    private void change(long key, long change, long lastExecution) {
        if (change == 0 || state.version.active() < 7) {
            return;
        }
        int row = find(key);
        if (row == NONE) {
            row = insert(key);
            count++;
        }
        set(row, LAST_EXECUTION, Math.max(lastExecution, get(row, LAST_EXECUTION)));
        if (add(row, AMOUNT, change) == 0) {
            forget(row);
        }
    }

    private void forget(int row) {
        set(row, AMOUNT, 0);
        set(row, LAST_EXECUTION, 0);
        remove(row);
        count--;
    }

    @Override
    protected void derive(int row) {
        count++;
        earmarked += (key(row) & EARMARK) == 0 ? 0 : get(row, AMOUNT);
    }

    @Override
    protected RowOrder rowOrder() {
        return Records::key;
    }

    @Override
    public void forEach(IntConsumer visitor) {
        forEachInRowOrder(visitor);
    }
}
