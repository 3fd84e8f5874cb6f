package meridian.core.state;

import java.util.function.IntConsumer;
import meridian.core.store.Column;
import meridian.core.store.KeyedTable;
import meridian.core.store.Layout;
import meridian.core.store.Records;
import meridian.core.store.RowOrder;
import meridian.core.store.Store;

/** For each session, the latest {@code madeAt} among its {@link Nonces} that have been forgotten. */
final class NonceHorizons extends KeyedTable {
    private static final Layout LAYOUT = Layout.chained("nonceHorizon", 4);
    private static final Column MADE_AT = LAYOUT.number("madeAt");

    NonceHorizons(Store store) {
        super(store, LAYOUT);
    }

    /** Is 0 until one has been forgotten. */
    long of(int session) {
        int row = find(session);
        return row == NONE ? 0 : get(row, MADE_AT);
    }

    void raise(int session, long madeAt) {
        int found = find(session);
        int row = found == NONE ? insert(session) : found;
        set(row, MADE_AT, Math.max(madeAt, get(row, MADE_AT)));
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
