package meridian.core.state;

import meridian.core.store.Column;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;
import meridian.core.store.Store;

/** By session: the number of its stream after which a trader's engine last began again from MsgSeqNum 1. */
public final class FixOrigins extends DenseTable {
    private static final Layout LAYOUT = new Layout("fixOrigin", 4);
    private static final Column ORIGIN = LAYOUT.number("origin");
    private static final Column FIRST_LOST_REPORT = LAYOUT.number("firstLostReport");

    FixOrigins(Store store, PassingState passing) {
        super(store, LAYOUT);
        passing.add(this, FIRST_LOST_REPORT);
    }

    public long of(int session) {
        return exists(session) ? get(session, ORIGIN) : 0;
    }

    public void put(int session, long number) {
        set(insert(session), ORIGIN, number);
    }

    /** Unless it is 0, the engine must learn that its reports from this number on were lost, before it may begin again. */
    public long firstLostReport(int session) {
        return exists(session) ? get(session, FIRST_LOST_REPORT) : 0;
    }

    public void setFirstLostReport(int session, long number) {
        if (number != firstLostReport(session)) {
            set(insert(session), FIRST_LOST_REPORT, number);
        }
    }
}
