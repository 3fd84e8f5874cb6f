package meridian.core.trading;

import meridian.core.state.Instrument;
import meridian.core.state.Order;
import meridian.core.state.Position;
import meridian.core.state.Sides;
import meridian.core.state.State;
import meridian.core.state.Ticket;
import meridian.core.state.Venue;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.Side;

/** Whether an account may take on an order, and what it sets aside while the order is open. */
final class Risk {
    private final Venue venue;
    private final Margin margin;

    Risk(State state, Margin margin) {
        this.venue = state.venue;
        this.margin = margin;
    }

    /** Judges these terms by the ticket's account and holding. Returns null if they pass. */
    RejectReason check(Ticket ticket, Side side, long price, long quantity, boolean reduceOnly) {
        Instrument instrument = ticket.instrument();
        if (instrument.isPerpetual()) {
            return checkPerpetual(ticket, side, price, quantity, reduceOnly);
        }
        long hold = hold(instrument, side, price, quantity);
        boolean funded = margin.hasFree(ticket.account, instrument.heldAsset(side), ticket.held.unheld(), hold);
        return funded ? null : RejectReason.InsufficientFunds;
    }

    /** The only way in which an order's open quantity changes, so that holds and exposure always follow it. */
    void setOpen(Ticket ticket, long quantity) {
        Instrument instrument = ticket.instrument();
        Order order = ticket.order;
        Side side = order.side();
        long before = order.open();
        order.setOpen(quantity);
        if (instrument.isPerpetual()) {
            margin.addOpen(ticket, side, quantity - before, order.isReduceOnly());
        } else {
            long price = order.price();
            ticket.held.hold(hold(instrument, side, price, quantity) - hold(instrument, side, price, before));
        }
    }

    /** Whether the account's reduce-only orders could now do more than close its position. */
    static boolean needsTrimming(Position position) {
        long reduceOnly = position.reduceOnly();
        return reduceOnly != 0 && !reduces(reduceOnly, position.size());
    }

    private RejectReason checkPerpetual(Ticket ticket, Side side, long price, long quantity, boolean reduceOnly) {
        Instrument perpetual = ticket.instrument();
        Position position = ticket.position;
        if (!reduceOnly && perpetual.hasStaleIndex(venue.nowNanos())) {
            return RejectReason.StaleIndex;
        }
        long size = position.size();
        long sameSide = side == Side.Buy ? position.buys() : position.sells();
        if (Sides.signed(side, size) + sameSide + quantity > perpetual.maxQuantity()) {
            return RejectReason.PositionLimit;
        }
        if (reduceOnly) {
            long total = Math.abs(position.reduceOnly()) + quantity;
            return reduces(Sides.signed(side, total), size) ? null : RejectReason.WouldNotReduce;
        }
        long loss = perpetual.notional(Math.max(0, Sides.signed(side, price - perpetual.referencePrice())), quantity);
        long exposure = side == Side.Buy ? position.exposure(quantity, 0) : position.exposure(0, quantity);
        boolean affordable = margin.affords(ticket.account, perpetual, position.exposure(0, 0), exposure, loss);
        return affordable ? null : RejectReason.InsufficientMargin;
    }

    private static boolean reduces(long change, long size) {
        return Long.signum(change) == -Long.signum(size) && Math.abs(change) <= Math.abs(size);
    }

    private static long hold(Instrument spot, Side side, long price, long quantity) {
        if (side == Side.Sell) {
            return spot.baseAtoms(quantity);
        }
        long notional = spot.notional(price, quantity);
        return notional + Instrument.fee(notional, spot.takerFeeBps());
    }
}
