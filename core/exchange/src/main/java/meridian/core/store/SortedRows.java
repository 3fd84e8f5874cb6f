package meridian.core.store;

import static meridian.core.store.Invariant.invariant;
import static meridian.core.store.Table.NONE;

/**
 * Some of a table's rows, by ascending rank and then key. It is a treap whose links lie in the rows, under their seals. Its shape follows
 * from a salted hash of the keys, so no trader can unbalance it, and never reaches an output.
 */
public final class SortedRows {
    private final Table table;
    private final Column rank;
    private final Column lower;
    private final Column higher;
    private int root = NONE;

    /** A row's rank must not change while it is here. The other two are derived columns of {@link Layout#ROW_BITS}. */
    public SortedRows(Table table, Column rank, Column lower, Column higher) {
        this.table = table;
        this.rank = rank;
        this.lower = lower;
        this.higher = higher;
    }

    public void add(int row) {
        table.set(row, lower, NONE);
        table.set(row, higher, NONE);
        root = addUnder(root, row);
    }

    public void remove(int row) {
        root = removeUnder(root, row);
    }

    /** The first row whose rank is at least that, or {@code NONE}. */
    public int firstFrom(long leastRank) {
        int first = NONE;
        for (int row = root; row != NONE; ) {
            boolean qualifies = table.get(table.checkUnlessTrusting(row), rank) >= leastRank;
            first = qualifies ? row : first;
            row = child(row, qualifies ? lower : higher);
        }
        return first;
    }

    /** The row that follows one which is here, or {@code NONE}. */
    public int after(int row) {
        int next = NONE;
        for (int top = root; top != NONE; ) {
            Column way = wayTo(row, top);
            next = way.equals(lower) ? top : next;
            top = child(top, way);
        }
        return next;
    }

    /** Lists the first rows, up to so many. */
    public void listFirst(int most, Numbers rows) {
        rows.clear();
        listUnder(root, most, rows);
    }

    private void listUnder(int top, int most, Numbers rows) {
        for (int row = top; row != NONE && rows.size < most; row = child(row, higher)) {
            listUnder(child(table.checkUnlessTrusting(row), lower), most, rows);
            if (rows.size < most) {
                rows.add(row);
            }
        }
    }

    // Each of these returns the new top of the part that it was given.

    private int addUnder(int top, int row) {
        if (top == NONE) {
            return row;
        }
        Column way = wayTo(row, top);
        int child = addUnder(child(top, way), row);
        if (child != row || priority(child) <= priority(top)) {
            return adopt(top, way, child);
        }
        Column back = way.equals(lower) ? higher : lower;
        return adopt(child, back, adopt(top, way, child(child, back)));
    }

    private int removeUnder(int top, int row) {
        invariant(top != NONE, "an index loses no entry");
        if (top == row) {
            return join(child(row, lower), child(row, higher));
        }
        Column way = wayTo(row, top);
        return adopt(top, way, removeUnder(child(top, way), row));
    }

    private int join(int low, int high) {
        if (low == NONE || high == NONE) {
            return low | high;
        }
        return priority(table.checkUnlessTrusting(low)) > priority(table.checkUnlessTrusting(high))
                ? adopt(low, higher, join(child(low, higher), high))
                : adopt(high, lower, join(low, child(high, lower)));
    }

    private int adopt(int parent, Column way, int child) {
        if (child(parent, way) != child) {
            table.set(parent, way, child);
        }
        return parent;
    }

    private Column wayTo(int row, int from) {
        long difference = table.get(row, rank) - table.get(table.checkUnlessTrusting(from), rank);
        return (difference != 0 ? difference < 0 : table.key(row) < table.key(from)) ? lower : higher;
    }

    private int child(int row, Column way) {
        return (int) table.get(row, way);
    }

    private long priority(int row) {
        return HashSalt.mix(table.key(row));
    }
}
