package meridian.core.state;

import meridian.core.store.Chains;
import meridian.core.store.Numbers;

/** The part of a {@link Prefetch} that fetches what orders need in order to rest: the end of a queue, or the place for a new page. */
final class LevelsPrefetch {
    private final Levels levels;
    private final Ladder ladder;
    private final Orders orders;
    private final long[] rungs;
    private final long[] newPages;
    private final Numbers pages;
    private final Numbers joined;
    private final Numbers rows;
    private int count;

    LevelsPrefetch(State state, int capacity) {
        levels = state.levels;
        ladder = levels.ladder;
        orders = state.orders;
        rungs = new long[capacity];
        newPages = new long[capacity + 1];
        pages = new Numbers(capacity);
        joined = new Numbers(capacity);
        rows = new Numbers(capacity);
    }

    void expect(long rung) {
        rungs[count++] = rung;
    }

    int size() {
        return count;
    }

    void run() {
        for (int index = 0; index < count; index++) {
            pages.add(Chains.hash(Levels.pageKey(rungs[index])));
        }
        levels.chains().findHeads(pages);
        for (int index = 0; index < count; index++) {
            joined.add(Levels.level(pages.values[index], rungs[index]));
        }
        levels.touch(pages, 0);
        levels.touchWords(joined, Level.WORDS, 0);
        int missed = 0;
        for (int index = 0; index < count; index++) {
            newPages[missed] = Levels.pageKey(rungs[index]);
            long difference = levels.peekKey(pages.values[index], Levels.WIDTH) ^ newPages[missed];
            int misses = (int) (-difference >>> (Long.SIZE - 1));
            rows.addIf(1 - misses, Level.peekLast(levels, joined.values[index]));
            missed += misses;
        }
        orders.touch(rows, 0);
        touchAroundNewPages(missed);
        count = 0;
        pages.clear();
        joined.clear();
        rows.clear();
    }

    private void touchAroundNewPages(int missed) {
        rows.size = missed;
        for (int index = 0; index < missed; index++) {
            rows.values[index] = Ladder.hashOfMask(newPages[index]);
        }
        ladder.chains().findHeads(rows);
        ladder.touch(rows, 0);
        for (int index = 0; index < missed; index++) {
            rows.values[index] = Chains.hash(ladder.peekAfter(newPages[index]));
        }
        levels.chains().findHeads(rows);
        for (int index = 0; index < missed; index++) {
            rows.values[index] = levels.peekPrevious(rows.values[index]);
        }
        levels.touch(rows, 0);
    }
}
