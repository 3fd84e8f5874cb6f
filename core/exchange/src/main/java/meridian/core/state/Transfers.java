package meridian.core.state;

import meridian.core.store.Chains;
import meridian.core.store.Column;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;
import meridian.core.store.Store;

/** The references of all deposits, withdrawals and payments to the fund, in order. */
public final class Transfers extends DenseTable {

    private static final Layout LAYOUT = Layout.chained("transfer", 4);
    private static final Column REFERENCE = LAYOUT.number("reference");

    private final Chains byReference = new Chains(this);

    Transfers(Store store) {
        super(store, LAYOUT);
    }

    public boolean remembers(long reference) {
        int row = byReference.first(Chains.hash(reference));
        while (row != NONE && get(check(row), REFERENCE) != reference) {
            row = byReference.next(row);
        }
        return row != NONE;
    }

    public void remember(long reference) {
        int row = insert(highestRow() + 1);
        set(row, REFERENCE, reference);
        derive(row);
    }

    @Override
    protected void derive(int row) {
        byReference.add(row, Chains.hash(get(row, REFERENCE)));
    }
}
