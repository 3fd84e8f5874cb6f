package meridian.core.state;

import meridian.core.store.Chains;
import meridian.core.store.Column;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;
import meridian.core.store.Store;

/** The references of the latest deposits, withdrawals and payments to the fund, in a ring. */
public final class Transfers extends DenseTable {
    private static final int KEPT = 10_000_000;

    private static final Layout LAYOUT = Layout.chained("transfer", 4);
    private static final Column REFERENCE = LAYOUT.number("reference");

    private final Chains byReference = new Chains(this);
    private final Venue venue;

    Transfers(Store store, Venue venue) {
        super(store, LAYOUT);
        this.venue = venue;
    }

    public boolean remembers(long reference) {
        int row = byReference.first(Chains.hash(reference));
        while (row != NONE && get(check(row), REFERENCE) != reference) {
            row = byReference.next(row);
        }
        return row != NONE;
    }

    public void remember(long reference) {
        long number = venue.nextTransferNumber();
        int row = insert(1 + (number - 1) % KEPT);
        if (number > KEPT) {
            byReference.remove(row);
        }
        set(row, REFERENCE, reference);
        derive(row);
    }

    @Override
    protected void derive(int row) {
        byReference.add(row, Chains.hash(get(row, REFERENCE)));
    }
}
