package meridian.core.trading;

import meridian.core.state.Backstops;
import meridian.core.state.BookSide;
import meridian.core.state.Instrument;
import meridian.core.state.Sides;
import meridian.core.state.State;
import meridian.core.wire.Feed;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.LiquidateDecoder;
import meridian.protocol.sbe.Liquidity;
import meridian.protocol.sbe.Side;

/** Hands a position that the book will not take to the enrolled firms, and then to the fund's account. */
final class Takeovers {
    private final State state;
    private final BackstopRoom room;
    private final Settlement settlement;
    private final Cancels cancels;
    private final Feed feed;

    Takeovers(State state, Margin margin, Settlement settlement, Cancels cancels, Feed feed) {
        this.state = state;
        this.room = new BackstopRoom(state, margin);
        this.settlement = settlement;
        this.cancels = cancels;
        this.feed = feed;
    }

    /** @param proposal null in a roll call */
    void offer(Closeout closeout, LiquidateDecoder proposal) {
        if (!state.backstops.isInUse()
                || !closeout.mayBeTakenOver()
                || !(closeout.isUrgent() || hasWaited(proposal))
                || !room.isOpen(closeout.ticket.instrument())) {
            return;
        }
        int firms = state.backstops.firms();
        long first = state.venue.executions();
        for (int turn = 0; turn <= firms; turn++) {
            long wanted = closeout.wantedForTakeover();
            if (wanted == 0) {
                return;
            }
            int row = turn == firms ? Backstops.FUND_ROW : Backstops.FIRST_FIRM_ROW + (int) ((first + turn) % firms);
            if (room.pickUp(row, closeout.ticket.instrument()) && room.taker.id() != closeout.ticket.account.id()) {
                take(closeout, wanted);
            }
        }
    }

    private static boolean hasWaited(LiquidateDecoder proposal) {
        for (int index = 0; proposal != null && index < LiquidateDecoder.counterpartiesLength(); index++) {
            if (proposal.counterparties(index) == Liquidations.BACKSTOP) {
                return true;
            }
        }
        return false;
    }

    private void take(Closeout closeout, long wanted) {
        Instrument perpetual = closeout.ticket.instrument();
        Side side = Sides.opposite(closeout.ticket.order.side());
        BookSide taking = perpetual.side(side);
        long price = closeout.takeoverPrice();
        long quantity = room.share(taking, price, wanted);
        if (quantity == 0 || (room.position.exposure() == 0 && !state.footprint.addHolding())) {
            return;
        }
        settlement.begin(taking, price, quantity);
        feed.traded(taking, Feed.NO_ORDER, 0);
        settlement.impose(perpetual, room.taker.id(), side, Liquidity.Takeover);
        settlement.settleLiquidated(closeout.ticket, Liquidity.Takeover);
        room.position.find(room.taker.id(), perpetual.id());
        cancels.trimming.afterImposedFill(room.taker, room.position, taking, CancelReason.ReduceOnly);
    }
}
