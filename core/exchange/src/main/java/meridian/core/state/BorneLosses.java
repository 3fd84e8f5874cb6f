package meridian.core.state;

import java.util.function.IntConsumer;
import meridian.core.store.Column;
import meridian.core.store.KeyedTable;
import meridian.core.store.Layout;
import meridian.core.store.Records;
import meridian.core.store.RowOrder;

/**
 * The losses that the venue has borne for accounts. Nobody is asked for them, but a bust that undoes such a loss must not refund it.
 * It also has the <i>earmarks</i>, which are those that the fund is bound to bear once an account's last position has gone.
 */
public final class BorneLosses extends KeyedTable {
    static final long BYTES = 80;

    private static final long TO_THE_FUND = 1L << Integer.SIZE;
    private static final long EARMARK = 2L << Integer.SIZE;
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

    public long toFees(int account, int asset) {
        return amount(AccountTable.key(account, asset));
    }

    public void addToFees(int account, int asset, long change) {
        change(AccountTable.key(account, asset), change, 0);
    }

    /** What the fund has paid for a pool, if that execution may have been the cause. */
    public long toFund(int account, int pool, long executionId) {
        int row = find(fundKey(account, pool));
        return row == NONE || executionId > get(row, LAST_EXECUTION) ? 0 : get(row, AMOUNT);
    }

    public void addToFund(int account, int pool, long change) {
        change(fundKey(account, pool), change, change > 0 ? state.venue.executions() : 0);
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

    private long fundKey(int account, int pool) {
        return TO_THE_FUND | AccountTable.key(account, pool == MarginChoices.CROSS ? 0 : state.choices.book(pool));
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
