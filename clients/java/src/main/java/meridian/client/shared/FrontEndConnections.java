package meridian.client.shared;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;

/** The shared connections to one front end, and which of them takes the next channel. */
final class FrontEndConnections {
    /** One that does not share is asked again after this long, since it may have been upgraded. */
    private static final long REFUSAL_NANOS = SECONDS.toNanos(10);

    final SharingNetwork network;
    final InetSocketAddress address;

    private final List<SharedConnection> connections = new ArrayList<>();
    private boolean hasRefused;
    private long refusedNanos;

    FrontEndConnections(SharingNetwork network, InetSocketAddress address) {
        this.network = network;
        this.address = address;
    }

    void place(DialledLink link) {
        long nowNanos = network.clock.nanoTime();
        if (hasRefused && nowNanos - refusedNanos < REFUSAL_NANOS) {
            link.connectAlone();
            return;
        }
        for (SharedConnection connection : connections) {
            if (connection.takesAnother(nowNanos) && (!link.isScout || connection.suitsAScout(nowNanos))) {
                connection.add(link);
                return;
            }
        }
        SharedConnection fresh = new SharedConnection(this);
        connections.add(fresh);
        fresh.add(link);
    }

    void onAnswer(boolean shares) {
        if (hasRefused == shares) {
            network.countFrontEndThatDoesNotShare(shares ? -1 : 1);
        }
        hasRefused = !shares;
        refusedNanos = network.clock.nanoTime();
    }

    /** It takes no more channels. */
    void remove(SharedConnection connection) {
        connections.remove(connection);
    }
}
