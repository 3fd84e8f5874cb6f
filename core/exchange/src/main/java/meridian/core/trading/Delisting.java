package meridian.core.trading;

import static meridian.core.store.Table.NONE;

import meridian.core.state.Instrument;
import meridian.core.state.Sides;
import meridian.core.state.State;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.Liquidity;
import meridian.protocol.sbe.Side;

/** Winds a delisted instrument up a step at each tick, so that no one record holds up the other books. */
public final class Delisting {
    private static final int ORDERS_PER_TICK = 1_000;
    private static final int ACCOUNTS_PER_TICK = 1_000;

    private final State state;
    private final Cancels cancels;
    private final Settlement settlement;
    private final Liquidations liquidations;

    Delisting(State state, Cancels cancels, Settlement settlement, Liquidations liquidations) {
        this.liquidations = liquidations;
        this.state = state;
        this.cancels = cancels;
        this.settlement = settlement;
    }

    void onTick() {
        for (int id = 1; id <= state.instruments.highestRow(); id++) {
            Instrument instrument = state.instruments.find(id);
            if (instrument != null && instrument.isWindingUp()) {
                step(instrument);
                return;
            }
        }
    }

    private void step(Instrument instrument) {
        if (firstOrder(instrument) != NONE) {
            cancelSomeOrders(instrument);
        } else if (!instrument.isPerpetual()) {
            instrument.finishWindingUp();
        } else if (state.version.active() < 7 || instrument.settledAccounts() > 0 || liquidations.clear(instrument)) {
            settleSomeAccounts(instrument);
        }
    }

    private void cancelSomeOrders(Instrument instrument) {
        int order = firstOrder(instrument);
        for (int count = 0; count < ORDERS_PER_TICK && order != NONE; count++) {
            cancels.cancel(order, CancelReason.Delisted);
            order = firstOrder(instrument);
        }
    }

    private int firstOrder(Instrument instrument) {
        int bid = state.books.first(instrument.side(Side.Buy));
        return bid != NONE ? bid : state.books.first(instrument.side(Side.Sell));
    }

    private void settleSomeAccounts(Instrument perpetual) {
        int last = perpetual.settledAccounts() + ACCOUNTS_PER_TICK;
        for (int account = perpetual.settledAccounts() + 1; account <= last; account++) {
            long size = state.positions.size(account, perpetual.id());
            if (size != 0) {
                Side side = Sides.closing(size);
                long notional =
                        settlement.begin(perpetual.side(side).opposite(), perpetual.referencePrice(), Math.abs(size));
                state.venue.addUnmatched(Sides.signed(side, notional));
                settlement.impose(perpetual, account, side, Liquidity.Settlement);
            }
        }
        perpetual.setSettledAccounts(last);
        if (last >= state.accounts.highestRow()) {
            perpetual.finishWindingUp();
        }
    }
}
