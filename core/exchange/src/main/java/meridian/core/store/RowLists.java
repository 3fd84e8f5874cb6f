package meridian.core.store;

import static meridian.core.store.Table.NONE;

/** Numbered lists of a table's rows, linked both ways beside the table. A row is in at most one of them. */
public final class RowLists {
    /** For each row, the one before it and then the one after it. */
    private final SummedSlabs links;
    /** For each list, its last row and then its first. */
    private final SummedSlabs ends;

    public RowLists(Store store) {
        links = new SummedSlabs(store);
        ends = new SummedSlabs(store);
    }

    /** Is {@code NONE} if the list is empty. */
    public int first(int list) {
        return ends.getInt(2 * list + 1);
    }

    /** Is {@code NONE} for the last. */
    public int after(int row) {
        return links.getInt(2 * row + 1);
    }

    /** See {@link Slabs#wantWordIf}. */
    public void wantIf(int isWanted, int row) {
        links.wantWordIf(isWanted, row);
    }

    public void append(int list, int row) {
        join(list, ends.getInt(2 * list), row);
        join(list, row, NONE);
    }

    public void remove(int list, int row) {
        join(list, links.getInt(2 * row), links.getInt(2 * row + 1));
    }

    /** Gives a row's place to one that is in no list. */
    public void replace(int list, int row, int by) {
        int after = links.getInt(2 * row + 1);
        join(list, links.getInt(2 * row), by);
        join(list, by, after);
    }

    private void join(int list, int before, int after) {
        (before == NONE ? ends : links).setInt(2 * (before == NONE ? list : before) + 1, after);
        (after == NONE ? ends : links).setInt(2 * (after == NONE ? list : after), before);
    }
}
