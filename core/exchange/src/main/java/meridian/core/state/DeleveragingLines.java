package meridian.core.state;

import java.util.function.IntConsumer;
import meridian.core.store.Column;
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

    private final SortedRows byRank = new SortedRows(this, RANK, AHEAD, BEHIND);
    private int oldest = NONE;
    private int newest = NONE;
    private int count;

    // The last search and its result, until a name comes or goes. A liquidation asks again for each name of its
    // proposal.
    private long searchedLine;
    private int found;

    DeleveragingLines(Store store, PassingState passing) {
        super(store, LAYOUT);
        passing.add(this, RANK, ACCOUNT);
    }

    public static boolean isLine(long line) {
        return line > 0 && line <= HIGHEST_LINE;
    }

    /** Is 0 unless the line has somebody with a lower place than that. */
    public int firstAccount(long line, int belowPlace) {
        int row = isLine(line) ? firstFrom(line) : NONE;
        return row != NONE && get(checkUnlessTrusting(row), RANK) - line * PLACES < belowPlace
                ? getInt(row, ACCOUNT)
                : 0;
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
        remove(firstFrom(line));
    }

    public void clear() {
        while (count > 0) {
            remove(oldest);
        }
    }

    /** The first row of that line or of a later one. */
    private int firstFrom(long line) {
        if (line != searchedLine) {
            found = byRank.firstFrom(line * PLACES);
            searchedLine = line;
        }
        return found;
    }

    private void remove(int row) {
        searchedLine = 0;
        byRank.remove(check(row));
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
        byRank.add(row);
    }

    @Override
    public void forEach(IntConsumer visitor) {
        for (int row = oldest; row != NONE; row = getInt(row, NEWER)) {
            visitor.accept(check(row));
        }
    }
}
