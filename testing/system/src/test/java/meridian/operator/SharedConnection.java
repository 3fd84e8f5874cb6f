package meridian.operator;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import meridian.client.query.GuestQueries;
import meridian.client.query.SharedQueries;
import meridian.platform.Clock;
import meridian.platform.net.ClientNetwork;
import meridian.platform.net.NettyClientNetwork;
import meridian.protocol.TimelineName;

/** One connection for any session's queries, with its thread. */
final class SharedConnection implements AutoCloseable {
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final ClientNetwork network = new NettyClientNetwork();
    private final SharedQueries connection;
    private volatile boolean isClosed;

    SharedConnection(List<InetSocketAddress> frontEnds, int sessionId, String password) {
        connection = new SharedQueries(network, Clock.SYSTEM, frontEnds, sessionId, password, tasks::add);
        new Thread(this::run).start();
    }

    /** The guest cannot fall back on a connection of its own. */
    GuestQueries guest(int sessionId, String password) {
        return guest(sessionId, password, TimelineName.NONE);
    }

    GuestQueries guest(int sessionId, String password, long timeline) {
        return new GuestQueries(
                new GuestQueries.Route(() -> connection, null),
                sessionId,
                password,
                timeline,
                System.nanoTime() + TimeUnit.MINUTES.toNanos(1));
    }

    private void run() {
        try (network;
                connection) {
            for (; !isClosed; network.poll(connection.idleNanos())) {
                while (!tasks.isEmpty()) {
                    tasks.remove().run();
                }
                connection.doWork(System.nanoTime());
            }
        }
    }

    @Override
    public void close() {
        isClosed = true;
    }
}
