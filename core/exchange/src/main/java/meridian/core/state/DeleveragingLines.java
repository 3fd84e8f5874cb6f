package meridian.core.state;

import java.util.function.IntConsumer;
import meridian.core.store.Column;
import meridian.core.store.KeyedTable;
import meridian.core.store.Layout;
import meridian.core.store.PooledTable;
import meridian.core.store.SortedRows;
import meridian.core.store.Store;

/** The holders that earlier proposals have named and not used up, in the order of their ranking. Each key is above that of the row before it. */
public final class DeleveragingLines extends PooledTable {
    public static final int PLACES = 1 << 20;
    public static final long HIGHEST_LINE = Long.MAX_VALUE / PLACES;

    /** Nobody says when a line is no longer needed, so the oldest names make room. Like nonces, they are not counted in the footprint. */
    private static final int MOST_NAMES = 32_768;

    private static final Layout LAYOUT = new Layout("holderInLine", 8);
    private static final Column RANK = LAYOUT.number("lineAndPlace");
    private static final Column ACCOUNT = LAYOUT.unsigned("accountId", Layout.ID_BITS);
    private static final Column AHEAD = LAYOUT.derived("ahead", Layout.ROW_BITS);
    private static final Column BEHIND = LAYOUT.derived("behind", Layout.ROW_BITS);
    private static final Column OLDER = LAYOUT.derived("older", Layout.ROW_BITS);
    private static final Column NEWER = LAYOUT.derived("newer", Layout.ROW_BITS);

    private final Roots roots;
    private final SortedRows byRank = new SortedRows(this, RANK, AHEAD, BEHIND);
    private int oldest = NONE;
    private int newest = NONE;
    private int count;

    // The last search and its result, until a name comes or goes. A liquidation asks again for each name of its
    // proposal.
    private long searchedLine;
    private int found;

    /** Each line is sorted by itself. Most names are of lines that have been given up, and no search need pass those. */
    private static final class Roots extends KeyedTable {
        private static final Layout LAYOUT = Layout.chained("rootOfLine", 4);
        private static final Column ROOT = LAYOUT.derived("root", Layout.ROW_BITS);

        Roots(Store store) {
            super(store, LAYOUT);
        }

        int root(int entry) {
            return entry == NONE ? NONE : getInt(entry, ROOT);
        }

        void setRoot(int entry, long line, int root) {
            if (root == NONE) {
                remove(entry);
            } else if (root != root(entry)) {
                set(entry == NONE ? insert(line) : entry, ROOT, root);
            }
        }
    }

    DeleveragingLines(Store store, PassingState passing) {
        super(store, LAYOUT);
        roots = store.add(new Roots(store));
        passing.add(this, RANK, ACCOUNT);
    }

    public static boolean isLine(long line) {
        return line > 0 && line <= HIGHEST_LINE;
    }

    /** Is 0 unless the line has somebody with a lower place than that. */
    public int firstAccount(long line, int belowPlace) {
        int row = isLine(line) ? firstOf(line) : NONE;
        return row != NONE && get(checkUnlessTrusting(row), RANK) % PLACES < belowPlace ? getInt(row, ACCOUNT) : 0;
    }

    public void join(long line, int place, int account) {
        if (count == MOST_NAMES) {
            remove(oldest);
        }
        int row = insert(count == 0 ? 1 : key(check(newest)) + 1);
        set(row, RANK, line * PLACES + place);
        set(row, ACCOUNT, account);
        derive(row);
    }

    public void removeFirst(long line) {
        remove(firstOf(line));
    }

    public void clear() {
        while (count > 0) {
            remove(oldest);
        }
    }

    private int firstOf(long line) {
        if (line != searchedLine) {
            moveTo(line);
            found = byRank.firstFrom(0);
            searchedLine = line;
        }
        return found;
    }

    /** Returns the line's row among the roots, or {@code NONE}. */
    private int moveTo(long line) {
        int entry = roots.find(line);
        byRank.moveTo(roots.root(entry));
        return entry;
    }

    private void remove(int row) {
        searchedLine = 0;
        long line = get(check(row), RANK) / PLACES;
        int entry = moveTo(line);
        byRank.remove(row);
        roots.setRoot(entry, line, byRank.root());
        linkByAge(getInt(row, OLDER), getInt(row, NEWER));
        set(row, RANK, 0);
        set(row, ACCOUNT, 0);
        recycle(row);
        count--;
    }

    private void linkByAge(int older, int newer) {
        if (older == NONE) {
            oldest = newer;
        } else {
            set(check(older), NEWER, newer);
        }
        if (newer == NONE) {
            newest = older;
        } else {
            set(check(newer), OLDER, older);
        }
    }

    @Override
    protected int insert(long key) {
        int row = take(key);
        linkByAge(newest, row);
        newest = row;
        count++;
        return row;
    }

    @Override
    protected void derive(int row) {
        searchedLine = 0;
        long line = get(row, RANK) / PLACES;
        int entry = moveTo(line);
        byRank.add(row);
        roots.setRoot(entry, line, byRank.root());
    }

    @Override
    public void forEach(IntConsumer visitor) {
        for (int row = oldest; row != NONE; row = getInt(row, NEWER)) {
            visitor.accept(check(row));
        }
    }
}
