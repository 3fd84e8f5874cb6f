package meridian.reference.model;

import java.util.List;

/** Which orders keep a protective stop from a price at which it would fill more (section 12, "Releasing from version 7", point 5). */
final class RoomForStop {
    /** Of its walks. */
    int meetings;

    private final Venue venue;
    private final Order stop;

    RoomForStop(Venue venue, Order stop) {
        this.venue = venue;
        this.stop = stop;
    }

    /** Empty if no room is to be made. */
    List<Order> ordersInTheWay(long aim, boolean hasPassed) {
        if (stop.position.isIsolated() || !stop.position.isClosedBy(stop.side, stop.open)) {
            return List.of();
        }
        ClosingFigures alone = ClosingFigures.ofPositionsAlone(stop);
        if (alone.equity() < stop.instrument.slack()) {
            return List.of();
        }
        long withRoom = filledAt(stop.milder(aim, new Risk(venue).affordablePrice(stop, alone::budget)));
        if (withRoom <= (hasPassed ? filledAt(stop.price) : 0)) {
            return List.of();
        }
        return stop.account.sessions.stream()
                .flatMap(session ->
                        session.ordersOn(Cancelling.ALL_INSTRUMENTS).sorted(Cancelling.BY_INSTRUMENT_THEN_ID))
                .filter(order ->
                        order.isPlainAndActive() && order.pool() == stop.pool() && !order.instrument.isFrozen())
                .limit(Cancelling.MAX_PER_RECORD)
                .toList();
    }

    private long filledAt(long price) {
        Order trial = new Order(stop.id, stop.account, stop.instrument, stop.side, price, stop.open);
        Walk walk = new Walk(venue, trial, Walk.ANY_AMOUNT);
        meetings += walk.meetings;
        return walk.taken;
    }
}
