package meridian.core.state;

import meridian.core.store.Numbers;
import meridian.protocol.sbe.InstrumentKind;

/** The part of a {@link Prefetch} that fetches what it takes for resting orders to leave their books. */
final class DeparturesPrefetch {
    private final State state;
    /** Keeps the compiler from dropping loads that only fill the cache. */
    private long touched;

    DeparturesPrefetch(State state) {
        this.state = state;
    }

    void run(Numbers rows) {
        long sum = 0;
        for (int index = 0; index < rows.size; index++) {
            // One column from each of the row's cache lines.
            sum += state.orders.peek(rows.values[index], Order.LEVEL)
                    + state.orders.peek(rows.values[index], Order.JOINED);
        }
        for (int index = 0; index < rows.size; index++) {
            sum += touchQueue(rows.values[index]);
        }
        for (int index = 0; index < rows.size; index++) {
            sum += touchHolding(rows.values[index]);
        }
        touched = sum;
    }

    private long touchQueue(int row) {
        Orders orders = state.orders;
        return orders.peek((int) orders.peek(row, Order.QUEUE.previous()), Order.LEVEL)
                + orders.peek((int) orders.peek(row, Order.QUEUE.next()), Order.LEVEL)
                + state.levels.peek((int) orders.peek(row, Order.LEVEL), Level.QUANTITY)
                + state.instruments.touchWhole((int) orders.peek(row, Order.INSTRUMENT));
    }

    /** The kind of book is a coin toss, so what it does not need is multiplied down to row 0 rather than skipped. */
    private long touchHolding(int row) {
        Orders orders = state.orders;
        int instrument = (int) orders.peek(row, Order.INSTRUMENT);
        int holding = (int) orders.peek(row, Order.HOLDING);
        int perpetual = state.instruments.peek(instrument, Instruments.KIND) == InstrumentKind.Perpetual.value() ? 1 : 0;
        int account = perpetual * (int) orders.peek(row, Order.ACCOUNT);
        return state.balances.peek((1 - perpetual) * holding, Balance.HOLDS)
                + state.positions.peek(perpetual * holding, Position.SIZE)
                + state.positions.peekRow(account, instrument)
                + state.positions.touchSet(account, instrument);
    }
}
