package meridian.reference.model;

import static meridian.reference.model.Rejection.require;
import static meridian.reference.model.Rejection.requireAtMost;

import meridian.protocol.sbe.RejectReason;

/** Counts the orders that are open, against the limits of sections 4 and 10. */
final class OpenOrders {
    static final int MAX_REDUCE_ONLY = 100;
    static final int LARGE_ACCOUNT = 100;
    private static final int MAX_ICEBERGS = 20_000;

    private final Venue venue;

    OpenOrders(Venue venue) {
        this.venue = venue;
    }

    void checkRoomForIceberg(Account account) {
        requireAtMost(account.icebergs + 1, account.maxIcebergs, RejectReason.TooManyIcebergs);
        venue.check(venue.icebergs.size() < MAX_ICEBERGS, RejectReason.TooManyIcebergs, Case.VENUE_ICEBERGS_AT_LIMIT);
    }

    void checkRoomFor(Order order) {
        Account account = order.account;
        requireAtMost(account.openOrders + 1, account.maxOpenOrders, RejectReason.TooManyOpenOrders);
        require(
                account.openOrders < 10_000 || account.isHealthy(),
                RejectReason.TooManyOpenOrders,
                10_000,
                account.openOrders + 1);
        if (!order.waits()) {
            checkRoomToReduce(order);
        }
        venue.check(venue.openOrders < venue.capacity, RejectReason.VenueFull, Case.VENUE_FULL_FOR_ALL);
        venue.check(
                account.openOrders < LARGE_ACCOUNT || venue.openOrders < venue.capacity * 3 / 4,
                RejectReason.VenueFull,
                Case.VENUE_FULL_FOR_LARGE_ACCOUNTS);
    }

    void checkRoomToReduce(Order order) {
        if (order.reduceOnly && order.mayRest()) {
            venue.countIf(order.position.reduceOnlyOrders >= MAX_REDUCE_ONLY, Case.REDUCE_ONLY_ORDERS_AT_LIMIT);
            requireAtMost(order.position.reduceOnlyOrders + 1, MAX_REDUCE_ONLY, RejectReason.TooManyOpenOrders);
        }
    }

    void add(Order order) {
        venue.memory.apply(venue.memory.accepting(order));
        order.session.add(order);
        venue.attachments.add(order);
        order.account.openOrders++;
        venue.openOrders++;
        venue.memory.countOpen(order, 1);
        if (order.display != 0) {
            order.account.icebergs++;
            venue.icebergs.add(order);
        }
        if (order.waits()) {
            order.instrument.waiting.add(order);
            venue.waitingOrders++;
        }
        if (order.expiresAt != 0) {
            venue.memory.apply(venue.memory.oneMoreExpiring());
            venue.expiring.add(order);
        }
        venue.quotes += order.isQuote() ? 1 : 0;
        order.reserveAfterCheck();
        venue.memory.recount(order.position);
    }

    void stopWaiting(Order order) {
        order.instrument.waiting.remove(order);
        venue.waitingOrders--;
        venue.attachments.onNoLongerWaiting(order);
        order.stage = Order.Stage.RELEASED;
    }

    /** For a released order that has passed its checks. */
    void activate(Order order) {
        venue.memory.apply(venue.memory.accepting(order));
        order.releasedAt = venue.sequence;
        order.stage = Order.Stage.ACTIVE;
        order.reserveAfterCheck();
        venue.memory.recount(order.position);
    }

    /** For a released order that is unfinished. */
    void waitAgain(Order order) {
        order.release();
        order.stage = Order.Stage.WAITING;
        order.atMarket = false;
        order.whole = false;
        order.distance = 0;
        order.instrument.waiting.add(order);
        venue.waitingOrders++;
        venue.memory.recount(order.position);
    }

    /** For an order that has nothing open any more. */
    void remove(Order order) {
        if (order.waits()) {
            stopWaiting(order);
        }
        if (order.partner != null) {
            order.partner.partner = null;
        }
        if (order.expiresAt != 0) {
            venue.expiring.remove(order);
        }
        if (order.tag != null) {
            venue.tags.end(order);
        }
        venue.quotes -= order.isQuote() ? 1 : 0;
        order.session.remove(order);
        venue.attachments.remove(order);
        order.account.openOrders--;
        venue.openOrders--;
        venue.memory.countOpen(order, -1);
        venue.memory.recount(order.position);
        if (order.display != 0) {
            order.account.icebergs--;
            venue.icebergs.remove(order);
        }
    }
}
