package meridian.core.store;

import static meridian.core.store.Table.NONE;

/**
 * Pairing heaps of a table's rows, by ascending rank and then key. A heap is known by its first row, and two become one in constant
 * time. The links lie in the rows, under their seals.
 */
public final class RowHeaps {
    private final Table table;
    private final Column rank;
    private final Column child;
    private final Column next;
    /** The sibling before it, or else its parent. */
    private final Column previous;

    /** The last three are derived columns of {@link Layout#ROW_BITS}. A row whose links are all 0 is a heap by itself. */
    public RowHeaps(Table table, Column rank, Column child, Column next, Column previous) {
        this.table = table;
        this.rank = rank;
        this.child = child;
        this.next = next;
        this.previous = previous;
    }

    /** Either may be {@code NONE}. */
    public int meld(int one, int other) {
        if (one == NONE || other == NONE) {
            return one | other;
        }
        long difference =
                table.get(table.checkUnlessTrusting(one), rank) - table.get(table.checkUnlessTrusting(other), rank);
        int first = (difference != 0 ? difference < 0 : table.key(one) < table.key(other)) ? one : other;
        int second = one + other - first;
        follow(second, next, link(first, child));
        follow(first, child, second);
        return first;
    }

    /** Returns what is left of the heap. */
    public int remove(int heap, int row) {
        int children = meldSiblings(link(row, child));
        table.set(row, child, NONE);
        if (row == heap) {
            return children;
        }
        int before = table.checkUnlessTrusting(link(row, previous));
        follow(before, link(before, child) == row ? child : next, link(row, next));
        cutLoose(row);
        return meld(heap, children);
    }

    /** In pairs from the first, and then those pairs from the last, which is what keeps the heap shallow. */
    private int meldSiblings(int first) {
        int pairs = NONE;
        for (int row = first; row != NONE; ) {
            int second = cutLoose(row);
            int rest = second == NONE ? NONE : cutLoose(second);
            int pair = meld(row, second);
            table.set(pair, next, pairs);
            pairs = pair;
            row = rest;
        }
        int heap = NONE;
        while (pairs != NONE) {
            int rest = cutLoose(pairs);
            heap = meld(heap, pairs);
            pairs = rest;
        }
        return heap;
    }

    /** Returns the sibling that followed it. */
    private int cutLoose(int row) {
        int sibling = link(table.checkUnlessTrusting(row), next);
        table.set(row, next, NONE);
        table.set(row, previous, NONE);
        return sibling;
    }

    private void follow(int row, Column way, int by) {
        table.set(row, way, by);
        if (by != NONE) {
            table.set(table.checkUnlessTrusting(by), previous, row);
        }
    }

    private int link(int row, Column way) {
        return (int) table.get(row, way);
    }
}
