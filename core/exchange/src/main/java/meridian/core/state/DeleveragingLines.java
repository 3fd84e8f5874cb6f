package meridian.core.state;

import java.util.function.IntConsumer;
import meridian.core.store.Column;
import meridian.core.store.KeyedTable;
import meridian.core.store.Layout;
import meridian.core.store.PooledTable;
import meridian.core.store.Store;

/** The holders that earlier proposals have named and not used up, in the order of their ranking. Each key is above that of the row before it. */
public final class DeleveragingLines extends PooledTable {
    /** Nobody says when a line is no longer needed, so the oldest names make room. Like nonces, they are not counted in the footprint. */
    private static final int MOST_NAMES = 32_768;

    private static final Layout LAYOUT = new Layout("holderInLine", 8);
    private static final Column LINE = LAYOUT.number("line");
    private static final Column ACCOUNT = LAYOUT.unsigned("accountId", Layout.ID_BITS);
    private static final Column BEHIND = LAYOUT.derived("behind", Layout.ROW_BITS);
    private static final Column OLDER = LAYOUT.derived("older", Layout.ROW_BITS);
    private static final Column NEWER = LAYOUT.derived("newer", Layout.ROW_BITS);

    private final Ends ends;
    private int oldest = NONE;
    private int newest = NONE;
    private int count;

    DeleveragingLines(Store store, PassingState passing) {
        super(store, LAYOUT);
        ends = store.add(new Ends(store));
        passing.add(this, LINE, ACCOUNT);
    }

    /** Is 0 if the line is empty. */
    public int firstAccount(long line) {
        int row = ends.first(line);
        return row == NONE ? 0 : getInt(check(row), ACCOUNT);
    }

    public void join(long line, int account) {
        if (count == MOST_NAMES) {
            removeOldest();
        }
        int row = insert(count == 0 ? 1 : key(check(newest)) + 1);
        set(row, LINE, line);
        set(row, ACCOUNT, account);
        derive(row);
    }

    public void removeFirst(long line) {
        int row = check(ends.first(line));
        ends.setFirst(line, getInt(row, BEHIND));
        linkByAge(getInt(row, OLDER), getInt(row, NEWER));
        set(row, LINE, 0);
        set(row, ACCOUNT, 0);
        recycle(row);
        count--;
    }

    public void clear() {
        while (count > 0) {
            removeOldest();
        }
    }

    private void removeOldest() {
        removeFirst(get(check(oldest), LINE));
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
        int ahead = ends.setLast(get(row, LINE), row);
        if (ahead != NONE) {
            set(check(ahead), BEHIND, row);
        }
    }

    @Override
    public void forEach(IntConsumer visitor) {
        for (int row = oldest; row != NONE; row = getInt(row, NEWER)) {
            visitor.accept(check(row));
        }
    }

    /** The first and the last row of each line that is not empty. */
    private static final class Ends extends KeyedTable {
        private static final Layout ENDS = Layout.chained("lineEnds", 4);
        private static final Column FIRST = ENDS.derived("first", Layout.ROW_BITS);
        private static final Column LAST = ENDS.derived("last", Layout.ROW_BITS);

        Ends(Store store) {
            super(store, ENDS);
        }

        int first(long line) {
            int row = find(line);
            return row == NONE ? NONE : getInt(row, FIRST);
        }

        void setFirst(long line, int holder) {
            if (holder == NONE) {
                remove(find(line));
            } else {
                set(find(line), FIRST, holder);
            }
        }

        /** Returns the one that was last, or {@code NONE}. */
        int setLast(long line, int holder) {
            int row = find(line);
            if (row == NONE) {
                row = insert(line);
                set(row, FIRST, holder);
            }
            int ahead = getInt(row, LAST);
            set(row, LAST, holder);
            return ahead;
        }
    }
}
