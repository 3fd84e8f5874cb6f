package meridian.core.state;

import static meridian.core.store.Table.NONE;

import meridian.core.store.Chains;
import meridian.core.store.Numbers;

/**
 * The part of a {@link Prefetch} that finds the resting orders which takers will meet. All the takers on one side of one
 * book count as one <i>sweep</i>, since each begins where the last ended. The sweeps advance together, an order at a time.
 */
final class SweepPrefetch {
    private final Orders orders;
    private final Levels levels;

    // For each sweep: its next order, or NONE if that is the first of its level; that level; its limit; what it still
    // wants.
    private final Numbers rows;
    private final long[] rungs;
    private final long[] lastRungs;
    private final long[] wanted;
    private final Numbers levelHashes;

    SweepPrefetch(State state, int takers) {
        orders = state.orders;
        levels = state.levels;
        rows = new Numbers(takers);
        rungs = new long[takers];
        lastRungs = new long[takers];
        wanted = new long[takers];
        levelHashes = new Numbers(takers);
    }

    void expect(long bestRung, long lastRung, long quantity) {
        int sweep = 0;
        while (sweep < rows.size && rungs[sweep] != bestRung) {
            sweep++;
        }
        if (sweep == rows.size) {
            rows.add(NONE);
            rungs[sweep] = bestRung;
            lastRungs[sweep] = 0;
            wanted[sweep] = 0;
        }
        lastRungs[sweep] = Math.max(lastRungs[sweep], lastRung);
        wanted[sweep] += quantity;
    }

    /** Adds the orders to the list, until it has this many. */
    void run(Numbers makers, int most) {
        while (rows.size > 0 && makers.size + rows.size <= most) {
            enterLevels();
            orders.touch(rows, 0);
            orders.touch(rows, 1);
            int sweeps = rows.size;
            rows.clear();
            for (int sweep = 0; sweep < sweeps; sweep++) {
                makers.add(rows.values[sweep]);
                advance(sweep);
            }
        }
        rows.clear();
    }

    private void enterLevels() {
        levelHashes.clear();
        for (int sweep = 0; sweep < rows.size; sweep++) {
            levelHashes.addIf(rows.values[sweep] == NONE ? 1 : 0, Chains.hash(rungs[sweep]));
        }
        levels.chains().touchRows(levelHashes);
        for (int sweep = 0; sweep < rows.size; sweep++) {
            if (rows.values[sweep] == NONE) {
                rows.values[sweep] = (int) levels.peek(levels.peekRow(rungs[sweep]), Level.FIRST);
            }
        }
    }

    /** A sweep that goes on moves to the end of those that do. */
    private void advance(int sweep) {
        int row = rows.values[sweep];
        long left = wanted[sweep] - orders.peek(row, Order.SHOWN);
        if (row == NONE || left <= 0) {
            return;
        }
        int next = (int) orders.peek(row, Order.QUEUE.next());
        long rung = next == NONE ? levels.ladder.peekAfter(rungs[sweep]) : rungs[sweep];
        if (rung != 0 && rung <= lastRungs[sweep]) {
            rungs[rows.size] = rung;
            lastRungs[rows.size] = lastRungs[sweep];
            wanted[rows.size] = left;
            rows.add(next);
        }
    }
}
