package meridian.core.state;

import static meridian.core.store.Table.NONE;

import meridian.core.store.Column;
import meridian.core.store.Numbers;
import meridian.core.store.SortedRows;
import meridian.core.store.Table;

/** A table's rows in the order of a time in each. A row is due once now is after its time, and all are while the venue is rolling back. */
final class DueTimes {
    private final State state;
    private final Table table;
    private final Column time;
    private final SortedRows rows;
    private int first = NONE;

    DueTimes(State state, Table table, Column time, Column earlier, Column later) {
        this.state = state;
        this.table = table;
        this.time = time;
        this.rows = new SortedRows(table, time, earlier, later);
    }

    void add(int row) {
        rows.add(row);
        first = rows.firstFrom(Long.MIN_VALUE);
    }

    void remove(int row) {
        rows.remove(row);
        if (row == first) {
            first = rows.firstFrom(Long.MIN_VALUE);
        }
    }

    void listEarliest(int most, Numbers earliest) {
        rows.listFirst(most, earliest);
    }

    boolean isAnyDue() {
        return first != NONE && isDue(first);
    }

    /** The earliest row if it is due, and otherwise {@code NONE}. */
    int firstDue() {
        return isAnyDue() ? first : NONE;
    }

    boolean isDue(int row) {
        return state.venue.nowNanos() > table.get(table.checkUnlessTrusting(row), time)
                || state.version.isRollingBack();
    }
}
