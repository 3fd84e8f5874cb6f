package meridian.core.state;

import java.util.stream.IntStream;
import meridian.core.store.Chains;
import meridian.core.store.Column;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;

/** What the venue has lost on each reversal, and has yet to get back from withdrawals that were held before it. */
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
        set(row, HEAD, headOf(account));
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
        long repaid = 0;
        for (int row : of(hold)) {
            long part = Math.min(get(row, REST), hold.transfer().amount() - repaid);
            set(row, REST, get(row, REST) - part);
            repaid += part;
        }
        return repaid;
    }

    /** Oldest first. */
    private int[] of(Transfers.Entry hold) {
        int head = headOf(hold.transfer().accountId());
        int asset = hold.transfer().assetId();
        return IntStream.iterate(byFamily.first(hash(head, asset)), row -> row != NONE, byFamily::next)
                .filter(row -> get(check(row), HEAD) == head && get(row, ASSET) == asset)
                .filter(row -> get(row, SEQUENCE) > hold.sequence() && get(row, REST) > 0)
                .sorted()
                .toArray();
    }

    private int headOf(int account) {
        int parent = state.subAccounts.parentOf(account);
        return parent == 0 ? account : parent;
    }

    @Override
    protected void derive(int row) {
        byFamily.add(row, hash(get(row, HEAD), get(row, ASSET)));
    }

    private static int hash(long head, long asset) {
        return Chains.hash(asset << Integer.SIZE | head);
    }
}
