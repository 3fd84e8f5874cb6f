package meridian.core.trading;

import static meridian.core.store.Table.NONE;

import meridian.core.state.Books;
import meridian.core.state.Execution;
import meridian.core.state.Instrument;
import meridian.core.state.OpenOrders;
import meridian.core.state.Orders;
import meridian.core.state.Sides;
import meridian.core.state.State;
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

    private final Orders orders;
    private final OpenOrders openOrders;
    private final Books books;
    private final Settlement settlement;
    private final Cancels cancels;
    private final Feed feed;
    private final Execution execution;

    Matching(State state, Settlement settlement, Cancels cancels, Feed feed) {
        this.orders = state.orders;
        this.openOrders = state.openOrders;
        this.books = state.books;
        this.settlement = settlement;
        this.cancels = cancels;
        this.feed = feed;
        this.execution = new Execution(state.venue);
    }

    static boolean mayRest(TimeInForce timeInForce) {
        return timeInForce == TimeInForce.GoodTillCancel || timeInForce == TimeInForce.PostOnly;
    }

    /** Trades what it can of a trader's order, and rests or cancels the remainder. */
    void match(Instrument instrument, int incoming) {
        CancelReason stopped = sweep(instrument, incoming, Liquidity.Taker);
        if (orders.open(incoming) == 0) {
            orders.remove(incoming);
        } else if (stopped == null && mayRest(orders.timeInForce(incoming))) {
            rest(instrument, incoming);
        } else {
            cancels.cancel(
                    instrument, incoming, Responses.UNSOLICITED, stopped == null ? CancelReason.Unfilled : stopped);
        }
    }

    /** Returns why the order must be cancelled, or null if it is filled or no longer crosses. */
    CancelReason sweep(Instrument instrument, int incoming, Liquidity liquidity) {
        Side side = orders.side(incoming);
        long limit = orders.price(incoming);
        for (int met = 0; books.crosses(instrument, side, limit) && orders.open(incoming) > 0; met++) {
            if (met == MAX_MEETINGS && orders.timeInForce(incoming) != TimeInForce.FillOrKill) {
                return CancelReason.MatchLimit;
            }
            int resting = books.first(instrument, Sides.opposite(side));
            if (orders.account(resting) != orders.account(incoming)) {
                execute(instrument, resting, incoming, liquidity);
                continue;
            }
            SelfTradeRule rule = orders.selfTradeRule(incoming);
            if (rule != SelfTradeRule.CancelIncoming) {
                cancels.cancel(instrument, resting, Responses.UNSOLICITED, CancelReason.SelfTrade);
            }
            if (rule != SelfTradeRule.CancelResting) {
                return CancelReason.SelfTrade;
            }
        }
        return null;
    }

    /** Counts only what is sure to be there: trimming may take reduce-only orders away in the middle of a sweep. */
    boolean wouldFill(Instrument instrument, int account, Side side, long limit, long quantity, SelfTradeRule rule) {
        long found = 0;
        int resting = books.first(instrument, Sides.opposite(side));
        for (int met = 0;
                met < MAX_MEETINGS && resting != NONE && Sides.reaches(side, limit, orders.price(resting));
                met++) {
            boolean own = orders.account(resting) == account;
            if (own && rule != SelfTradeRule.CancelResting) {
                return false;
            }
            found += own || orders.isReduceOnly(resting) ? 0 : orders.shown(resting);
            if (found >= quantity) {
                return true;
            }
            resting = books.behind(resting);
        }
        return false;
    }

    private void execute(Instrument instrument, int resting, int incoming, Liquidity liquidity) {
        int makerAccount = orders.account(resting);
        execution.begin(orders.price(resting), Math.min(orders.open(incoming), orders.shown(resting)));
        long levelQuantity = books.reduce(instrument, resting, execution.quantity());
        feed.traded(instrument, execution, orders.id(resting), orders.side(resting), levelQuantity);
        settlement.settle(instrument, resting, execution, Liquidity.Maker);
        settlement.settle(instrument, incoming, execution, liquidity);

        if (orders.open(resting) == 0) {
            orders.remove(resting);
        } else if (!orders.isResting(resting)) {
            rest(instrument, resting);
        }
        if (instrument.isPerpetual()) {
            cancels.trim(makerAccount, instrument);
            cancels.trim(orders.account(incoming), instrument);
        } else if (execution.price() != instrument.referencePrice()) {
            instrument.setReferencePrice(execution.price());
        }
    }

    private void rest(Instrument instrument, int order) {
        if (!orders.isEnrolled(order)) {
            openOrders.add(order);
        }
        long shown = instrument.rules().shownQuantity(orders.display(order), orders.open(order));
        feed.added(instrument, order, books.add(instrument, order, shown));
    }
}
