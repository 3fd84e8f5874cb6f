package meridian.core.state;

import meridian.core.store.Buckets;
import meridian.core.store.Numbers;

/** The part of a {@link Prefetch} that fetches balances and positions. The side and the kind of book take no branch. */
final class HoldingsPrefetch {
    private final State state;

    // For each holding that is found through its account's index.
    private final Numbers buckets;
    private final long[] keys;

    private final Numbers margined;
    private final Numbers balances;
    private final Numbers positions;

    HoldingsPrefetch(State state, int capacity) {
        this.state = state;
        buckets = new Numbers(2 * capacity);
        keys = new long[2 * capacity + 1];
        margined = new Numbers(capacity);
        balances = new Numbers(2 * capacity);
        positions = new Numbers(2 * capacity);
    }

    /** @param trades 1 or 0 */
    void expect(int account, BookSide side, int trades) {
        int perpetual = side.instrument.perpetualBit();
        keys[buckets.size] = side.holdingKey;
        buckets.add(account);
        keys[buckets.size] = side.opposite().holdingKey;
        buckets.addIf(trades & ~perpetual, account);
        margined.addIf(perpetual, account);
    }

    /** The accounts should be in the cache by now. */
    void fetchBuckets() {
        int[] values = buckets.values;
        for (int place = 0; place < buckets.size; place++) {
            values[place] = Buckets.home(Account.peekHoldingsBlock(state.accounts, values[place]), keys[place]);
        }
        state.holdings.buckets.touchWords(buckets, 1, 0);
        state.balances.findMarginRows(margined);
    }

    void fetchRows() {
        state.balances.touch(margined, 0);
        Buckets index = state.holdings.buckets;
        int[] positionRows = positions.values;
        int[] balanceRows = balances.values;
        int foundPositions = 0;
        int absent = 0;
        for (int place = 0; place < buckets.size; place++) {
            int row = index.peek(buckets.values[place], keys[place]);
            int isPosition = Buckets.kind(keys[place]);
            positionRows[foundPositions] = row;
            balanceRows[place - foundPositions] = row;
            foundPositions += isPosition;
            absent += isPosition & ((row - 1) >> (Integer.SIZE - 1));
        }
        positions.size = foundPositions;
        balances.size = buckets.size - foundPositions;
        state.positions.touch(positions, 0);
        state.balances.touch(balances, 0);
        state.positions.touchFree(absent);
        buckets.clear();
        margined.clear();
    }
}
