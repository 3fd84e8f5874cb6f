package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import meridian.platform.Admin;
import meridian.protocol.soup.Notice.Code;

/** A desk's figures, published for the admin port's threads. */
final class DeskStatus {
    private final AtomicLongArray closings = new AtomicLongArray(Code.values().length);

    private volatile int sessions;
    private volatile int connections;
    private volatile int inFlight;
    private volatile int held;
    private volatile int credits;
    private volatile long queuedMillis;
    private volatile long distanceMillis;
    private volatile boolean riskIsBehind;
    private volatile long freePlaces;
    private volatile long shed;
    private volatile long warnings;
    private volatile long requests;
    private volatile String notReady = "not listening yet";

    /** Reports all of a front end's desks as one. */
    static void report(Admin admin, List<DeskStatus> desks) {
        admin.gauge("sessions", "Sessions logged in here", sum(desks, desk -> desk.sessions));
        admin.gauge("free_places", "How many more sessions can log in here", sum(desks, desk -> desk.freePlaces));
        admin.gauge("connections", "Client connections, logged in or not", sum(desks, desk -> desk.connections));
        admin.gauge("requests_in_flight", "Requests taken that have no outcome yet", sum(desks, desk -> desk.inFlight));
        admin.gauge("sessions_held", "Sessions whose requests wait for a turn", sum(desks, desk -> desk.held));
        admin.gauge("credits", "How many requests may be in flight", sum(desks, desk -> desk.credits));
        admin.gauge(
                "replicas_queue_ms",
                "How long records wait at the replicas, by their own word",
                worst(desks, desk -> desk.queuedMillis));
        admin.gauge(
                "distance_ms",
                "The part of a round trip that is no queue, such as slow disks and long links",
                worst(desks, desk -> desk.distanceMillis));
        admin.gauge(
                "risk_behind",
                "1 while the risk replicas are so far behind that they limit how many orders are admitted",
                () -> desks.stream().anyMatch(desk -> desk.riskIsBehind) ? 1 : 0);
        admin.counter(
                "orders_shed",
                "Orders that waited too long for a turn, and were rejected",
                sum(desks, desk -> desk.shed));
        admin.counter(
                "overload_warnings", "Notices that told a session to send less", sum(desks, desk -> desk.warnings));
        admin.counter("requests", "Requests offered to the sequence", sum(desks, desk -> desk.requests));
        for (Code code : Code.values()) {
            if (code.closes()) {
                String label = code.name().toLowerCase(Locale.ROOT);
                admin.counter(
                        "closed_" + label,
                        "Connections closed with the notice " + label,
                        sum(desks, desk -> desk.closings.get(code.ordinal())));
            }
        }
        admin.gauge(
                "takes_orders",
                "1 while its port for orders is ready, whatever its other ports are",
                () -> desks.stream().allMatch(desk -> desk.notReady == null) ? 1 : 0);
        admin.readiness(
                "clients",
                () -> desks.stream()
                        .map(desk -> desk.notReady)
                        .filter(Objects::nonNull)
                        .findFirst());
    }

    static <T> LongSupplier sum(List<T> desks, ToLongFunction<T> figure) {
        return () -> desks.stream().mapToLong(figure).sum();
    }

    static <T> LongSupplier worst(List<T> desks, ToLongFunction<T> figure) {
        return () -> desks.stream().mapToLong(figure).max().orElseThrow();
    }

    boolean hasFreePlaces() {
        return freePlaces > 0;
    }

    void publishFreePlaces(long places) {
        freePlaces = places;
    }

    void countClosing(Code code) {
        closings.incrementAndGet(code.ordinal());
    }

    /** @param whyNotReady null if it is */
    void publish(int sessionCount, int connectionCount, Intake intake, String whyNotReady) {
        credits = intake.admission().size();
        queuedMillis = NANOSECONDS.toMillis(intake.admission().window().queuedNanos());
        distanceMillis = NANOSECONDS.toMillis(intake.admission().window().distanceNanos());
        riskIsBehind = intake.admission().riskIsBehind();
        shed = intake.shedOrders();
        warnings = intake.warnings();
        sessions = sessionCount;
        connections = connectionCount;
        inFlight = intake.inFlight();
        held = intake.admission().waitingSessions();
        requests = intake.requests();
        notReady = whyNotReady;
    }
}
