package meridian.core.state;

import meridian.core.store.Column;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;
import meridian.core.store.Store;

/** By session: the number of its stream after which a trader's engine last began again from MsgSeqNum 1. */
public final class FixOrigins extends DenseTable {
    private static final Layout LAYOUT = new Layout("fixOrigin", 4);
    private static final Column ORIGIN = LAYOUT.number("origin");

    FixOrigins(Store store) {
        super(store, LAYOUT);
    }

    public long of(int session) {
        return exists(session) ? get(session, ORIGIN) : 0;
    }

    public void put(int session, long number) {
        set(insert(session), ORIGIN, number);
    }
}
