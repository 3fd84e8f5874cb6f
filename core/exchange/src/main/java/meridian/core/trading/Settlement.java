package meridian.core.trading;

import meridian.core.state.Arithmetic;
import meridian.core.state.Assets;
import meridian.core.state.BookSide;
import meridian.core.state.Execution;
import meridian.core.state.FillAmounts;
import meridian.core.state.Instrument;
import meridian.core.state.Order;
import meridian.core.state.Position;
import meridian.core.state.Sides;
import meridian.core.state.State;
import meridian.core.state.Ticket;
import meridian.core.wire.ClearingReports;
import meridian.core.wire.Output;
import meridian.core.wire.Responses;
import meridian.protocol.FeeRates;
import meridian.protocol.ImposedOrders;
import meridian.protocol.sbe.ChangeCause;
import meridian.protocol.sbe.Liquidity;
import meridian.protocol.sbe.Side;

/** Moves the money for an execution, and reports its fills. */
final class Settlement {
    private final State state;
    private final Margin margin;
    private final Shortfalls shortfalls;
    private final AccountUpdates updates;
    private final Responses responses;
    private final ClearingReports clearing;
    private final Execution execution;
    private final Ticket imposed;
    private final FillAmounts amounts = new FillAmounts();
    private final PoolFill poolFill = new PoolFill();

    /** Of the order that the venue is imposing. */
    private PoolFill.Cause imposedFor = PoolFill.Cause.IMPOSED;

    Settlement(State state, Margin margin, Shortfalls shortfalls, AccountUpdates updates, Output output) {
        this.state = state;
        this.margin = margin;
        this.shortfalls = shortfalls;
        this.updates = updates;
        this.responses = output.responses();
        this.clearing = output.clearing();
        this.execution = new Execution(state.venue);
        this.imposed = new Ticket(state);
    }

    /**
     * Begins the execution that the next fills belong to, and returns its notional.
     *
     * @param maker the side in whose favour that is rounded
     */
    long begin(BookSide maker, long price, long quantity) {
        execution.begin(maker, price, quantity);
        responses.executed(maker.instrument, execution);
        return execution.notional();
    }

    /** The same for an auction, which rounds in a way of its own. */
    void begin(Instrument book, long price, long quantity, long notional) {
        execution.begin(price, quantity, notional);
        responses.executed(book, execution);
    }

    /** Settles both sides. Neither pays more than it holds for, and the venue's own orders pay nothing. */
    void settleTrade(Ticket maker, Ticket taker) {
        Instrument instrument = maker.instrument();
        int takerRate = taker.order.isImposed()
                ? 0
                : Math.min(state.feeTiers.takerRate(taker.account, instrument), heldRate(taker));
        int makerRate = Math.min(state.feeTiers.makerRate(maker.account, instrument), heldRate(maker));
        // A rebate comes out of the taker's fee.
        settle(maker, Liquidity.Maker, Math.max(-takerRate, makerRate));
        if (taker.order.isImposed()) {
            settleLiquidated(taker, Liquidity.Liquidation);
        } else {
            settle(taker, Liquidity.Taker, takerRate);
        }
    }

    private static int heldRate(Ticket ticket) {
        return FeeRates.of(ticket.order.heldFeeBps(ticket.instrument()), 0);
    }

    private void settle(Ticket ticket, Liquidity liquidity, int feeRate) {
        settleForFee(ticket, liquidity, Arithmetic.truncate(execution.notional(), feeRate, Arithmetic.MILLION));
    }

    private void settleForFee(Ticket ticket, Liquidity liquidity, long fee) {
        fill(ticket, liquidity, fee);
        Instrument instrument = ticket.instrument();
        boolean baseIsMargin = instrument.baseAsset() == Assets.MARGIN_ASSET;
        boolean mayBeShort = amounts.balance < 0 || ticket.account.choosesMargin();
        if (baseIsMargin || mayBeShort && instrument.quoteAsset() == Assets.MARGIN_ASSET) {
            shortfalls.afterFill(ticket);
        }
    }

    /** For the account being liquidated, whose shortfall is dealt with at the end. */
    void settleLiquidated(Ticket ticket, Liquidity liquidity) {
        imposedFor = PoolFill.Cause.LIQUIDATION;
        fill(ticket, liquidity, 0);
    }

    /** Settles an execution that the account did not ask for, reported as a whole order of the venue's making. */
    void impose(Instrument perpetual, int account, Side side, Liquidity liquidity) {
        imposedFor = PoolFill.Cause.IMPOSED;
        impose(perpetual, account, side, liquidity, 0);
    }

