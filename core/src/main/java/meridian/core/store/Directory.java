package meridian.core.store;

import static meridian.core.store.Invariant.invariant;
import static meridian.core.store.Table.NONE;

/**
 * Maps an account and an asset or instrument ID to a row. Entries are grouped by that ID, so the busy instruments' share
 * stays in the cache. A bit set for each account lists its entries, and is a second opinion on any that seem absent.
 *
 * <p>Two directories that are consulted together can be {@link #twin}s, whose entries and bits lie side by side.
 */
public final class Directory {
    private static final int LANES = 2;
    private static final int IDS = 1 << Layout.SHORT_ID_BITS;
    private static final int ACCOUNTS = 1 << Layout.ID_BITS;
    private static final int PAGE_BITS = RowPages.PAGE_BITS - Layout.SHORT_ID_BITS - 1;
    private static final int PAGE_ACCOUNTS = 1 << PAGE_BITS;
    private static final int SET_PAGE_BITS = 8;
    private static final int SET_PAGE_ACCOUNTS = 1 << SET_PAGE_BITS;
    private static final int SET_WORDS = IDS / Long.SIZE;

    private final RowPages rows;
    private final long[][] sets;
    private final int lane;
    /** Keeps the compiler from dropping loads that only fill the cache. */
    private long touched;

    public Directory() {
        // There is no ID 0, so each page has places to spare.
        this(new RowPages(LANES * PAGE_ACCOUNTS), new long[ACCOUNTS / SET_PAGE_ACCOUNTS][], 0);
    }

    private Directory(RowPages rows, long[][] sets, int lane) {
        this.rows = rows;
        this.sets = sets;
        this.lane = lane;
    }

    /** An empty directory in the same cache lines. There is room for one. */
    public Directory twin() {
        return new Directory(rows, sets, 1);
    }

    /** An account and an ID in one number. */
    public static int entry(int account, int id) {
        return account << Layout.SHORT_ID_BITS | id;
    }

    static int account(long entry) {
        return (int) (entry >>> Layout.SHORT_ID_BITS);
    }

    static int id(long entry) {
        return (int) entry & (IDS - 1);
    }

    /** Without the second opinion. */
    public int peek(int account, int id) {
        return rows.get(place(account, id));
    }

    /** Looks many entries up at once, so that their cache misses overlap. */
    public void peek(int[] entries, int count, int[] rows) {
        for (int index = 0; index < count; index++) {
            rows[index] = peek(account(entries[index]), id(entries[index]));
        }
    }

    /** Starts bringing into the cache what it takes to add or remove these entries. */
    public void touchSets(int[] entries, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += setWord(account(entries[index]), id(entries[index]) / Long.SIZE);
        }
        touched = sum;
    }

    public int get(int account, int id) {
        int row = peek(account, id);
        if (row == NONE) {
            invariant((setWord(account, id / Long.SIZE) & 1L << id) == 0, "a directory loses no entry");
        }
        return row;
    }

    public void put(int account, int id, int row) {
        if ((peek(account, id) == NONE) != (row == NONE)) {
            setPage(account)[setPlace(account, id / Long.SIZE)] ^= 1L << id;
        }
        rows.set(place(account, id), row);
    }

    /** The lowest ID above this one for which the account has an entry, or 0. */
    public int nextId(int account, int id) {
        long wanted = -2L << id;
        for (int word = id / Long.SIZE; word < SET_WORDS; word++) {
            long found = setWord(account, word) & wanted;
            if (found != 0) {
                return word * Long.SIZE + Long.numberOfTrailingZeros(found);
            }
            wanted = -1L;
        }
        return 0;
    }

    private int place(int account, int id) {
        int withinPage = (id - 1) * PAGE_ACCOUNTS + (account & PAGE_ACCOUNTS - 1);
        return (account >>> PAGE_BITS << RowPages.PAGE_BITS) + LANES * withinPage + lane;
    }

    private long[] setPage(int account) {
        if (sets[account >>> SET_PAGE_BITS] == null) {
            sets[account >>> SET_PAGE_BITS] = new long[LANES * SET_PAGE_ACCOUNTS * SET_WORDS];
        }
        return sets[account >>> SET_PAGE_BITS];
    }

    private long setWord(int account, int word) {
        long[] page = sets[account >>> SET_PAGE_BITS];
        return page == null ? 0 : page[setPlace(account, word)];
    }

    /** Grouped by ranges of IDs, so that ranges which are not in use take no room in the cache. */
    private int setPlace(int account, int word) {
        return LANES * (word * SET_PAGE_ACCOUNTS + (account & SET_PAGE_ACCOUNTS - 1)) + lane;
    }
}
