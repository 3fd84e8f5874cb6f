package meridian.core.state;

import java.util.stream.IntStream;
import meridian.core.store.Chains;
import meridian.core.store.Column;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;

/** What the fee balance has lost on each correction. It gets that back from the same customer's withdrawals that were held before it, and from later busts. */
public final class Debts extends DenseTable {
    private static final Layout LAYOUT = Layout.chained("debt", 8);
    private static final Column HEAD = LAYOUT.unsigned("accountId", Layout.ID_BITS);
    private static final Column ASSET = LAYOUT.unsigned("assetId", Layout.SHORT_ID_BITS);
    private static final Column SEQUENCE = LAYOUT.number("sequence");
    private static final Column REST = LAYOUT.number("rest");

    private final State state;
    private final Chains byFamily = new Chains(this);

    Debts(State state) {
        super(state.store, LAYOUT);
        this.state = state;
    }

    public void add(int account, int asset, long amount) {
        int row = insert(highestRow() + 1);
        set(row, HEAD, state.subAccounts.headOf(account));
        set(row, ASSET, asset);
        set(row, SEQUENCE, state.venue.sequence());
        set(row, REST, amount);
        derive(row);
    }

    public boolean hasAny(Transfers.Entry hold) {
        return of(hold).length > 0;
    }

    /** Returns how much of the hold's amount they have taken. */
    public long repayFrom(Transfers.Entry hold) {
        return repay(of(hold), hold.transfer().amount());
    }

    /** Of the account's whole family. */
    public long total(int account, int asset) {
        return IntStream.of(of(account, asset, 0))
                .mapToLong(row -> get(row, REST))
                .sum();
    }

    public void repay(int account, int asset, long amount) {
        repay(of(account, asset, 0), amount);
    }

    private long repay(int[] rows, long most) {
        long repaid = 0;
        for (int row : rows) {
            long part = Math.min(get(row, REST), most - repaid);
            set(row, REST, get(row, REST) - part);
            repaid += part;
        }
        return repaid;
    }

    private int[] of(Transfers.Entry hold) {
        return of(hold.transfer().accountId(), hold.transfer().assetId(), hold.sequence());
    }

    /** Oldest first. */
    private int[] of(int account, int asset, long afterSequence) {
        int head = state.subAccounts.headOf(account);
        return IntStream.iterate(byFamily.first(hash(head, asset)), row -> row != NONE, byFamily::next)
                .filter(row -> get(check(row), HEAD) == head && get(row, ASSET) == asset)
                .filter(row -> get(row, SEQUENCE) > afterSequence && get(row, REST) > 0)
                .sorted()
                .toArray();
    }

    @Override
    protected void derive(int row) {
        byFamily.add(row, hash(get(row, HEAD), get(row, ASSET)));
    }

    private static int hash(long head, long asset) {
        return Chains.hash(asset << Integer.SIZE | head);
    }
}
