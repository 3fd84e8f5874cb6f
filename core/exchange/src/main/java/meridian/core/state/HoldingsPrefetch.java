package meridian.core.state;

import meridian.core.store.Buckets;
import meridian.core.store.Numbers;

/** The part of a {@link Prefetch} that fetches balances and positions. The side and the kind of book take no branch. */
final class HoldingsPrefetch {
    private final State state;

    // For each holding that is found through an index: its key, and its account, which later gives way to its bucket.
    private final long[] keys;
    private final Numbers places;

    private final Numbers margined;

    HoldingsPrefetch(State state, int capacity) {
        this.state = state;
        keys = new long[2 * capacity + 1];
        places = new Numbers(2 * capacity);
        margined = new Numbers(capacity);
    }

    /** @param trades 1 or 0 */
    void expect(int account, BookSide side, int trades) {
        int perpetual = side.instrument.perpetualBit();
        keys[places.size] = side.holdingKey;
        places.add(account);
        keys[places.size] = side.opposite().holdingKey;
        places.addIf(trades & ~perpetual, account);
        margined.addIf(perpetual, account);
    }

    void findBuckets() {
        int[] values = places.values;
        for (int place = 0; place < places.size; place++) {
            values[place] = Buckets.home(Account.peekHoldingsBlock(state.accounts, values[place]), keys[place]);
            state.holdings.buckets.wantWord(values[place]);
        }
        for (int place = 0; place < margined.size; place++) {
            state.balances.marginRows.wantWord(margined.values[place] >>> 1);
        }
    }

    void findRows() {
        for (int place = 0; place < margined.size; place++) {
            state.balances.want(state.balances.marginRows.getInt(margined.values[place]));
        }
        int absent = 0;
        for (int place = 0; place < places.size; place++) {
            int row = state.holdings.buckets.peek(places.values[place], keys[place]);
            int isPosition = Buckets.kind(keys[place]);
            state.positions.wantIf(isPosition, row);
            state.balances.wantIf(1 - isPosition, row);
            absent += isPosition & ((row - 1) >> (Integer.SIZE - 1));
        }
        state.positions.wantFree(absent, 1);
        places.clear();
        margined.clear();
    }
}
