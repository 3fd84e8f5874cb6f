package meridian.reference.model;

import static meridian.reference.model.Numbers.between;
import static meridian.reference.model.Rejection.require;

import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import meridian.protocol.sbe.CancelAfterDecoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.RejectReason;

/** Section 15: sessions' timers, and the clearing away of void orders. */
final class Timers {
    private static final int PART_WORK = 5_000;

    private final Venue venue;
    private final Outputs outputs;
    private final Cancelling cancelling;
    private final Protections protections;
    private final NavigableSet<Session> running = new TreeSet<>(
            Comparator.<Session>comparingLong(session -> session.timerNanos).thenComparingInt(session -> session.id));

    private boolean isBehind;

    Timers(Venue venue, Outputs outputs, Cancelling cancelling, Protections protections) {
        this.venue = venue;
        this.outputs = outputs;
        this.cancelling = cancelling;
        this.protections = protections;
    }

    void set(Session session, CancelAfterDecoder request) {
        venue.requireNoRollback();
        require(request.millis() == 0 || between(request.millis(), 500, 600_000), RejectReason.InvalidField);
        if (request.millis() == 0) {
            turnOff(session);
        } else {
            venue.memory.takeExtra(counts -> counts.highestTimedId = Math.max(counts.highestTimedId, session.id));
            turnOff(session);
            session.timerNanos = venue.nowNanos + request.millis() * Numbers.MILLION;
            running.add(session);
        }
        outputs.done(session);
    }

    void beforeRequest(Session sender) {
        if (sender.timerHasRunOut(venue) && sender.ordersByRef.isEmpty()) {
            venue.count(Case.TIMER_ENDED_BY_REQUEST);
            turnOff(sender);
        }
    }

    void onTimelineStarted(Flag unmeasured) {
        if (unmeasured == Flag.Yes) {
            List<Session> timed = List.copyOf(running);
            running.clear();
            timed.forEach(session -> session.timerNanos = Math.min(session.timerNanos, venue.nowNanos - 1));
            running.addAll(timed);
            venue.countIf(!timed.isEmpty(), Case.TIMER_ENDED_BY_TIMELINE);
        }
    }

    /** Section 9, "Timelines": the orders that are open now expire so much sooner than they say. */
    void setMissed(long nanos) {
        if (isBehind || nanos != 0) {
            venue.expiring.forEach(order -> order.missedNanos = nanos);
            venue.countIf(
                    !venue.expiring.isEmpty(), nanos != 0 ? Case.EXPIRIES_BROUGHT_FORWARD : Case.EXPIRIES_PUT_BACK);
        }
        isBehind = nanos != 0;
    }

    boolean areAllOff() {
        return running.isEmpty();
    }

    void clearVoidOrders() {
        protections.pull(PART_WORK);
        cancelling.clearAway(
                running.stream()
                        .takeWhile(session -> session.timerHasRunOut(venue))
                        .toList(),
                session -> session.ordersOn(Cancelling.ALL_INSTRUMENTS)
                        .sorted(Cancelling.BY_INSTRUMENT_THEN_ID)
                        .toList(),
                this::turnOff,
                PART_WORK);
        List<Order> expired = venue.expiring.stream()
                .takeWhile(order -> venue.rollingBack || venue.nowNanos > order.expiresAt)
                .takeWhile(order -> !order.instrument.isFrozen())
                .limit(PART_WORK)
                .toList();
        expired.forEach(order -> cancelling.cancel(order, order.voidReason(venue)));
        venue.countIf(expired.size() == PART_WORK, Case.EXPIRIES_AT_LIMIT);
        if (venue.rollingBack) {
            cancelling.clearAway(
                    venue.sessions.values().stream()
                            .filter(session -> session.quotes().findAny().isPresent())
                            .toList(),
                    session -> session.quotes().toList(),
                    session -> venue.count(Case.QUOTES_ROLLED_BACK),
                    PART_WORK);
        }
    }

    private void turnOff(Session session) {
        running.remove(session);
        session.timerNanos = 0;
    }
}
