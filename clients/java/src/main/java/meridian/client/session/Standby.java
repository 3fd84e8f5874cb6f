package meridian.client.session;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import meridian.client.connection.ServerRota;
import meridian.platform.net.ClientNetwork;

/**
 * Under TLS, a scout that waits at another gateway while all is well. No machine makes the handshakes of a dead gateway's sessions within
 * the time that an order may wait, so they are made beforehand, and far enough apart to delay nobody.
 */
final class Standby {
    private static final long SHORTEST_REST_NANOS = SECONDS.toNanos(2);
    private static final long FIRST_REST_NANOS = SECONDS.toNanos(9);

    /** Longer, since a gateway's failure takes thousands of standbys at once. */
    private static final long USUAL_REST_NANOS = SECONDS.toNanos(20);

    /** Where there are too few places, each standby that comes back displaces another. */
    private static final long CROWDED_REST_NANOS = SECONDS.toNanos(640);

    private final ServerRota rota;
    private final Function<InetSocketAddress, GatewayConnection> dial;
    private final SplittableRandom jitter;

    private GatewayConnection scout;
    private boolean resting;
    private long dueNanos;
    private long longestRestNanos = FIRST_REST_NANOS;
    private int losses;

    Standby(ServerRota rota, Function<InetSocketAddress, GatewayConnection> dial, int sessionId) {
        this.rota = rota;
        this.dial = dial;
        jitter = new SplittableRandom(-sessionId);
    }

    /** Only while the session is being served. */
    void poll(InetSocketAddress home, ClientNetwork network, long nowNanos) {
        if (scout != null) {
            scout.keepAlive(nowNanos);
        } else if (!resting) {
            resting = true;
            dueNanos = nowNanos + jitter.nextLong(SHORTEST_REST_NANOS, longestRestNanos);
            longestRestNanos = Math.max(longestRestNanos, USUAL_REST_NANOS);
        } else if (nowNanos - dueNanos >= 0 && !network.isBusyWithHandshakes()) {
            List<InetSocketAddress> others = candidates(home);
            keep(dial.apply(others.get(losses % others.size())));
        }
    }

    /** On other machines, if there are any, since a machine's gateways are lost together. */
    private List<InetSocketAddress> candidates(InetSocketAddress home) {
        List<InetSocketAddress> others = rota.othersThan(home);
        List<InetSocketAddress> elsewhere = others.stream()
                .filter(other -> !other.getHostString().equals(home.getHostString()))
                .toList();
        return elsewhere.isEmpty() ? others : elsewhere;
    }

    /** @param spare may be null */
    void keep(GatewayConnection spare) {
        scout = spare;
        resting = false;
    }

    /** Null if there is none. */
    GatewayConnection take() {
        GatewayConnection taken = scout;
        scout = null;
        return taken;
    }

    void onEnded() {
        GatewayConnection ended = take();
        losses++;
        longestRestNanos =
                ended.wasCrowdedOut() ? Math.min(2 * longestRestNanos, CROWDED_REST_NANOS) : USUAL_REST_NANOS;
    }
}
