package meridian.core.store;

import static meridian.core.store.Invariant.invariant;
import static meridian.core.store.Table.NONE;

/**
 * Maps an account and an asset or instrument ID to a row. Entries are grouped by that ID, so the busy instruments' share
 * stays in the cache. A bit set for each account lists its entries, and is a second opinion on any that seem absent.
 */
public final class Directory {
    private static final int IDS = 1 << Layout.SHORT_ID_BITS;
    private static final int ACCOUNTS = 1 << Layout.ID_BITS;
    private static final int PAGE_ACCOUNTS = 4096;
    private static final int SET_PAGE_ACCOUNTS = 256;
    private static final int SET_WORDS = IDS / Long.SIZE;

    private final int[][][] rows = new int[IDS][][];
    private final long[][] sets = new long[ACCOUNTS / SET_PAGE_ACCOUNTS][];

    /** Without the second opinion. */
    public int peek(int account, int id) {
        int[][] pages = rows[id];
        int[] page = pages == null ? null : pages[account / PAGE_ACCOUNTS];
        return page == null ? NONE : page[account % PAGE_ACCOUNTS];
    }

    /** Starts bringing an entry into the cache. The result means nothing. */
    public long touch(int account, int id) {
        return peek(account, id) + setWord(account, id / Long.SIZE);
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
        if ((page[account % PAGE_ACCOUNTS] == NONE) != (row == NONE)) {
            setPage(account)[setStart(account) + id / Long.SIZE] ^= 1L << id;
        }
        page[account % PAGE_ACCOUNTS] = row;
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
        if (pages[account / PAGE_ACCOUNTS] == null) {
            pages[account / PAGE_ACCOUNTS] = new int[PAGE_ACCOUNTS];
        }
        return pages[account / PAGE_ACCOUNTS];
    }

    private long[] setPage(int account) {
        if (sets[account / SET_PAGE_ACCOUNTS] == null) {
            sets[account / SET_PAGE_ACCOUNTS] = new long[SET_PAGE_ACCOUNTS * SET_WORDS];
        }
        return sets[account / SET_PAGE_ACCOUNTS];
    }

    private long setWord(int account, int word) {
        long[] page = sets[account / SET_PAGE_ACCOUNTS];
        return page == null ? 0 : page[setStart(account) + word];
    }

    private static int setStart(int account) {
        return account % SET_PAGE_ACCOUNTS * SET_WORDS;
    }
}
