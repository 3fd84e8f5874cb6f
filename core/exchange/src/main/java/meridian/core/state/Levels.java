package meridian.core.state;

import static meridian.core.store.Invariant.invariant;

import meridian.core.store.Chains;
import meridian.core.store.Column;
import meridian.core.store.KeyedTable;
import meridian.core.store.Layout;
import meridian.core.store.Numbers;
import meridian.core.store.Store;
import meridian.core.store.WantedLines;

/**
 * The {@link Level}s, in pages of 14 neighbouring prices. A <i>rung</i> names a book, a side and a price, with better prices lower.
 *
 * <p>A page exists while one of its prices is occupied, and a little longer: it is often wanted again soon, and many are cheaper to
 * remove together. The pages of one side of a book are linked in order, and end with one
 * that is always empty. So the {@link Ladder} is needed only to find a new page's place. A larger page would be made less often,
 * but a trader who scatters orders could then take more memory for each.
 */
final class Levels extends KeyedTable {
    static final int WIDTH = 32;

    /** A level is named by its page's row and, in so many bits, its pair of words there. */
    static final int PAIR_BITS = 4;

    static final int PAGE_BITS = 25;
    static final int PAIR_ONES = (1 << PAIR_BITS) - 1;

    private static final int WORDS_PER_LINE = 8;
    private static final int FIRST_PAIR = 2;
    private static final int WORDS_BEFORE_LEVELS = FIRST_PAIR * Level.WORDS;
    private static final int PRICES = (1 << PAIR_BITS) - FIRST_PAIR;
    private static final long RANK_ONES = (1L << Ladder.RANK_BITS) - 1;

    private static final Layout LAYOUT = Layout.chained("levels", WIDTH);
    static final Column OCCUPIED = LAYOUT.derived("occupied", PRICES);
    private static final Column PREVIOUS = LAYOUT.derived("previous", PAGE_BITS);
    private static final Column NEXT = LAYOUT.derived("next", PAGE_BITS);

    /** It bounds both the memory of empty pages and the time taken to pass over them. */
    private static final int MOST_EMPTIED = 256;

    private static final int FEW_PAGES = 3;

    final Ladder ladder;
    private final Numbers emptied = new Numbers(MOST_EMPTIED);
    private final int[] heads = new int[2 * MOST_EMPTIED];
    private final WantedLines wanted;

    Levels(Store store) {
        super(store, LAYOUT);
        wanted = store.wanted;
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
        return occupy(rung, NONE);
    }

    /** @param best the best level of its side, or {@code NONE} */
    int occupy(long rung, int best) {
        int page = find(pageKey(rung));
        int level = level(page == NONE ? addPage(pageKey(rung), page(best)) : page, rung);
        link(page(level), OCCUPIED, getInt(page(level), OCCUPIED) | (1 << place(level)));
        return level;
    }

    /** The level with the next worse price on the same side of the same book, or {@link #NONE}. */
    int behind(int level) {
        int next = level;
        do {
            checkUnlessTrusting(page(next));
            next = peekOnward(next);
        } while (next != NONE && hasPrice(next) == 0);
        return next;
    }

    /** The same, for a level whose page has just been checked. */
    int behindChecked(int level) {
        int next = peekOnward(level);
        return next == NONE || hasPrice(next) != 0 ? next : behind(next);
    }

    /**
     * Unchecked, and takes any number at all. It gives the page's next occupied level, or else the place before the first price of the
     * next page, from which it can go on.
     */
    int peekOnward(int level) {
        long later = peek(page(level), OCCUPIED) << FIRST_PAIR & -2L << (level & PAIR_ONES);
        int within = (level & ~PAIR_ONES) + Long.numberOfTrailingZeros(later);
        int beyond = peekNext(page(level)) << PAIR_BITS;
        return beyond + (within - beyond & (int) Arithmetic.maskUnlessZero(later));
    }

    /** Is 0 for the place before a page's first price, and otherwise 1. */
    static int hasPrice(int level) {
        return -(level & PAIR_ONES) >>> Integer.SIZE - 1;
    }

    /** A level's own line, and the first of its page. */
    void wantLevel(int level) {
        wantWord(page(level) * WIDTH);
        wantWord(level * Level.WORDS);
    }

    void wantPageOf(int level) {
        for (int word = 0; word < WIDTH; word += WORDS_PER_LINE) {
            wantWord(page(level) * WIDTH + word);
        }
    }

    int peekNext(int page) {
        return (int) peek(page, NEXT);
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
        return key == 0 ? NONE : behind(existing(key) << PAIR_BITS);
    }

    static int place(int level) {
        return (level & PAIR_ONES) - FIRST_PAIR;
    }

    /** In a moving market most new pages come just before the best one, and need no search. */
    private int pageAfter(long key, int bestPage) {
        int next = bestPage;
        for (int step = 0; step < FEW_PAGES && next != NONE && key(checkUnlessTrusting(next)) > key; step++) {
            int previous = peekPrevious(next);
            if ((key(next) ^ key) <= RANK_ONES && (previous == NONE || key(checkUnlessTrusting(previous)) < key)) {
                return next;
            }
            next = previous;
        }
        long nearKey = ladder.near(key);
        int near = nearKey == 0 ? enter(key | RANK_ONES) : existing(nearKey);
        return key(near) > key ? near : getInt(near, NEXT);
    }

    private int addPage(long key, int bestPage) {
        int next = pageAfter(key, bestPage);
        int page = enter(key);
        link(getInt(next, PREVIOUS), page);
        link(page, next);
        return page;
    }

    void onEmptied(int page) {
        emptied.add(page);
        if (emptied.size == MOST_EMPTIED) {
            fetchAroundEmptied();
            for (int index = 0; index < emptied.size; index++) {
                removeIfEmpty(emptied.values[index]);
            }
            emptied.clear();
        }
    }

    private void fetchAroundEmptied() {
        touch(emptied);
        for (int index = 0; index < emptied.size; index++) {
            int page = emptied.values[index];
            want(peekPrevious(page));
            want(peekNext(page));
            heads[2 * index] = chains().wantHead(Chains.hash(peekKey(page, WIDTH)));
            heads[2 * index + 1] = ladder.chains().wantHead(Ladder.hashOfMask(peekKey(page, WIDTH)));
        }
        wanted.fetch();
        for (int index = 0; index < emptied.size; index++) {
            want(chains().peekFirst(heads[2 * index]));
            ladder.want(ladder.chains().peekFirst(heads[2 * index + 1]));
        }
        wanted.fetch();
    }

    /** One that was emptied twice has gone by its second turn. */
    private void removeIfEmpty(int page) {
        if (key(checkUnlessTrusting(page)) != 0 && !is(page, OCCUPIED)) {
            link(getInt(page, PREVIOUS), getInt(page, NEXT));
            ladder.vacate(key(page));
            remove(page, WORDS_BEFORE_LEVELS);
        }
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
