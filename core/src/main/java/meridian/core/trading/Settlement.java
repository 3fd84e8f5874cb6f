package meridian.core.trading;

import meridian.core.state.Accounts;
import meridian.core.state.Assets;
import meridian.core.state.Balances;
import meridian.core.state.Execution;
import meridian.core.state.Instrument;
import meridian.core.state.Orders;
import meridian.core.state.Positions;
import meridian.core.state.Sides;
import meridian.core.state.State;
import meridian.core.state.Venue;
import meridian.core.wire.Output;
import meridian.protocol.sbe.Liquidity;
import meridian.protocol.sbe.Side;

/** Moves the money for one side of an execution, and reports the fill. */
final class Settlement {
    private final Assets assets;
    private final Accounts accounts;
    private final Balances balances;
    private final Positions positions;
    private final Orders orders;
    private final Venue venue;
    private final Margin margin;
    private final Risk risk;
    private final Output output;

    Settlement(State state, Margin margin, Risk risk, Output output) {
        this.assets = state.assets;
        this.accounts = state.accounts;
        this.balances = state.balances;
        this.positions = state.positions;
        this.orders = state.orders;
        this.venue = state.venue;
        this.margin = margin;
        this.risk = risk;
        this.output = output;
    }

    void settle(Instrument instrument, int order, Execution execution, Liquidity liquidity) {
        int account = accounts.check(orders.account(order));
        long quantity = Sides.signed(orders.side(order), execution.quantity());
        long fee = Instrument.fee(
                instrument.notional(execution.price(), execution.quantity()), feeBps(instrument, liquidity));
        long proceeds = instrument.isPerpetual()
                ? movePosition(account, instrument, execution.price(), quantity)
                : deliver(account, instrument, execution.price(), quantity);
        balances.credit(account, instrument.quoteAsset(), Math.subtractExact(proceeds, fee));
        assets.addFees(instrument.quoteAsset(), fee);
        risk.setOpen(instrument, order, orders.open(order) - execution.quantity());
        orders.addFill(order, execution.price(), execution.quantity());

        int session = orders.session(order);
        output.responses()
                .filled(session == 0 ? accounts.firstSession(account) : session, order, execution, liquidity, fee);
        if (accounts.clearingSession(account) != 0) {
            output.clearing().filled(accounts.clearingSession(account), order, execution, liquidity, fee);
        }
    }

    /** Settles an execution that the account did not ask for, reported as a whole order of the venue's making. */
    void impose(Instrument perpetual, int account, Side side, Execution execution, Liquidity liquidity) {
        int order = orders.create(venue.sequence(), account, perpetual, side, execution.price());
        risk.setOpen(perpetual, order, execution.quantity());
        settle(perpetual, order, execution, liquidity);
        orders.remove(order);
    }

    /** The quantity is negative for a sale. Returns the change in the quote asset. */
    private long deliver(int account, Instrument spot, long price, long quantity) {
        balances.credit(account, spot.baseAsset(), spot.baseAtoms(quantity));
        return -spot.notional(price, quantity);
    }

    /** The quantity is negative for a sale. Returns the profit realised, less the funding owed. */
    private long movePosition(int account, Instrument perpetual, long price, long quantity) {
        int position = positions.findOrAdd(account, perpetual.id());
        long size = positions.size(position);
        long cost = positions.cost(position);
        long funding = positions.fundingOwed(position, perpetual.fundingIndex());
        long closed = Long.signum(size) == -Long.signum(quantity) ? Math.min(Math.abs(size), Math.abs(quantity)) : 0;
        long released = closed == Math.abs(size) ? cost : cost / Math.abs(size) * closed;
        long signedClosed = Long.signum(size) * closed;
        long opened = quantity + signedClosed;
        margin.move(account, perpetual, position, size + quantity, cost - released + perpetual.notional(price, opened));
        return Math.subtractExact(perpetual.notional(price, signedClosed) - released, funding);
    }

    private static int feeBps(Instrument instrument, Liquidity liquidity) {
        if (liquidity == Liquidity.Maker) {
            return instrument.makerFeeBps();
        }
        return liquidity == Liquidity.Taker ? instrument.takerFeeBps() : 0;
    }
}
