package meridian.core.state;

import meridian.core.store.Column;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;
import meridian.core.store.Store;

/** The one record of where and when follow-up work was last done. */
public final class FollowUpTurns extends DenseTable {
    private static final int ROW = 1;
    private static final Layout LAYOUT = new Layout("followUp", 4);
    private static final Column LAST_TURN = LAYOUT.unsigned("lastTurn", Layout.SHORT_ID_BITS);
    private static final Column LAST_PROCEEDING = LAYOUT.number("lastProceedingNanos");

    FollowUpTurns(Store store, PassingState passing) {
        super(store, LAYOUT);
        insert(ROW);
        passing.add(this, LAST_TURN, LAST_PROCEEDING);
    }

    public int lastTurn() {
        return getInt(check(ROW), LAST_TURN);
    }

    public void setLastTurn(int book) {
        set(check(ROW), LAST_TURN, book);
    }

    public long lastProceedingNanos() {
        return get(check(ROW), LAST_PROCEEDING);
    }

    public void setLastProceedingNanos(long nanos) {
        set(check(ROW), LAST_PROCEEDING, nanos);
    }
}
