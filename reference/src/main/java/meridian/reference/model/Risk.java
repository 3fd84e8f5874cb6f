package meridian.reference.model;

import static meridian.reference.model.Rejection.require;

import meridian.protocol.sbe.RejectReason;

/** The pre-trade checks of sections 6 and 7. */
final class Risk {
    private Risk() {}

    /** The order must not yet count against its account, and does not afterwards. */
    static void check(Order order, long nowNanos) {
        if (!order.instrument.perpetual) {
            require(order.hold() <= order.account.free(order.heldAssetId()), RejectReason.InsufficientFunds);
            return;
        }
        long exposureWithout = order.position.exposure();
        order.reserve();
        try {
            checkPerpetual(order, order.position.exposure() > exposureWithout, nowNanos);
        } finally {
            order.release();
        }
    }

    private static void checkPerpetual(Order order, boolean raisesExposure, long nowNanos) {
        Instrument instrument = order.instrument;
        Position position = order.position;
        require(order.reduceOnly || !instrument.indexIsStale(nowNanos), RejectReason.StaleIndex);
        long reach = order.buys() ? position.size + position.buys : position.sells - position.size;
        require(reach <= instrument.maxQuantity, RejectReason.PositionLimit);
        if (order.reduceOnly) {
            require(position.reduceOnlyOrdersFit(), RejectReason.WouldNotReduce);
            return;
        }
        long worseThanMark = order.buys() ? order.price - instrument.mark() : instrument.mark() - order.price;
        long loss = instrument.notional(Math.max(0, worseThanMark), order.open);
        long available = raisesExposure ? order.account.excess() : order.account.equity();
        require(available - loss >= 0, RejectReason.InsufficientMargin);
    }
}
