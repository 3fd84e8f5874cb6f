package meridian.reference.model;

import static meridian.reference.model.Rejection.require;

import meridian.protocol.sbe.RejectReason;

/** The pre-trade checks of sections 6 and 7. */
final class Risk {
    private final Venue venue;

    Risk(Venue venue) {
        this.venue = venue;
    }

    /** The order must not yet count against its account, and does not afterwards. */
    void check(Order order) {
        venue.disks.check(order);
        Instrument instrument = order.instrument;
        if (!instrument.perpetual) {
            venue.check(
                    order.heldAssetId() != Numbers.MARGIN_ASSET || !order.account.isUnpriced(venue),
                    RejectReason.StaleIndex,
                    Case.UNPRICED_SPOT_ORDER);
            long needed = order.hold() + (order.buys() ? instrument.slack() : 0);
            require(needed <= order.account.free(order.heldAssetId()), RejectReason.InsufficientFunds);
            return;
        }
        Position position = order.position;
        if (order.reduceOnly) {
            long others = order.mayRest() ? position.open(order.side) : 0;
            require(others + order.open <= position.opposite(order.side), RejectReason.WouldNotReduce);
        }
        if (position.isClosedBy(order.side, order.open)) {
            checkClosing(order);
        } else {
            checkOpening(order);
        }
    }

    private void checkOpening(Order order) {
        Instrument instrument = order.instrument;
        require(instrument.indexIsTrusted(venue.nowNanos), RejectReason.StaleIndex);
        venue.check(!order.account.isUnpriced(venue), RejectReason.StaleIndex, Case.UNPRICED_OPENING_ELSEWHERE);
        require(instrument.feeds.haveQuorum(venue.nowNanos), RejectReason.NoPriceQuorum);
        require(venue.riskIsCurrent(), RejectReason.NoRiskReplica);
        long reach = order.position.reach(order.side) + order.open;
        require(reach <= instrument.maxQuantity, RejectReason.PositionLimit);
        require(
                order.crossed() == null || order.open + instrument.openInterest <= instrument.maxOpenInterest,
                RejectReason.OpenInterestLimit);

        // Counting the order takes its hold from the equity, and adds it to the exposure.
        order.reserve();
        boolean covered = order.account.equity() - instrument.slack() >= order.account.initial();
        order.release();
        require(covered, RejectReason.InsufficientMargin);
        venue.countIf(instrument.tier(reach) > 0, Case.ORDER_IN_HIGHER_TIER);
        venue.countIf(instrument.tier(reach) == Instrument.HIGHEST_TIER, Case.ORDER_IN_HIGHEST_TIER);
    }

    private void checkClosing(Order order) {
        Instrument instrument = order.instrument;
        Account account = order.account;
        long hold = order.hold();
        long equity = account.equity();
        boolean unpriced = account.isUnpriced(venue);
        if (unpriced || equity - hold - instrument.slack() < account.initial()) {
            boolean nearMark = hold <= instrument.margin(order.open, instrument.maintenanceMarginBps);
            boolean healthy = equity - (order.mayRest() ? hold : 0) >= account.maintenance();
            require(nearMark && healthy, RejectReason.InsufficientMargin);
            venue.count(unpriced ? Case.UNPRICED_CLOSING : Case.CLOSING_BELOW_INITIAL_MARGIN);
        }
        venue.countIf(!instrument.indexIsTrusted(venue.nowNanos), Case.CLOSING_ON_UNTRUSTED_INDEX);
    }
}
