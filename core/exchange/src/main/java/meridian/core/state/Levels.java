package meridian.core.state;

import static meridian.core.store.Invariant.invariant;

import meridian.core.store.Column;
import meridian.core.store.KeyedTable;
import meridian.core.store.Layout;
import meridian.core.store.Store;

/**
 * The {@link Level}s, in pages of 14 neighbouring prices. A <i>rung</i> names a book, a side and a price, with better prices lower.
 *
 * <p>A page exists while one of its prices is occupied. The pages of one side of a book are linked in order, and end with one
 * that is always empty. So the {@link Ladder} is needed only to find a new page's place. A larger page would be made less often,
 * but a trader who scatters orders could then take more memory for each.
 */
final class Levels extends KeyedTable {
    static final int WIDTH = 32;

    /** A level is named by its page's row and, in so many bits, its pair of words there. */
    static final int PAIR_BITS = 4;

    static final int PAIR_ONES = (1 << PAIR_BITS) - 1;

    private static final int FIRST_PAIR = 2;
    private static final int WORDS_BEFORE_LEVELS = FIRST_PAIR * Level.WORDS;
    private static final int PRICES = (1 << PAIR_BITS) - FIRST_PAIR;
    private static final long RANK_ONES = (1L << Ladder.RANK_BITS) - 1;

    private static final Layout LAYOUT = Layout.chained("levels", WIDTH);
    static final Column OCCUPIED = LAYOUT.derived("occupied", PRICES);
    private static final Column PREVIOUS = LAYOUT.derived("previous", 25);
    private static final Column NEXT = LAYOUT.derived("next", 25);

    final Ladder ladder;

    Levels(Store store) {
        super(store, LAYOUT);
        ladder = store.add(new Ladder(store));
    }

    static long pageKey(long rung) {
        return (rung & ~RANK_ONES) | ((rung & RANK_ONES) / PRICES);
    }

    static int level(int page, long rung) {
        return (page << PAIR_BITS) + FIRST_PAIR + (int) ((rung & RANK_ONES) % PRICES);
    }

    static int page(int level) {
        return level >>> PAIR_BITS;
    }

    /** Unchecked. */
    long rung(int level) {
        long key = peekKey(page(level), WIDTH);
        return (key & ~RANK_ONES) + (key & RANK_ONES) * PRICES + place(level);
    }

    /** Returns the rung's level, which may be occupied already. */
    int occupy(long rung) {
        int page = find(pageKey(rung));
        int level = level(page == NONE ? addPage(pageKey(rung)) : page, rung);
        set(page(level), OCCUPIED, get(page(level), OCCUPIED) | (1L << place(level)));
        return level;
    }

    /** The level with the next worse price on the same side of the same book, or {@link #NONE}. */
    int behind(int level) {
        checkUnlessTrusting(getInt(checkUnlessTrusting(page(level)), NEXT));
        return peekBehind(level);
    }

    /** Unchecked. It takes any number at all. */
    int peekBehind(int level) {
        long later = peek(page(level), OCCUPIED) & (-2L << place(level));
        return later != 0 ? best(page(level), later) : best((int) peek(page(level), NEXT));
    }

    int peekPrevious(int page) {
        return (int) peek(page, PREVIOUS);
    }

    /** The rung itself need not be occupied. */
    int behindRung(long rung) {
        int page = find(pageKey(rung));
        if (page != NONE) {
            return behind(level(page, rung));
        }
        invariant(!ladder.isOccupied(pageKey(rung)), "an occupied price has a page");
        long key = ladder.after(pageKey(rung));
        return key == 0 ? NONE : best(existing(key));
    }

    private int best(int page) {
        long occupied = peek(page, OCCUPIED);
        return occupied == 0 ? NONE : best(page, occupied);
    }

    private static int best(int page, long places) {
        return (page << PAIR_BITS) + FIRST_PAIR + Long.numberOfTrailingZeros(places);
    }

    static int place(int level) {
        return (level & PAIR_ONES) - FIRST_PAIR;
    }

    private int addPage(long key) {
        long nextKey = ladder.after(key);
        int next = nextKey == 0 ? enter(key | RANK_ONES) : existing(nextKey);
        int page = enter(key);
        link(getInt(next, PREVIOUS), page);
        link(page, next);
        return page;
    }

    void removePage(int page) {
        link(getInt(checkUnlessTrusting(page), PREVIOUS), getInt(page, NEXT));
        ladder.vacate(key(page));
        remove(page, WORDS_BEFORE_LEVELS);
    }

    private int enter(long key) {
        ladder.occupy(key);
        return insert(key);
    }

    private int existing(long key) {
        int page = find(key);
        invariant(page != NONE, "an occupied price has a page");
        return page;
    }

    private void link(int better, int worse) {
        if (better != NONE) {
            set(better, NEXT, worse);
        }
        set(worse, PREVIOUS, better);
    }
}
