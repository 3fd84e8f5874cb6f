package meridian.core.state;

import meridian.core.store.Column;
import meridian.core.store.KeyedTable;
import meridian.core.store.Layout;
import meridian.core.store.SortedRows;
import meridian.core.store.Store;
import meridian.core.store.SummedSlabs;

/** For each session, the rows of its {@link Tags} that have left the venue's queue and are still kept, oldest first. */
final class KeptTags extends KeyedTable {
    private static final Layout LAYOUT = Layout.chained("keptTags", 8);
    /** So that the session with most ranks first. */
    private static final Column NEGATED_COUNT = LAYOUT.derived("negatedCount", Long.SIZE);

    private static final Column OLDEST = LAYOUT.derived("oldest", Layout.ROW_BITS);
    private static final Column NEWEST = LAYOUT.derived("newest", Layout.ROW_BITS);
    private static final Column WITH_MORE = LAYOUT.derived("withMore", Layout.ROW_BITS);
    private static final Column WITH_FEWER = LAYOUT.derived("withFewer", Layout.ROW_BITS);

    private final SortedRows mostFirst = new SortedRows(this, NEGATED_COUNT, WITH_MORE, WITH_FEWER);
    private final SummedSlabs nextByTag;
    private int total;

    /** @param nextByTag the links of the queue, which a tag that has left it needs no longer */
    KeptTags(Store store, SummedSlabs nextByTag) {
        super(store, LAYOUT);
        this.nextByTag = nextByTag;
    }

    int total() {
        return total;
    }

    long countOf(int session) {
        int row = find(session);
        return row == NONE ? 0 : -get(row, NEGATED_COUNT);
    }

    /** Of equals, the one with the lowest ID. Some tag must be kept. */
    int sessionWithMost() {
        return (int) key(mostFirst.firstFrom(Long.MIN_VALUE));
    }

    void append(int session, int tag) {
        int row = find(session);
        if (row == NONE) {
            row = insert(session);
            set(row, OLDEST, tag);
        } else {
            mostFirst.remove(row);
            nextByTag.setInt(getInt(row, NEWEST), tag);
        }
        set(row, NEWEST, tag);
        recount(row, 1);
    }

    /** Returns that tag. The session must have one. */
    int removeOldestOf(int session) {
        int row = find(session);
        int tag = getInt(row, OLDEST);
        mostFirst.remove(row);
        set(row, OLDEST, nextByTag.getInt(tag));
        recount(row, -1);
        return tag;
    }

    private void recount(int row, int change) {
        total += change;
        set(row, NEGATED_COUNT, get(row, NEGATED_COUNT) - change);
        if (is(row, NEGATED_COUNT)) {
            mostFirst.add(row);
        } else {
            remove(row);
        }
    }
}
