package meridian.core.state;

import meridian.core.store.Buckets;
import meridian.core.store.Numbers;

/** The part of a {@link Prefetch} that fetches balances and positions. The side and the kind of book take no branch. */
final class HoldingsPrefetch {
    private final State state;

    // An order needs its position, or on a spot book the base asset, and nearly always the margin asset.
    private final Numbers accounts;
    private final long[] keys;
    private final int[] perpetuals;
    private final long[] blocks;
    private final Numbers margined;

    private final Numbers buckets;
    private final Numbers balances;
    private final Numbers positions;

    HoldingsPrefetch(State state, int capacity) {
        this.state = state;
        accounts = new Numbers(2 * capacity);
        keys = new long[2 * capacity + 1];
        perpetuals = new int[2 * capacity + 1];
        blocks = new long[2 * capacity];
        margined = new Numbers(capacity);
        buckets = new Numbers(2 * capacity);
        balances = new Numbers(2 * capacity);
        positions = new Numbers(2 * capacity);
    }

    /** The last two are 1 or 0. */
    void expect(int account, Instrument instrument, int sells, int trades) {
        int perpetual = instrument.perpetualBit();
        int id = instrument.baseAsset() + perpetual * (instrument.id() - instrument.baseAsset());
        expectIf(perpetual | sells | trades, account, perpetual, id);
        if (instrument.quoteAsset() == Assets.MARGIN_ASSET) {
            margined.addIf(perpetual | (1 - sells) | trades, account);
        } else {
            expectIf((1 - sells) | trades, account, HoldingIndex.BALANCE, instrument.quoteAsset());
        }
    }

    private void expectIf(int wanted, int account, int kind, int id) {
        keys[accounts.size] = HoldingIndex.key(kind, id);
        perpetuals[accounts.size] = kind;
        accounts.addIf(wanted, account);
    }

    void run() {
        Buckets index = state.holdings.buckets;
        for (int place = 0; place < margined.size; place++) {
            margined.values[place] = state.balances.peekMarginRow(margined.values[place]);
        }
        for (int place = 0; place < accounts.size; place++) {
            blocks[place] = Account.peekHoldingsBlock(state.accounts, accounts.values[place]);
            buckets.values[place] = Buckets.home(blocks[place], keys[place]);
        }
        buckets.size = accounts.size;
        index.touchWords(buckets, 1, 0);
        state.balances.touch(margined, 0);
        int absent = 0;
        for (int place = 0; place < accounts.size; place++) {
            int row = index.peek(blocks[place], keys[place]);
            positions.addIf(perpetuals[place], row);
            balances.addIf(1 - perpetuals[place], row);
            absent += perpetuals[place] & ((row - 1) >> (Integer.SIZE - 1));
        }
        state.positions.touch(positions, 0);
        state.balances.touch(balances, 0);
        state.positions.touchFree(absent);
        accounts.clear();
        margined.clear();
        balances.clear();
        positions.clear();
    }
}
