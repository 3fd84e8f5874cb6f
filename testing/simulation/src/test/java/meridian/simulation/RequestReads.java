package meridian.simulation;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import meridian.platform.Clock;
import meridian.platform.net.Link;
import meridian.protocol.Envelope;
import meridian.protocol.soup.Soup;
import meridian.simulator.Fabric;
import org.agrona.concurrent.UnsafeBuffer;

/** When front ends have read each request, which decides when they may shed it. */
final class RequestReads implements Fabric.ReadWatcher {
    private static final long SHED_AFTER_NANOS = MILLISECONDS.toNanos(1_000);
    private static final long SENT_ON_NANOS = MILLISECONDS.toNanos(500);
    private static final int USERNAME_BYTES = 6;

    private static final class Connection {
        final String username;
        final Map<Long, Long> readNanosById = new HashMap<>();
        long lastOrderNanos;

        Connection(String username) {
            this.username = username;
        }
    }

    private final Clock clock;
    private final List<InetSocketAddress> frontEnds;
    private final Map<Link, Connection> connections = new HashMap<>();

    RequestReads(Clock clock, List<InetSocketAddress> frontEnds) {
        this.clock = clock;
        this.frontEnds = frontEnds;
    }

    @Override
    public void onRead(InetSocketAddress server, Link link, byte[] frame) {
        if (!frontEnds.contains(server) || frame.length <= Envelope.MIN_REQUEST_BYTES) {
            return;
        }
        Connection connection = connections.get(link);
        if (frame[0] == Soup.LOGIN_REQUEST) {
            connections.putIfAbsent(link, new Connection(new String(frame, 1, USERNAME_BYTES, US_ASCII).strip()));
        } else if (frame[0] == Soup.UNSEQUENCED_DATA && connection != null) {
            UnsafeBuffer packet = new UnsafeBuffer(frame);
            connection.readNanosById.putIfAbsent(Envelope.requestId(packet, 1), clock.nanoTime());
            if (Envelope.isSheddable(packet, 1, frame.length - 1)) {
                connection.lastOrderNanos = clock.nanoTime();
            }
        }
    }

    /** It must have waited a second at one front end, or half of that before its session sent another order there. */
    boolean allowShedding(int sessionId, long clientOrderId) {
        return connections.values().stream()
                .filter(connection -> connection.username.equals(Integer.toString(sessionId)))
                .anyMatch(connection -> {
                    Long readNanos = connection.readNanosById.get(clientOrderId);
                    return readNanos != null
                            && (clock.nanoTime() - readNanos >= SHED_AFTER_NANOS
                                    || connection.lastOrderNanos - readNanos >= SENT_ON_NANOS);
                });
    }
}
