package meridian.reference.model;

import static meridian.reference.model.Rejection.require;
import static meridian.reference.model.Rejection.requireAtMost;

import java.math.RoundingMode;
import java.util.function.ToLongFunction;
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
            checkSpot(order, order.hold());
            return;
        }
        Position position = order.position;
        if (order.reduceOnly) {
            long others = order.mayRest() ? position.open(order.side) : 0;
            requireAtMost(order.open, position.opposite(order.side) - others, RejectReason.WouldNotReduce);
        }
        if (!position.isClosedBy(order.side, order.open)) {
            checkOpening(order);
        } else if (venue.version >= 7) {
            ClosingFigures.of(order).check(order);
        } else {
            checkClosing(order);
        }
    }

    /** Of a market order on a perpetual. */
    long affordablePrice(Order order) {
        return affordablePrice(order, this::budget);
    }

    long affordablePrice(Order order, ToLongFunction<Order> budget) {
        Instrument book = order.instrument;
        long edge = book.bandEdge(order.side);
        if (!Numbers.between(order.open, 1, book.maxQuantity)) {
            return edge;
        }
        long toEdge = Math.abs(edge - book.mark());
        long fee = Numbers.bps(book.up(Math.max(book.mark(), edge), order.open), book.takerFeeBps);
        long reach = book.multiplier.priceOf(
                Math.max(0, budget.applyAsLong(order) - fee), order.open, RoundingMode.FLOOR, toEdge);
        venue.countIf(reach < toEdge, Case.MARKET_ORDER_STOPS_AT_ITS_BUDGET);
        return reach < toEdge ? book.edge(order.side, reach) : edge;
    }

    private long budget(Order order) {
        Instrument book = order.instrument;
        Account account = order.account;
        Pool pool = order.pool();
        boolean closing = order.position.isClosedBy(order.side, order.open);
        if (!closing && pool.hasOwnMargin()) {
            return order.reduceOnly ? 0 : pool.own.allowed() - pool.own.wantedWith(order, book.mark());
        }
        if (!closing) {
            return pool.forOpening(order) - book.slack() - moreMargin(order);
        }
        if (venue.version >= 7) {
            return ClosingFigures.of(order).budget(order);
        }
        long freed = book.margin(order.open, book.maintenanceMarginBps);
        if (account.isUnpriced(venue) || pool.equity() < pool.initial()) {
            return freed;
        }
        long exposure = order.position.exposure();
        long keepsInitial = pool.equity() - pool.initial() + book.margin(order.open, book.initialRate(exposure));
        return Math.max(freed, keepsInitial - book.slack());
    }

    private static long moreMargin(Order order) {
        Position position = order.position;
        long exposure = Math.max(position.reach(order.side) + order.open, position.exposure());
        return position.initialMargin(exposure) - position.initialMargin();
    }

    void checkSpot(Order order, long hold) {
        venue.check(
                order.heldAssetId() != Numbers.MARGIN_ASSET || !order.account.isUnpriced(venue),
                RejectReason.StaleIndex,
                Case.UNPRICED_SPOT_ORDER);
        long needed = hold + (order.buys() ? order.instrument.slack() : 0);
        requireAtMost(needed, order.account.free(order.heldAssetId()), RejectReason.InsufficientFunds);
    }

    private void checkOpening(Order order) {
        Instrument instrument = order.instrument;
        venue.check(
                venue.version < 7 || !venue.backstop.isTheFunds(order.account),
                RejectReason.NotPermitted,
                Case.FUNDS_ACCOUNT_CANNOT_OPEN);
        require(instrument.indexIsTrusted(venue.nowNanos), RejectReason.StaleIndex);
        venue.check(!order.account.isUnpriced(venue), RejectReason.StaleIndex, Case.UNPRICED_OPENING_ELSEWHERE);
        require(instrument.feeds.haveQuorum(venue.nowNanos), RejectReason.NoPriceQuorum);
        venue.check(!instrument.hasTooFewFeeds, RejectReason.NoPriceQuorum, Case.TOO_FEW_FEEDS);
        require(venue.riskIsCurrent(), RejectReason.NoRiskReplica);
        long reach = order.position.reach(order.side) + order.open;
        long own = order.position.limit < 0 ? Long.MAX_VALUE : order.position.limit;
        venue.countIf(reach > own && reach <= instrument.maxQuantity, Case.BEYOND_ACCOUNTS_POSITION_LIMIT);
        requireAtMost(reach, Math.min(own, instrument.maxQuantity), RejectReason.PositionLimit);
        if (order.crossed() != null) {
            requireAtMost(
                    order.open + instrument.openInterest, instrument.maxOpenInterest, RejectReason.OpenInterestLimit);
        }

        if (order.position.isIsolated()) {
            venue.leverages.checkMemory(order.account, order.position);
        }
        if (order.pool().hasOwnMargin()) {
            OwnMargin margin = order.pool().own;
            long actual = order.hold() + margin.wantedWith(order, order.reservedMark);
            require(!order.reduceOnly, RejectReason.InsufficientMargin, 0, actual);
            requireAtMost(actual, margin.allowed(), RejectReason.InsufficientMargin);
        } else {
            requireAtMost(
                    order.hold() + instrument.slack() + moreMargin(order),
                    order.pool().forOpening(order),
                    RejectReason.InsufficientMargin);
        }
        venue.countIf(instrument.tier(reach) > 0, Case.ORDER_IN_HIGHER_TIER);
        venue.countIf(instrument.tier(reach) == Instrument.HIGHEST_TIER, Case.ORDER_IN_HIGHEST_TIER);
    }

    private void checkClosing(Order order) {
        Instrument instrument = order.instrument;
        Account account = order.account;
        Pool pool = order.pool();
        long hold = order.hold();
        long equity = pool.equity();
        boolean unpriced = account.isUnpriced(venue);
        if (unpriced || equity - hold - instrument.slack() < pool.initial()) {
            boolean nearMark = hold <= instrument.margin(order.open, instrument.maintenanceMarginBps);
            boolean healthy = equity - (order.mayRest() ? hold : 0) >= pool.maintenance();
            boolean withinBudget = venue.version >= 6 && !order.mayRest() && hold <= budget(order);
            venue.countIf(healthy && withinBudget && !nearMark, Case.CLOSE_SPENDS_MORE_THAN_MAINTENANCE);
            require(
                    (nearMark || withinBudget) && healthy,
                    RejectReason.InsufficientMargin,
                    equity - pool.initial(),
                    hold + instrument.slack());
            venue.count(unpriced ? Case.UNPRICED_CLOSING : Case.CLOSING_BELOW_INITIAL_MARGIN);
        }
        venue.countIf(!instrument.indexIsTrusted(venue.nowNanos), Case.CLOSING_ON_UNTRUSTED_INDEX);
    }
}
