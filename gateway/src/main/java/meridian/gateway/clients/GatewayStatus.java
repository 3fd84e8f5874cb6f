package meridian.gateway.clients;

import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLongArray;
import meridian.platform.Admin;
import meridian.protocol.soup.Notice.Code;

/** The desk's figures, published for the admin port's threads. */
final class GatewayStatus {
    private final AtomicLongArray closings = new AtomicLongArray(Code.values().length);

    private volatile int sessions;
    private volatile int connections;
    private volatile int inFlight;
    private volatile long requests;
    private volatile String notReady = "not listening yet";

    GatewayStatus(Admin admin) {
        admin.gauge("sessions", "Sessions logged in here", () -> sessions);
        admin.gauge("connections", "Client connections, logged in or not", () -> connections);
        admin.gauge("requests_in_flight", "Requests taken that have no outcome yet", () -> inFlight);
        admin.counter("requests", "Requests offered to the sequence", () -> requests);
        for (Code code : Code.values()) {
            if (code.closes()) {
                String label = code.name().toLowerCase(Locale.ROOT);
                admin.counter(
                        "closed_" + label,
                        "Connections closed with the notice " + label,
                        () -> closings.get(code.ordinal()));
            }
        }
        admin.readiness("clients", () -> Optional.ofNullable(notReady));
    }

    void countClosing(Code code) {
        closings.incrementAndGet(code.ordinal());
    }

    /** @param whyNotReady null if it is */
    void publish(int sessionCount, int connectionCount, Intake intake, String whyNotReady) {
        sessions = sessionCount;
        connections = connectionCount;
        inFlight = intake.inFlight();
        requests = intake.requests();
        notReady = whyNotReady;
    }
}
