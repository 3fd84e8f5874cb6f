package meridian.core.trading;

import static meridian.core.store.Table.NONE;

import meridian.core.state.Books;
import meridian.core.state.Execution;
import meridian.core.state.Instrument;
import meridian.core.state.OpenOrders;
import meridian.core.state.Order;
import meridian.core.state.Sides;
import meridian.core.state.State;
import meridian.core.state.Ticket;
import meridian.core.wire.Feed;
import meridian.core.wire.Responses;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.Liquidity;
import meridian.protocol.sbe.SelfTradeRule;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;

/** An incoming order meets the resting ones. */
final class Matching {
    /** Bounds the work of one record. */
    private static final int MAX_MEETINGS = 1_000;

    private final OpenOrders openOrders;
    private final Books books;
    private final Settlement settlement;
    private final Cancels cancels;
    private final Feed feed;
    private final Execution execution;
    private final Ticket resting;

    Matching(State state, Settlement settlement, Cancels cancels, Feed feed) {
        this.openOrders = state.openOrders;
        this.books = state.books;
        this.settlement = settlement;
        this.cancels = cancels;
        this.feed = feed;
        this.execution = new Execution(state.venue);
        this.resting = new Ticket(state);
    }

    static boolean mayRest(TimeInForce timeInForce) {
        return timeInForce == TimeInForce.GoodTillCancel || timeInForce == TimeInForce.PostOnly;
    }

    /** Trades what it can of a trader's order, and rests or cancels the remainder. */
    void match(Ticket incoming) {
        CancelReason stopped = sweep(incoming, Liquidity.Taker);
        if (incoming.order.open() == 0) {
            incoming.finish();
        } else if (stopped == null && mayRest(incoming.order.timeInForce())) {
            rest(incoming);
        } else {
            cancels.cancel(incoming, Responses.UNSOLICITED, stopped == null ? CancelReason.Unfilled : stopped);
        }
    }

    /** Returns why the order must be cancelled, or null if it is filled or no longer crosses. */
    CancelReason sweep(Ticket incoming, Liquidity liquidity) {
        Instrument instrument = incoming.instrument();
        Side side = incoming.order.side();
        long limit = incoming.order.price();
        for (int met = 0; books.crosses(instrument, side, limit) && incoming.order.open() > 0; met++) {
            if (met == MAX_MEETINGS && incoming.order.timeInForce() != TimeInForce.FillOrKill) {
                return CancelReason.MatchLimit;
            }
            resting.pickUp(instrument, books.first(instrument, Sides.opposite(side)));
            if (resting.order.account() != incoming.order.account()) {
                execute(incoming, liquidity);
                continue;
            }
            SelfTradeRule rule = incoming.order.selfTradeRule();
            if (rule != SelfTradeRule.CancelIncoming) {
                cancels.cancel(resting, Responses.UNSOLICITED, CancelReason.SelfTrade);
            }
            if (rule != SelfTradeRule.CancelResting) {
                return CancelReason.SelfTrade;
            }
        }
        return null;
    }

    /** Counts only what is sure to be there: trimming may take reduce-only orders away in the middle of a sweep. */
    boolean wouldFill(Instrument instrument, int account, Side side, long limit, long quantity, SelfTradeRule rule) {
        Order order = resting.order;
        long found = 0;
        int row = books.first(instrument, Sides.opposite(side));
        for (int met = 0;
                met < MAX_MEETINGS
                        && row != NONE
                        && Sides.reaches(side, limit, order.moveTo(row).price());
                met++) {
            boolean own = order.account() == account;
            if (own && rule != SelfTradeRule.CancelResting) {
                return false;
            }
            found += own || order.isReduceOnly() ? 0 : order.shown();
            if (found >= quantity) {
                return true;
            }
            row = books.behind(order);
        }
        return false;
    }

    private void execute(Ticket incoming, Liquidity liquidity) {
        Instrument instrument = incoming.instrument();
        execution.begin(resting.order.price(), Math.min(incoming.order.open(), resting.order.shown()));
        long levelQuantity = books.reduce(instrument, resting.order, execution.quantity());
        feed.traded(instrument, execution, resting.order.id(), resting.order.side(), levelQuantity);
        settlement.settle(resting, execution, Liquidity.Maker);
        settlement.settle(incoming, execution, liquidity);

        if (resting.order.open() == 0) {
            resting.finish();
        } else if (!resting.order.isResting()) {
            rest(resting);
        }
        if (instrument.isPerpetual()) {
            cancels.trim(resting);
            cancels.trim(incoming);
        } else if (execution.price() != instrument.referencePrice()) {
            instrument.setReferencePrice(execution.price());
        }
    }

    private void rest(Ticket ticket) {
        Instrument instrument = ticket.instrument();
        Order order = ticket.order;
        if (!order.isEnrolled()) {
            openOrders.add(ticket);
        }
        long shown = instrument.rules().shownQuantity(order.display(), order.open());
        feed.added(instrument, order, books.add(instrument, order, shown));
    }
}
