package meridian.core.trading;

import meridian.core.state.Account;
import meridian.core.state.Assets;
import meridian.core.state.Balances;
import meridian.core.state.Execution;
import meridian.core.state.Instrument;
import meridian.core.state.Order;
import meridian.core.state.Position;
import meridian.core.state.Sides;
import meridian.core.state.State;
import meridian.core.state.Ticket;
import meridian.core.wire.Output;
import meridian.protocol.sbe.Liquidity;
import meridian.protocol.sbe.Side;

/** Moves the money for one side of an execution, and reports the fill. */
final class Settlement {
    private final Assets assets;
    private final Balances balances;
    private final Margin margin;
    private final Risk risk;
    private final Output output;
    private final Ticket imposed;

    Settlement(State state, Margin margin, Risk risk, Output output) {
        this.assets = state.assets;
        this.balances = state.balances;
        this.margin = margin;
        this.risk = risk;
        this.output = output;
        this.imposed = new Ticket(state);
    }

    void settle(Ticket ticket, Execution execution, Liquidity liquidity) {
        Instrument instrument = ticket.instrument();
        Order order = ticket.order;
        Account account = ticket.account;
        long quantity = Sides.signed(order.side(), execution.quantity());
        long fee = Instrument.fee(
                instrument.notional(execution.price(), execution.quantity()), feeBps(instrument, liquidity));
        long proceeds = instrument.isPerpetual()
                ? movePosition(ticket, execution.price(), quantity)
                : deliver(account.id(), instrument, execution.price(), quantity);
        balances.credit(account.id(), instrument.quoteAsset(), Math.subtractExact(proceeds, fee));
        assets.addFees(instrument.quoteAsset(), fee);
        risk.setOpen(ticket, order.open() - execution.quantity());
        order.addFill(execution.price(), execution.quantity());

        output.responses().filled(ticket.session, order, execution, liquidity, fee);
        if (account.clearingSession() != 0) {
            output.clearing().filled(account.clearingSession(), order, execution, liquidity, fee);
        }
    }

    /** Settles an execution that the account did not ask for, reported as a whole order of the venue's making. */
    void impose(Instrument perpetual, int account, Side side, Execution execution, Liquidity liquidity) {
        imposed.impose(account, perpetual, side, execution.price());
        risk.setOpen(imposed, execution.quantity());
        settle(imposed, execution, liquidity);
        imposed.finish();
    }

    /** The quantity is negative for a sale. Returns the change in the quote asset. */
    private long deliver(int account, Instrument spot, long price, long quantity) {
        balances.credit(account, spot.baseAsset(), spot.baseAtoms(quantity));
        return -spot.notional(price, quantity);
    }

    /** The quantity is negative for a sale. Returns the profit realised, less the funding owed. */
    private long movePosition(Ticket ticket, long price, long quantity) {
        Instrument perpetual = ticket.instrument();
        Position position = ticket.position;
        long size = position.size();
        long cost = position.cost();
        long funding = position.fundingOwed(perpetual.fundingIndex());
        long closed = Long.signum(size) == -Long.signum(quantity) ? Math.min(Math.abs(size), Math.abs(quantity)) : 0;
        long released = closed == Math.abs(size) ? cost : cost / Math.abs(size) * closed;
        long signedClosed = Long.signum(size) * closed;
        long opened = quantity + signedClosed;
        margin.move(ticket, size + quantity, cost - released + perpetual.notional(price, opened));
        return Math.subtractExact(perpetual.notional(price, signedClosed) - released, funding);
    }

    private static int feeBps(Instrument instrument, Liquidity liquidity) {
        if (liquidity == Liquidity.Maker) {
            return instrument.makerFeeBps();
        }
        return liquidity == Liquidity.Taker ? instrument.takerFeeBps() : 0;
    }
}
