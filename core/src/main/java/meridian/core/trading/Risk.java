package meridian.core.trading;

import meridian.core.state.Balances;
import meridian.core.state.Instrument;
import meridian.core.state.Orders;
import meridian.core.state.Positions;
import meridian.core.state.Sides;
import meridian.core.state.State;
import meridian.core.state.Venue;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.Side;

/** Whether an account may take on an order, and what it sets aside while the order is open. */
final class Risk {
    private final Venue venue;
    private final Balances balances;
    private final Positions positions;
    private final Orders orders;
    private final Margin margin;

    Risk(State state, Margin margin) {
        this.venue = state.venue;
        this.balances = state.balances;
        this.positions = state.positions;
        this.orders = state.orders;
        this.margin = margin;
    }

    /** Returns null if the order passes. */
    RejectReason check(int account, Instrument instrument, Side side, long price, long quantity, boolean reduceOnly) {
        if (instrument.isPerpetual()) {
            return checkPerpetual(account, instrument, side, price, quantity, reduceOnly);
        }
        boolean funded = margin.hasFree(account, heldAsset(instrument, side), hold(instrument, side, price, quantity));
        return funded ? null : RejectReason.InsufficientFunds;
    }

    /** The only way in which an order's open quantity changes, so that holds and exposure always follow it. */
    void setOpen(Instrument instrument, int order, long quantity) {
        int account = orders.account(order);
        Side side = orders.side(order);
        long before = orders.open(order);
        orders.setOpen(order, quantity);
        if (instrument.isPerpetual()) {
            margin.addOpen(account, instrument, side, quantity - before, orders.isReduceOnly(order));
        } else {
            long price = orders.price(order);
            long change = hold(instrument, side, price, quantity) - hold(instrument, side, price, before);
            balances.hold(account, heldAsset(instrument, side), change);
        }
    }

    /** Whether the account's reduce-only orders could now do more than close its position. */
    boolean needsTrimming(int account, Instrument perpetual) {
        int position = positions.find(account, perpetual.id());
        long reduceOnly = positions.reduceOnly(position);
        return reduceOnly != 0 && !reduces(reduceOnly, positions.size(position));
    }

    private RejectReason checkPerpetual(
            int account, Instrument perpetual, Side side, long price, long quantity, boolean reduceOnly) {
        if (!reduceOnly && perpetual.hasStaleIndex(venue.nowNanos())) {
            return RejectReason.StaleIndex;
        }
        int position = positions.find(account, perpetual.id());
        long size = positions.size(position);
        long sameSide = side == Side.Buy ? positions.buys(position) : positions.sells(position);
        if (Sides.signed(side, size) + sameSide + quantity > perpetual.maxQuantity()) {
            return RejectReason.PositionLimit;
        }
        if (reduceOnly) {
            long total = Math.abs(positions.reduceOnly(position)) + quantity;
            return reduces(Sides.signed(side, total), size) ? null : RejectReason.WouldNotReduce;
        }
        long loss = perpetual.notional(Math.max(0, Sides.signed(side, price - perpetual.referencePrice())), quantity);
        long exposure = side == Side.Buy
                ? positions.exposure(position, quantity, 0)
                : positions.exposure(position, 0, quantity);
        boolean affordable = margin.affords(account, perpetual, positions.exposure(position, 0, 0), exposure, loss);
        return affordable ? null : RejectReason.InsufficientMargin;
    }

    private static boolean reduces(long change, long size) {
        return Long.signum(change) == -Long.signum(size) && Math.abs(change) <= Math.abs(size);
    }

    private static int heldAsset(Instrument spot, Side side) {
        return side == Side.Buy ? spot.quoteAsset() : spot.baseAsset();
    }

    private static long hold(Instrument spot, Side side, long price, long quantity) {
        if (side == Side.Sell) {
            return spot.baseAtoms(quantity);
        }
        long notional = spot.notional(price, quantity);
        return notional + Instrument.fee(notional, spot.takerFeeBps());
    }
}
