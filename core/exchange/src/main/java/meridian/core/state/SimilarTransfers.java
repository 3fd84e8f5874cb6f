package meridian.core.state;

import meridian.core.store.Chains;
import meridian.core.store.Column;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;
import meridian.core.store.Store;
import meridian.protocol.ReferenceText;

/** Transfers by their contents, and by how their reference looks to a person or comes out of a spreadsheet. */
public final class SimilarTransfers extends DenseTable {
    private static final Layout LAYOUT = Layout.chained("similarTransfer", 8);
    private static final Column DIGEST = LAYOUT.number("digest");
    private static final Column REFERENCE = LAYOUT.number("reference");

    private final Chains byDigest = new Chains(this);

    SimilarTransfers(Store store) {
        super(store, LAYOUT);
    }

    /** The reference of the transfer with these contents whose text looked like this one, or 0. */
    public long find(Transfer transfer, String text) {
        long digest = digest(transfer, text);
        int row = byDigest.first(Chains.hash(digest));
        while (row != NONE && get(check(row), DIGEST) != digest) {
            row = byDigest.next(row);
        }
        return row == NONE ? 0 : get(row, REFERENCE);
    }

    public void remember(Transfer transfer, String text, long reference) {
        int row = insert(highestRow() + 1);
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
