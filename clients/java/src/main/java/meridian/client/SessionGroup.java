package meridian.client;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import meridian.client.shared.DutyLoop;
import meridian.client.shared.SharingNetwork;
import meridian.platform.Clock;
import meridian.platform.net.ClientNetwork;
import meridian.platform.net.NettyClientNetwork;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One thread, and a few shared connections, for any number of {@link TraderClient}s. Each still has its own login, numbers and window, and
 * ends by itself. All their listeners and futures are called on this thread, which none may block.
 */
public final class SessionGroup implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SessionGroup.class);

    private final DutyLoop loop;
    private final Thread thread;
    private final Set<SessionCalls> members = ConcurrentHashMap.newKeySet();
    private volatile boolean hasEnded;
    private volatile Throwable failure;

    public SessionGroup() {
        this(NettyClientNetwork::new);
    }

    /** @param network such as one that speaks TLS. It takes the place of those in the sessions' configurations */
    public SessionGroup(Supplier<ClientNetwork> network) {
        this("meridian-sessions", new SharingNetwork(network.get(), Clock.SYSTEM));
    }

    SessionGroup(String threadName, ClientNetwork network) {
        loop = new DutyLoop(network);
        thread = NettyClientNetwork.newPollingThread(threadName, this::run);
        thread.setDaemon(true);
        thread.start();
    }

    private void run() {
        try {
            loop.run();
        } catch (Throwable e) {
            failure = e;
            LOG.error("{} failed", thread.getName(), e);
        }
        hasEnded = true;
        members.forEach(member -> member.onThreadEnded(failure));
    }

    DutyLoop loop() {
        return loop;
    }

    boolean isItsThread() {
        return Thread.currentThread() == thread;
    }

    void join(SessionCalls member) {
        members.add(member);
        if (hasEnded) {
            member.onThreadEnded(failure);
        }
    }

    void leave(SessionCalls member) {
        members.remove(member);
    }

    /** Logs all its sessions out at once. Requests without an outcome fail with {@link SessionException}. */
    @Override
    public void close() {
        loop.stop();
        if (!isItsThread()) {
            try {
                thread.join();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        }
    }
}
