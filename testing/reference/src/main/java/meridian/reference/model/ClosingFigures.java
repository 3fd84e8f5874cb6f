package meridian.reference.model;

import static meridian.reference.model.Rejection.require;

import meridian.protocol.sbe.RejectReason;

/** The figures of a pool by which a closing order is judged (section 7, "Closing from version 7"). */
record ClosingFigures(long equity, long listed, long maintenance, long exposure) {
    static ClosingFigures of(Order order) {
        Pool pool = order.pool();
        return new ClosingFigures(pool.equity(), pool.listed(), pool.maintenance(), pool.exposure(order.position));
    }

    /** As if the cross pool had no order. */
    static ClosingFigures ofPositionsAlone(Order order) {
        Pool pool = order.pool();
        return new ClosingFigures(
                pool.equity() + pool.holds(),
                pool.initialOfPositions(),
                pool.maintenanceOfPositions(),
                Math.abs(order.position.size));
    }

    long budget(Order order) {
        Instrument book = order.instrument;
        long least = book.margin(order.open, book.maintenanceMarginBps);
        long share = Numbers.towardZero(
                Math.max(0, equity - book.slack()),
                book.margin(order.open, book.maintenanceRate(exposure)),
                maintenance);
        boolean healthy = equity >= maintenance;
        if (order.account.isUnpriced(order.account.venue)) {
            return healthy ? least : Math.min(least, share);
        }
        if (!healthy) {
            return share;
        }
        long keepsInitial = Math.max(0, equity - listed) + book.margin(order.open, book.initialRate(exposure));
        return Math.max(least, Math.min(equity < listed ? share : Long.MAX_VALUE, keepsInitial - book.slack()));
    }

    void check(Order order) {
        Venue venue = order.account.venue;
        long hold = order.hold();
        long slack = order.instrument.slack();
        if (order.account.isUnpriced(venue) || equity - hold - slack < listed) {
            require(
                    hold <= budget(order) && (order.mayRest() ? equity - hold >= maintenance : equity >= slack),
                    RejectReason.InsufficientMargin,
                    equity - listed,
                    hold + slack);
            venue.countIf(equity < maintenance, Case.CLOSE_SPENDS_ITS_SHARE);
        }
    }
}
