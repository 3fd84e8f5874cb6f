package meridian.core.state;

import static meridian.core.store.Table.NONE;

import meridian.core.store.Numbers;

/**
 * The part of a {@link Prefetch} that finds the resting orders which takers will meet. All the takers on one side of one
 * book count as one <i>sweep</i>, since each begins where the last ended. In each step every sweep crosses one more page of levels,
 * and every queue that has been entered gives one more order.
 */
final class SweepPrefetch {
    private final Orders orders;
    private final Levels levels;

    /** By side of a book: its sweep, unless that is another side's. */
    private final short[] sweepOfSide = new short[2 * (Instruments.MAX_ID + 1)];

    // For each sweep: its side, the level that it has reached, the rung after which it stops, and what it wants from
    // that level on.
    private final Numbers sides;
    private final int[] reached;
    private final long[] lastRungs;
    private final long[] wanted;
    /** One that has stopped goes on from its last level if another taker turns up. */
    private final boolean[] isGoing;

    private final Numbers sweeps;

    // For each queue: its next order, and what is still wanted there.
    private final Numbers queues;
    private final long[] wantedOfQueue;

    SweepPrefetch(State state, int takers, int makers) {
        orders = state.orders;
        levels = state.levels;
        sweeps = new Numbers(takers);
        sides = new Numbers(takers);
        reached = new int[takers];
        isGoing = new boolean[takers];
        lastRungs = new long[takers];
        wanted = new long[takers];
        queues = new Numbers(makers);

        wantedOfQueue = new long[makers + 1];
    }

    /** @param limit 0 for none */
    void expect(BookSide resting, long limit, long quantity) {

        int side = 2 * resting.instrument.id() + resting.sells();
        int sweep = sweepOfSide[side];
        if (sweep >= sides.size || sides.values[sweep] != side) {
            sweep = sides.size;
            sweepOfSide[side] = (short) sweep;
            sides.add(side);
            reached[sweep] = resting.bestLevel();
            lastRungs[sweep] = 0;
            wanted[sweep] = 0;
            isGoing[sweep] = false;
            levels.wantPageOf(reached[sweep]);
        }
        sweeps.addIf(isGoing[sweep] ? 0 : 1, sweep);
        isGoing[sweep] = true;
        lastRungs[sweep] = Math.max(lastRungs[sweep], limit == 0 ? Long.MAX_VALUE : resting.rungBesideBest(limit));
        wanted[sweep] += quantity;
    }

    void clear() {
        sides.clear();
    }

    boolean isGoing() {
        return sweeps.size + queues.size > 0;
    }

    /** Goes on from what has just been fetched. It adds the orders to the list, until that has this many. */
    void step(Numbers makers, int most) {
        meetOrders(makers);
        int count = sweeps.size;
        sweeps.clear();
        for (int index = 0; index < count; index++) {
            int sweep = sweeps.values[index];
            isGoing[sweep] = crossPage(sweep, most - makers.size);
            if (isGoing[sweep]) {
                sweeps.add(sweep);
                levels.wantPageOf(reached[sweep]);
            }
        }
        queues.size = Math.max(0, Math.min(queues.size, most - makers.size));
        for (int queue = 0; queue < queues.size; queue++) {
            orders.want(queues.values[queue]);
        }
    }

    /** Enters the queues that are wanted in the page which the sweep has reached, and returns whether it goes on to the next page. */
    private boolean crossPage(int sweep, int room) {
        int level = reached[sweep];
        int page = Levels.page(level);
        long lastLevel = lastRungs[sweep] - levels.rung(level) + level;
        long left = wanted[sweep];
        while (level != NONE && Levels.page(level) == page && level <= lastLevel && queues.size < room) {
            if (Levels.hasPrice(level) != 0) {
                wantedOfQueue[queues.size] = left;
                queues.addIf(noneNegative(left - 1), Level.peekFirst(levels, level));
                if (left < Level.peekQuantity(levels, level)) {
                    break;
                }
                left -= Level.peekQuantity(levels, level);
            }
            level = levels.peekOnward(level);
        }
        reached[sweep] = level;
        wanted[sweep] = left;
        return level != NONE && Levels.page(level) != page;
    }

    private void meetOrders(Numbers makers) {

        int count = queues.size;
        queues.clear();
        for (int queue = 0; queue < count; queue++) {
            int row = queues.values[queue];
            makers.add(row);
            long left = wantedOfQueue[queue] - orders.peek(row, Order.OPEN);
            int next = (int) orders.peek(row, Order.QUEUE.next());
            orders.wantSecondLineIf((1 - noneNegative(left)) | (int) orders.peek(row, Order.USES_SECOND_LINE), row);
            wantedOfQueue[queues.size] = left;
            queues.addIf(noneNegative((left - 1) | (next - 1)), next);
        }
    }

    /** Is 1 or 0, for numbers that have been joined by a bitwise or. */
    private static int noneNegative(long numbers) {
        return (int) (~numbers >>> (Long.SIZE - 1));
    }
}
