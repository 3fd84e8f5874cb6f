package meridian.core.trading;

import meridian.core.state.Arithmetic;
import meridian.core.state.Assets;
import meridian.core.state.Execution;
import meridian.core.state.FillAmounts;
import meridian.core.state.Instrument;
import meridian.core.state.Order;
import meridian.core.state.Position;
import meridian.core.state.Sides;
import meridian.core.state.State;
import meridian.core.state.Ticket;
import meridian.core.wire.Output;
import meridian.protocol.sbe.ChangeCause;
import meridian.protocol.sbe.Liquidity;
import meridian.protocol.sbe.Side;

/** Moves the money for one side of an execution, and reports the fill. */
final class Settlement {
    private final State state;
    private final Margin margin;
    private final Risk risk;
    private final Shortfalls shortfalls;
    private final AccountUpdates updates;
    private final Output output;
    private final Ticket imposed;
    private final FillAmounts amounts = new FillAmounts();

    Settlement(State state, Margin margin, Risk risk, Shortfalls shortfalls, AccountUpdates updates, Output output) {
        this.state = state;
        this.margin = margin;
        this.risk = risk;
        this.shortfalls = shortfalls;
        this.updates = updates;
        this.output = output;
        this.imposed = new Ticket(state);
    }

    void settle(Ticket ticket, Execution execution, Liquidity liquidity, int feeBps) {
        long balance = fill(ticket, execution, liquidity, feeBps);
        Instrument instrument = ticket.instrument();
        boolean baseIsMargin = instrument.baseAsset() == Assets.MARGIN_ASSET;
        if (baseIsMargin || balance < 0 && instrument.quoteAsset() == Assets.MARGIN_ASSET) {
            shortfalls.afterFill(ticket);
        }
    }

    /** For the account being liquidated, whose shortfall is dealt with at the end. */
    void settleLiquidated(Ticket ticket, Execution execution, Liquidity liquidity) {
        fill(ticket, execution, liquidity, 0);
    }

    /** Settles an execution that the account did not ask for, reported as a whole order of the venue's making. */
    void impose(Instrument perpetual, int account, Side side, Execution execution, Liquidity liquidity) {
        imposed.impose(account, perpetual, side, execution.price(), execution.quantity());
        settle(imposed, execution, liquidity, 0);
        imposed.finish();
        ChangeCause cause = liquidity == Liquidity.Settlement ? ChangeCause.Settlement : ChangeCause.Deleveraging;
        updates.positionChanged(imposed.account, perpetual.id(), cause, Sides.signed(side, execution.quantity()));
    }

    /** Returns the new balance in the quote asset. */
    private long fill(Ticket ticket, Execution execution, Liquidity liquidity, int feeBps) {
        Instrument instrument = ticket.instrument();
        Order order = ticket.order;
        amounts.fee = Arithmetic.bps(execution.notional(), feeBps);
        amounts.funding = instrument.isPerpetual() ? ticket.position.fundingOwed(instrument) : 0;
        amounts.proceeds = instrument.isPerpetual() ? movePosition(ticket, execution) : deliver(ticket, execution);
        amounts.balance = ticket.credit(instrument.quoteAsset(), amounts.net());
        state.assets.addFees(instrument.quoteAsset(), amounts.fee);
        risk.setOpen(ticket, order.open() - execution.quantity());
        order.addFill(execution.quantity(), execution.notional());

        output.responses().filled(ticket.session, order, execution, liquidity, amounts);
        if (ticket.account.clearingSession() != 0) {
            output.clearing().filled(ticket.account.clearingSession(), order, execution, liquidity, amounts);
        }
        return amounts.balance;
    }

    /** Returns the change in the quote asset. */
    private long deliver(Ticket ticket, Execution execution) {
        Instrument spot = ticket.instrument();
        Side side = ticket.order.side();
        ticket.credit(spot.baseAsset(), Sides.signed(side, spot.baseAtoms(execution.quantity())));
        return -Sides.signed(side, execution.notional());
    }

    /** Returns the profit realised. */
    private long movePosition(Ticket ticket, Execution execution) {
        Instrument perpetual = ticket.instrument();
        Position position = ticket.position;
        Side side = ticket.order.side();
        long size = position.size();
        long quantity = execution.quantity();
        long closed = Math.min(position.opposite(side), quantity);
        long released = part(position.cost(), closed, Math.abs(size));
        long opened = part(execution.notional(), quantity - closed, quantity);
        if (amounts.funding != 0) {
            state.venue.addUnmatched(amounts.funding);
        }

        long newSize = size + Sides.signed(side, quantity);
        perpetual.addOpenInterest(Math.max(0, newSize) - Math.max(0, size));
        margin.move(ticket, newSize, position.cost() - released + Sides.signed(side, opened));
        return -Sides.signed(side, execution.notional() - opened) - released;
    }

    /** A division costs less than a branch that is a coin toss. */
    private static long part(long amount, long quantity, long whole) {
        return Arithmetic.truncate(amount, quantity, Math.max(1, whole));
    }
}
