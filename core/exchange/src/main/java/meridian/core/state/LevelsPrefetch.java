package meridian.core.state;

import meridian.core.store.Chains;

/** The part of a {@link Prefetch} that fetches what orders need in order to rest: the end of a queue, or the place for a new page. */
final class LevelsPrefetch {
    private final Levels levels;
    private final Ladder ladder;
    private final Orders orders;

    // For each order, and from the third step on for each whose page has not been found.
    private final long[] rungs;
    private final int[] found;

    private int count;
    private int steps;

    LevelsPrefetch(State state, int capacity) {
        this.levels = state.levels;
        this.ladder = levels.ladder;
        this.orders = state.orders;
        rungs = new long[capacity];
        found = new int[capacity];
    }

    /** All must come before the first step. */
    void expect(BookSide side, long price) {
        long rung = side.rung(price);
        levels.wantIf((int) (side.signed(side.bestPrice() - price) >>> (Long.SIZE - 1)), Levels.page(side.bestLevel()));
        rungs[count] = rung;
        found[count++] = levels.chains().wantHead(Chains.hash(Levels.pageKey(rung)));
    }

    /** Goes on from what has just been fetched. */
    void step() {
        switch (count == 0 ? 0 : ++steps) {
            case 1 -> findPages();
            case 2 -> {
                findLastOrders();
                findNextInChains();
            }
            case 3 -> {
                findLastOrders();
                findMasks();
            }
            case 4 -> findHeadsOfNearPages();
            case 5 -> findNearPages();
            case 6 -> findTheirNeighbours();
            default -> {}
        }
    }

    void clear() {
        count = steps = 0;
    }

    private void findPages() {
        for (int index = 0; index < count; index++) {
            found[index] = Levels.level(levels.chains().peekFirst(found[index]), rungs[index]);
            levels.wantLevel(found[index]);
        }
    }

    private void findLastOrders() {
        int missed = 0;
        for (int index = 0; index < count; index++) {
            int level = found[index];
            long difference = levels.peekKey(Levels.page(level), Levels.WIDTH) ^ Levels.pageKey(rungs[index]);
            int misses = (int) (-difference >>> (Long.SIZE - 1) | difference >>> (Long.SIZE - 1));
            orders.wantIf(1 - misses, Level.peekLast(levels, level));
            rungs[missed] = rungs[index];
            found[missed] = level;
            missed += misses;
        }
        count = missed;
    }

    private void findNextInChains() {
        for (int index = 0; index < count; index++) {
            found[index] = Levels.level(levels.chains().peekNext(Levels.page(found[index])), rungs[index]);
            levels.wantLevel(found[index]);
            ladder.chains().wantHead(Ladder.hashOfMask(Levels.pageKey(rungs[index])));
        }
    }

    private void findMasks() {
        levels.wantFree(count, Levels.WIDTH);
        for (int index = 0; index < count; index++) {
            ladder.want(ladder.chains().first(Ladder.hashOfMask(Levels.pageKey(rungs[index]))));
        }
    }

    private void findHeadsOfNearPages() {
        for (int index = 0; index < count; index++) {
            found[index] = levels.chains().wantHead(Chains.hash(ladder.peekNear(Levels.pageKey(rungs[index]))));
        }
    }

    private void findNearPages() {
        for (int index = 0; index < count; index++) {
            found[index] = levels.chains().peekFirst(found[index]);
            levels.want(found[index]);
        }
    }

    private void findTheirNeighbours() {
        for (int index = 0; index < count; index++) {
            boolean isAfter = levels.peekKey(found[index], Levels.WIDTH) > Levels.pageKey(rungs[index]);
            levels.want(isAfter ? levels.peekPrevious(found[index]) : levels.peekNext(found[index]));
        }
    }
}
