package meridian.core.trading;

import meridian.core.state.Account;
import meridian.core.state.Holders;
import meridian.core.state.Instrument;
import meridian.core.state.Position;
import meridian.core.state.Sides;
import meridian.core.state.State;
import meridian.core.state.Venue;
import meridian.core.wire.Feed;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.Liquidity;
import meridian.protocol.sbe.Side;

/** Closes a position that the book will not take against those who hold the other side. */
final class Deleveraging {
    private final Venue venue;
    private final Holders holders;
    private final Margin margin;
    private final Settlement settlement;
    private final Cancels cancels;
    private final Feed feed;

    private final Account counterparty;
    private final Position position;

    Deleveraging(State state, Margin margin, Settlement settlement, Cancels cancels, Feed feed) {
        this.venue = state.venue;
        this.holders = state.positions.holders;
        this.margin = margin;
        this.settlement = settlement;
        this.cancels = cancels;
        this.feed = feed;

        this.counterparty = new Account(state.accounts);
        this.position = new Position(state.positions);
    }

    void close(Closeout closeout, int[] names) {
        Instrument perpetual = closeout.ticket.instrument();
        Side side = Sides.opposite(closeout.ticket.order.side());
        long concession = closeout.concession();
        boolean goesOn = false;
        for (int name : names) {

            goesOn |= name == Liquidations.LARGEST_HOLDERS;
            if (counterparty.find(name)) {
                take(closeout, side, concession);
                if (closeout.wantedAt(perpetual.referencePrice()) == 0) {
                    return;
                }
            }
        }
        int left = goesOn ? Liquidations.MOST_LARGEST_HOLDERS : 0;
        while (left > 0 && closeout.wantedAt(perpetual.referencePrice()) > 0) {
            counterparty.moveTo(holders.largest(perpetual.id(), -Sides.signed(side, 1), venue.nowNanos()));
            int ordersBefore = counterparty.openOrders();
            take(closeout, side, concession);
            left -= 1 + ordersBefore - counterparty.openOrders();
        }
    }

    private void take(Closeout closeout, Side side, long concession) {
        Instrument perpetual = closeout.ticket.instrument();
        long held = position.find(counterparty.id(), perpetual.id()).opposite(perpetual.side(side));
        long quantity = Math.min(held, closeout.wantedAt(perpetual.referencePrice()));
        if (quantity > 0) {
            execute(closeout, side, quantity, affordable(concession, perpetual, quantity));
        }
    }

    private void execute(Closeout closeout, Side side, long quantity, long concession) {
        Instrument perpetual = closeout.ticket.instrument();
        long price = perpetual.clampPrice(perpetual.referencePrice() + Sides.signed(side, concession));
        settlement.begin(perpetual.side(side), price, quantity);
        feed.traded(perpetual.side(side), Feed.NO_ORDER, 0);
        settlement.impose(perpetual, counterparty.id(), side, Liquidity.Deleveraging);
        settlement.settleLiquidated(closeout.ticket, Liquidity.Deleveraging);
        position.find(counterparty.id(), perpetual.id());
        cancels.trim(counterparty, position, perpetual.side(side), CancelReason.Deleveraging);
    }

    /** A counterparty gives up no more than its profit on this book, and no more than leaves it healthy. */
    private long affordable(long concession, Instrument perpetual, long quantity) {
        if (concession == 0) {
            return 0;
        }
        long profit = Math.max(0, position.unrealised(perpetual));
        long most = Math.min(concession, perpetual.priceOf(profit, Math.abs(position.size())));
        Totals totals = margin.exact(counterparty.id());
        long spare = Math.max(0, totals.equity() - totals.maintenance());
        return perpetual.up(most, quantity) <= spare ? most : perpetual.priceOf(spare, quantity);
    }
}
