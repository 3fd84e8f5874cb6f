package meridian.core.state;

import meridian.core.store.Column;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;

/** By session, the time after which its orders are cancelled unless it has asked for a later one. */
public final class Timers extends DenseTable {
    private static final Layout LAYOUT = new Layout("timer", 4);
    private static final Column DUE = LAYOUT.number("dueNanos");
    private static final Column EARLIER = LAYOUT.derived("earlier", Layout.ROW_BITS);
    private static final Column LATER = LAYOUT.derived("later", Layout.ROW_BITS);

    private final DueTimes times;

    Timers(State state) {
        super(state.store, LAYOUT);
        times = new DueTimes(state, this, DUE, EARLIER, LATER);
    }

    public boolean hasRunOut(int session) {
        return times.isAnyDue() && exists(session) && times.isDue(session);
    }

    /** The session whose timer ran out first, or 0. */
    public int firstRunOut() {
        return times.firstDue();
    }

    public void set(int session, long dueNanos) {
        turnOff(session);
        set(insert(session), DUE, dueNanos);
        times.add(session);
    }

    public void runOutBefore(long nowNanos) {
        forEach(session -> set(session, Math.min(get(session, DUE), nowNanos - 1)));
    }

    public void turnOff(int session) {
        if (exists(session)) {
            times.remove(session);
            set(session, DUE, 0);
        }
    }

    @Override
    protected void derive(int row) {
        times.add(row);
    }
}
