package meridian.core.state;

import meridian.core.store.Column;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;
import meridian.core.store.Store;

/** For each session, the latest {@code madeAt} among its {@link Nonces} that have been forgotten. Its rows are the sessions' IDs. */
final class NonceHorizons extends DenseTable {
    private static final Layout LAYOUT = new Layout("nonceHorizon", 4);
    private static final Column MADE_AT = LAYOUT.number("madeAt");

    NonceHorizons(Store store) {
        super(store, LAYOUT);
    }

    /** Is 0 until one has been forgotten. */
    long of(int session) {
        return isAllocated(session) ? get(checkUnlessTrusting(session), MADE_AT) : 0;
    }

    void raise(int session, long madeAt) {
        long horizon = of(session);
        set(horizon == 0 ? insert(session) : session, MADE_AT, Math.max(madeAt, horizon));
    }
}