    /** @param isPaidFor whether money has been put into the account's pool for it, or taken out */
    void imposeBust(Instrument book, int account, Side side, long fee, boolean isPaidFor) {
        imposedFor = isPaidFor ? PoolFill.Cause.PAID_BUST : PoolFill.Cause.BUST;
        impose(book, account, side, Liquidity.Bust, fee);
    }

    private void impose(Instrument book, int account, Side side, Liquidity liquidity, long fee) {
        imposed.impose(
                ImposedOrders.ofSingleFill(execution.id()),
                account,
                book,
                side,
                execution.price(),
                execution.quantity());
        settleForFee(imposed, liquidity, fee);
        imposed.finish();
        if (!book.isPerpetual()) {
            return;
        }
        ChangeCause cause = switch (liquidity) {
            case Settlement -> ChangeCause.Settlement;
            case Takeover -> ChangeCause.Takeover;
            case Bust -> ChangeCause.Bust;
            default -> ChangeCause.Deleveraging;
        };
        updates.positionChanged(imposed.account, book.id(), cause, Sides.signed(side, execution.quantity()));
    }

    private void fill(Ticket ticket, Liquidity liquidity, long fee) {
        Order order = ticket.order;
        amounts.fee = fee;
        if (ticket.instrument().isPerpetual()) {
            movePosition(ticket);
        } else {
            deliver(ticket);
        }
        ticket.instrument().addFees(amounts.fee);
        Risk.release(ticket, order.open() - execution.quantity());
        if (ticket.isIsolated() && margin.isolated.keepsOrdersApart()) {
            poolFill.funding = amounts.funding;
            poolFill.gain = amounts.proceeds - amounts.fee;
            margin.isolated.own.of(ticket).afterFill(poolFill);
        }
        order.addFill(execution.quantity(), execution.notional());

        responses.filled(ticket, execution, liquidity, amounts);
        if (ticket.account.clearingSession() != 0) {
            clearing.filled(ticket.account.clearingSession(), order);
        }
    }

    private void deliver(Ticket ticket) {
        BookSide side = ticket.side();
        long base = side.signed(side.instrument.baseAtoms(execution.quantity()));
        amounts.funding = 0;
        amounts.proceeds = -side.signed(execution.notional());
        if (side.sells() == 0) {
            ticket.creditReceived(base);
            amounts.balance = ticket.creditHeld(amounts.net());
        } else {
            ticket.creditHeld(base);
            amounts.balance = ticket.creditReceived(amounts.net());
        }
    }

    private void movePosition(Ticket ticket) {
        Instrument perpetual = ticket.instrument();
        Position position = ticket.position;
        BookSide side = ticket.side();
        long size = position.size();
        long quantity = execution.quantity();
        long closed = Math.min(position.opposite(side), quantity);
        long released = part(position.cost(), closed, Math.abs(size));
        long opened = part(execution.notional(), quantity - closed, quantity);

        if (ticket.isIsolated()) {
            describePoolFill(ticket, closed, opened);
        }
        amounts.funding = position.fundingOwed(perpetual);
        if (amounts.funding != 0) {
            state.venue.addUnmatched(amounts.funding);
        }
        amounts.proceeds = -side.signed(execution.notional() - opened) - released;
        amounts.balance = ticket.creditHeld(amounts.net());

        perpetual.addOpenInterest(Math.max(0, size + side.signed(quantity)) - Math.max(0, size));
        margin.fill(ticket, quantity, side.signed(opened) - released, amounts.funding);
        if (ticket.account.hasAttachedOrders()) {
            state.attached.onFill(ticket.order, position.size());
        }
    }

    private void describePoolFill(Ticket ticket, long closed, long openedNotional) {
        Position before = ticket.position;
        boolean mayOpen = !ticket.order.isReduceOnly() && before.plain(ticket.side()) > before.opposite(ticket.side());
        poolFill.cause =
                ticket.order.isImposed() ? imposedFor : mayOpen ? PoolFill.Cause.OPENING_ORDER : PoolFill.Cause.ORDER;
        poolFill.sizeBefore = Math.abs(before.size());
        poolFill.costBefore = Math.abs(before.cost());
        poolFill.closed = closed;
        poolFill.opens = closed < execution.quantity();
        poolFill.openedNotional = openedNotional;
        long opened = execution.quantity() - closed;
        long reservedMark = ticket.order.reservedMark();
        poolFill.reservedNotional = ticket.instrument().up(reservedMark, opened);
        poolFill.heldLoss =
                ticket.instrument().up(Math.max(0, ticket.side().signed(execution.price() - reservedMark)), opened);
    }

    /** A division costs less than a branch that is a coin toss. */
    private static long part(long amount, long quantity, long whole) {
        return Arithmetic.truncate(amount, quantity, Math.max(1, whole));
    }
}
