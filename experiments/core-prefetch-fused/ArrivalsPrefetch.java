package meridian.core.state;

import meridian.core.store.Chains;
import meridian.core.store.Numbers;

/** The part of a {@link Prefetch} that fetches what it takes to judge incoming orders, and to rest or fill them. */
final class ArrivalsPrefetch {
    private final State state;
    private final Chains byRung;

    // Rows, for each arrival.
    private final int[] balances;
    private final int[] positions;
    /** Of the level that it will join or take from, and then of the last order there. */
    private final int[] queues;

    private int count;
    private final Numbers takers;
    private final Numbers filledBalances;
    /** Keeps the compiler from dropping loads that only fill the cache. */
    private long touched;

    ArrivalsPrefetch(State state, int capacity, int fills) {
        this.state = state;
        byRung = state.levels.chains();
        balances = new int[capacity];
        positions = new int[capacity];
        queues = new int[capacity];
        takers = new Numbers(capacity);
        filledBalances = new Numbers(2 * fills);
    }

    /** The side and the kind of book are coin tosses, so they are arithmetic here rather than branches. */
    void expect(int account, int instrumentId, int sells, long price) {
        Instrument instrument = state.instruments.peek(instrumentId);
        if (instrument == null) {
            return;
        }
        int perpetual = instrument.isPerpetual() ? 1 : 0;
        int quote = instrument.quoteAsset();
        int asset = quote + (sells & ~perpetual) * (instrument.baseAsset() - quote);
        balances[count] = state.balances.peekRow(account, asset);
        positions[count] = state.positions.peekRow(perpetual * account, instrumentId);
        touched += state.positions.touchSet(perpetual * account, instrumentId);

        long best = instrument.bestPriceFacing(sells);
        boolean takes = best != 0 && (price == 0 || (price - best) * (1 - 2 * sells) >= 0);
        if (takes) {
            takers.add(count);
            expectFill(account, instrumentId);
        }
        queues[count++] = byRung.first(Chains.hash(Ladder.rung(instrument, takes ? 1 - sells : sells, takes ? best : price)));
    }

    /** Lists the first order that each taker will meet. */
    void run(Numbers makers) {
        for (int index = 0; index < takers.size; index++) {
            makers.add((int) state.levels.peek(queues[takers.values[index]], Level.FIRST));
        }
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += state.balances.peek(balances[index], Balance.HOLDS)
                    + state.positions.peek(positions[index], Position.SIZE);
            queues[index] = (int) state.levels.peek(queues[index], Level.LAST);
        }
        for (int index = 0; index < count; index++) {
            sum += state.orders.peek(queues[index], Order.LEVEL);
        }
        touched = sum;
        count = 0;
        takers.clear();
    }

    void expectFill(int account, int instrumentId) {
        Instrument instrument = state.instruments.peek(instrumentId);
        if (instrument != null) {
            filledBalances.add(state.balances.peekRow(account, instrument.quoteAsset()));
            filledBalances.addIf(
                    instrument.isPerpetual() ? 0 : 1, state.balances.peekRow(account, instrument.baseAsset()));
        }
    }

    void fetchFills() {
        state.balances.touch(filledBalances);
        filledBalances.clear();
    }
}
