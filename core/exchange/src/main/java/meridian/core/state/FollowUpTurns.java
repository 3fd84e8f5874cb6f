package meridian.core.state;

import meridian.core.store.Column;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;
import meridian.core.store.Store;

/** The one record of where follow-up work was last done, and of the time by which all of it so far is paid for. */
public final class FollowUpTurns extends DenseTable {
    private static final int ROW = 1;
    private static final Layout LAYOUT = new Layout("followUp", 4);
    private static final Column LAST_TURN = LAYOUT.unsigned("lastTurn", Layout.SHORT_ID_BITS);
    private static final Column PACED = LAYOUT.number("pacedNanos");

    FollowUpTurns(Store store, PassingState passing) {
        super(store, LAYOUT);
        insert(ROW);
        passing.add(this, LAST_TURN, PACED);
    }

    public int lastTurn() {
        return getInt(check(ROW), LAST_TURN);
    }

    public void setLastTurn(int book) {
        set(check(ROW), LAST_TURN, book);
    }

    public long pacedNanos() {
        return get(check(ROW), PACED);
    }

    public void setPacedNanos(long nanos) {
        set(check(ROW), PACED, nanos);
    }
}
