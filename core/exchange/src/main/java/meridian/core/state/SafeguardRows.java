package meridian.core.state;

import meridian.core.store.Column;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;

/** The most rows that {@link Protections}, {@link Timers} and {@link Expiries} have had, which is their part of the {@link Footprint}. */
public final class SafeguardRows extends DenseTable {
    private static final int ROW = 1;
    private static final long ROW_BYTES = 64;
    /** With its entries in the index and the list of free rows. */
    private static final long KEYED_ROW_BYTES = 80;

    private static final Layout LAYOUT = new Layout("safeguardRows", 4);
    private static final Column PROTECTIONS = LAYOUT.unsigned("highestProtectedAccount", Layout.ID_BITS);
    private static final Column TIMERS = LAYOUT.unsigned("highestTimedSession", Layout.ID_BITS);
    private static final Column EXPIRIES = LAYOUT.unsigned("mostExpiring", Integer.SIZE);

    private static final Column ATTACHED = LAYOUT.unsigned("mostAttached", Integer.SIZE);

    public final Most protections = new Most(PROTECTIONS, ROW_BYTES);
    public final Most timers = new Most(TIMERS, ROW_BYTES);
    public final Most expiries = new Most(EXPIRIES, KEYED_ROW_BYTES);

    /** For {@link AttachedOrders}, and the {@link Peaks} that trailing stops may have. */
    public final Most attached = new Most(ATTACHED, KEYED_ROW_BYTES);

    private final State state;

    SafeguardRows(State state) {
        super(state.store, LAYOUT);
        this.state = state;
        insert(ROW);
        state.passing.add(this, PROTECTIONS, TIMERS, EXPIRIES);
    }

    long bytes() {
        check(ROW);
        return protections.bytes() + timers.bytes() + expiries.bytes() + attached.bytes();
    }

    /** For one of the tables. */
    public final class Most {
        private final Column column;
        private final long rowBytes;

        private Most(Column column, long rowBytes) {
            this.column = column;
            this.rowBytes = rowBytes;
        }

        /** They have the share of the room that a large account's orders have. */
        public boolean fits(int rows) {
            long more = rowBytes * (rows - get(check(ROW), column));
            return more <= 0 || state.footprint.bytes() + more <= state.footprint.room() * 14 / 16;
        }

        public void raiseTo(int rows) {
            set(ROW, column, Math.max(rows, get(check(ROW), column)));
        }

        private long bytes() {
            return rowBytes * get(ROW, column);
        }
    }
}
