package meridian.core.state;

import meridian.core.store.Chains;
import meridian.core.store.Column;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;
import meridian.core.store.Store;
import meridian.protocol.sbe.TransferKind;

/** All deposits, withdrawals and payments to the fund that were carried out, in order. */
public final class Transfers extends DenseTable {
    private static final Layout LAYOUT = Layout.chained("transfer", 8);
    private static final Column REFERENCE = LAYOUT.number("reference");
    private static final Column KIND = LAYOUT.unsigned("kind", Layout.ENUM_BITS);
    private static final Column ACCOUNT = LAYOUT.unsigned("accountId", Layout.ID_BITS);
    private static final Column ASSET = LAYOUT.unsigned("assetId", Layout.SHORT_ID_BITS);
    private static final Column SESSION = LAYOUT.unsigned("sessionId", Layout.ID_BITS);
    private static final Column AMOUNT = LAYOUT.number("amount");
    private static final Column SEQUENCE = LAYOUT.number("sequence");
    private static final Column TIME = LAYOUT.number("timeNanos");

    /** Of a reference that was migrated from data format 6, the kind is Unknown and all else is 0. */
    public record Entry(Transfer transfer, int sessionId, long sequence, long timeNanos) {}

    private final Chains byReference = new Chains(this);

    Transfers(Store store) {
        super(store, LAYOUT);
    }

    /** Null if the reference is unused. */
    public Entry find(long reference) {
        int row = byReference.first(Chains.hash(reference));
        while (row != NONE && get(check(row), REFERENCE) != reference) {
            row = byReference.next(row);
        }
        if (row == NONE) {
            return null;
        }
        Transfer transfer = new Transfer(
                TransferKind.get((short) get(row, KIND)), getInt(row, ACCOUNT), getInt(row, ASSET), get(row, AMOUNT));
        return new Entry(transfer, getInt(row, SESSION), get(row, SEQUENCE), get(row, TIME));
    }

    /** @param unless a request's field of that name */
    public boolean isClosedBy(long unless) {
        return unless != 0 && find(unless) != null;
    }

    public void remember(long reference, Entry entry) {
        int row = insert(highestRow() + 1);
        set(row, REFERENCE, reference);
        set(row, KIND, entry.transfer().kind().value());
        set(row, ACCOUNT, entry.transfer().accountId());
        set(row, ASSET, entry.transfer().assetId());
        set(row, AMOUNT, entry.transfer().amount());
        set(row, SESSION, entry.sessionId());
        set(row, SEQUENCE, entry.sequence());
        set(row, TIME, entry.timeNanos());
        derive(row);
    }

    @Override
    protected void derive(int row) {
        byReference.add(row, Chains.hash(get(row, REFERENCE)));
    }
}
