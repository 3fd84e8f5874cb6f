package meridian.core.store;

import static meridian.core.store.Invariant.invariant;
import static meridian.core.store.Table.NONE;

import org.agrona.collections.IntArrayList;

/**
 * Maps an account and an asset or instrument ID to a row. Entries are grouped by that ID, so the busy instruments' share
 * stays in the cache. A bit set for each account lists its entries, and is a second opinion on any that seem absent.
 */
public final class Directory {
    private static final int IDS = 1 << Layout.SHORT_ID_BITS;
    private static final int ACCOUNTS = 1 << Layout.ID_BITS;
    private static final int PAGE_BITS = 12;
    private static final int PAGE_ACCOUNTS = 1 << PAGE_BITS;
    private static final int SET_PAGE_BITS = 8;
    private static final int SET_PAGE_ACCOUNTS = 1 << SET_PAGE_BITS;
    private static final int SET_WORDS = IDS / Long.SIZE;

    private final int[][][] rows = new int[IDS][][];
    private final long[][] sets = new long[ACCOUNTS / SET_PAGE_ACCOUNTS][];

    /** Keeps the compiler from dropping loads that only fill the cache. */
    private long touched;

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
    private int peek(int account, int id) {
        int[][] pages = rows[id];
        int[] page = pages == null ? null : pages[account >>> PAGE_BITS];
        return page == null ? NONE : page[account & (PAGE_ACCOUNTS - 1)];
    }

    /** Starts bringing entries into the cache. */
    public void touch(IntArrayList entries) {
        long sum = 0;
        for (int index = 0; index < entries.size(); index++) {
            int entry = entries.getInt(index);
            sum += peek(account(entry), id(entry)) + setWord(account(entry), id(entry) / Long.SIZE);
        }
        touched = sum;
    }

    public void peekRows(IntArrayList entries, IntArrayList found) {
        found.clear();
        for (int index = 0; index < entries.size(); index++) {
            found.addInt(peek(account(entries.getInt(index)), id(entries.getInt(index))));
        }
    }

    public int get(int account, int id) {
        int row = peek(account, id);
        if (row == NONE) {
            invariant((setWord(account, id / Long.SIZE) & 1L << id) == 0, "a directory loses no entry");
        }
        return row;
    }

    public void put(int account, int id, int row) {
        int[] page = page(account, id);
        if ((page[account & (PAGE_ACCOUNTS - 1)] == NONE) != (row == NONE)) {
            setPage(account)[setStart(account) + id / Long.SIZE] ^= 1L << id;
        }
        page[account & (PAGE_ACCOUNTS - 1)] = row;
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

    private int[] page(int account, int id) {
        if (rows[id] == null) {
            rows[id] = new int[ACCOUNTS / PAGE_ACCOUNTS][];
        }
        int[][] pages = rows[id];
        if (pages[account >>> PAGE_BITS] == null) {
            pages[account >>> PAGE_BITS] = new int[PAGE_ACCOUNTS];
        }
        return pages[account >>> PAGE_BITS];
    }

    private long[] setPage(int account) {
        if (sets[account >>> SET_PAGE_BITS] == null) {
            sets[account >>> SET_PAGE_BITS] = new long[SET_PAGE_ACCOUNTS * SET_WORDS];
        }
        return sets[account >>> SET_PAGE_BITS];
    }

    private long setWord(int account, int word) {
        long[] page = sets[account >>> SET_PAGE_BITS];
        return page == null ? 0 : page[setStart(account) + word];
    }

    private static int setStart(int account) {
        return (account & (SET_PAGE_ACCOUNTS - 1)) * SET_WORDS;
    }
}
