package meridian.core.state;

import meridian.core.store.Chains;
import meridian.core.store.Column;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;
import meridian.core.store.Store;
import meridian.protocol.ReferenceText;

/** Transfers by their contents, and by how their reference looks to a person or comes out of a spreadsheet. */
public final class SimilarTransfers extends DenseTable {
    /** It is like every other. */
    public static final long NO_SHAPE = 0;

    private static final Layout LAYOUT = Layout.chained("similarTransfer", 8);
    private static final Column DIGEST = LAYOUT.number("digest");
    private static final Column REFERENCE = LAYOUT.number("reference");
    /** The {@link ReferenceText#breaks}, or something negative for the pair of numbers that a day was read from. */
    private static final Column SHAPE = LAYOUT.number("shape");

    private final Chains byDigest = new Chains(this);

    SimilarTransfers(Store store) {
        super(store, LAYOUT);
    }

    /** The reference of the oldest transfer with these contents whose text looked like this one, or 0. */
    public long find(Transfer transfer, String text, long shape) {
        long digest = digest(transfer, text);
        int oldest = NONE;
        for (int row = byDigest.first(Chains.hash(digest)); row != NONE; row = byDigest.next(row)) {
            if (get(check(row), DIGEST) == digest && areAlike(get(row, SHAPE), shape)) {
                oldest = oldest == NONE ? row : Math.min(oldest, row);
            }
        }
        return oldest == NONE ? 0 : get(oldest, REFERENCE);
    }

    private static boolean areAlike(long one, long other) {
        if (one < 0 || other < 0) {
            return one == other || one >= 0 || other >= 0;
        }
        return (one & other) == one || (one & other) == other;
    }

    public void remember(Transfer transfer, String text, long shape, long reference) {
        int row = insert(highestRow() + 1);
        set(row, SHAPE, shape);
        set(row, DIGEST, digest(transfer, text));
        set(row, REFERENCE, reference);
        derive(row);
    }

    @Override
    protected void derive(int row) {
        byDigest.add(row, Chains.hash(get(row, DIGEST)));
    }

    private static long digest(Transfer transfer, String text) {
        return ReferenceText.number(transfer.kind().value() + " " + transfer.accountId() + " " + transfer.assetId()
                + " " + transfer.amount() + " " + ReferenceText.skeleton(text));
    }
}
