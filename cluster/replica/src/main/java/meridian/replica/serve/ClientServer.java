package meridian.replica.serve;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import meridian.core.view.SessionView;
import meridian.platform.Admin;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.Wire;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.soup.Notice;
import meridian.replica.ReplicaContext;
import org.agrona.CloseHelper;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2IntCounterMap;

/** The service port of a role that only reads: risk, market data or drop copy. */
public final class ClientServer implements LinkHandler, AutoCloseable {
    /** Longer than an election, after which every replica is current again and moving would have gained nothing. */
    private static final long MAX_STALLED_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    /** Much longer: a rush puts all replicas behind at once, and clients that move then only add replays to it. */
    private static final long MAX_BEHIND_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final ReplicaContext replica;
    private final int maxClients;
    private final int maxPerAccount;
    private final Int2IntCounterMap placesByOwner = new Int2IntCounterMap(0);
    private final BiFunction<ClientServer, Link, ClientConnection> accept;
    private final LoginThrottle throttle = new LoginThrottle();
    private final List<ClientConnection> connections = new ArrayList<>();
    private final AtomicLong clients = new AtomicLong();
    private final AtomicLong slowClients = new AtomicLong();
    private final AutoCloseable listener;
    private long currentAtNanos;
    private long progressAtNanos;
    private long certified;
    private boolean refusing;

    public ClientServer(
            ReplicaContext replica,
            Wire wire,
            int maxClients,
            int maxPerAccount,
            BiFunction<ClientServer, Link, ClientConnection> accept) {
        this.replica = replica;
        this.maxClients = maxClients;
        this.maxPerAccount = maxPerAccount;
        this.accept = accept;
        this.currentAtNanos = nowNanos();
        this.progressAtNanos = currentAtNanos;
        this.listener = replica.network().listen(replica.node().config().serviceAddress(), wire, this);
        Admin admin = replica.node().admin();
        admin.gauge("clients", "Client connections", clients::get);
        admin.counter("slow_clients_dropped", "Clients dropped for not reading", slowClients::get);
    }

    public int poll(long nowNanos) {
        if (replica.current()) {
            currentAtNanos = nowNanos;
        }
        if (replica.current() || replica.certified() > certified) {
            certified = replica.certified();
            progressAtNanos = nowNanos;
        }
        // A replica that is cut off would go on sending heartbeats, and its clients would take it for a quiet market.
        refusing = nowNanos - progressAtNanos > MAX_STALLED_NANOS || nowNanos - currentAtNanos > MAX_BEHIND_NANOS;
        int work = 0;
        for (int index = 0; index < connections.size(); index++) {
            ClientConnection connection = connections.get(index);
            if (refusing) {
                connection.drop(Notice.Code.CUT_OFF, "this replica is behind; use another");
            } else {
                work += connection.poll(nowNanos);
            }
        }
        return work;
    }

    @Override
    public void onOpen(Link link) {
        if (refusing || connections.size() == maxClients) {
            link.close();
            return;
        }
        ClientConnection connection = accept.apply(this, link);
        link.attach(connection);
        connections.add(connection);
        clients.set(connections.size());
    }

    @Override
    public void onFrame(Link link, DirectBuffer frame, int offset, int length) {
        ((ClientConnection) link.attachment()).receive(frame, offset, length);
    }

    @Override
    public void onClose(Link link, String reason) {
        if (link.attachment() instanceof ClientConnection connection && connections.remove(connection)) {
            if (connection.owner() != null) {
                placesByOwner.decrementAndGet(ownerKey(connection.owner()));
            }
            connection.onClosed();
            clients.set(connections.size());
        }
    }

    @Override
    public void close() {
        refusing = true;
        CloseHelper.close(listener);
        connections.forEach(ClientConnection::close);
    }

    /** Counts one more connection of the session's account, unless it has too many. */
    boolean tryTakePlace(SessionView session) {
        if (placesByOwner.get(ownerKey(session)) == maxPerAccount) {
            return false;
        }
        placesByOwner.incrementAndGet(ownerKey(session));
        return true;
    }

    /** Only a trader has an account. Any other session is counted by itself. */
    private static int ownerKey(SessionView session) {
        return session.kind() == SessionKind.Trader ? session.accountId() : -session.id();
    }

    int maxPerAccount() {
        return maxPerAccount;
    }

    ReplicaContext replica() {
        return replica;
    }

    long nowNanos() {
        return replica.node().clock().nanoTime();
    }

    LoginThrottle throttle() {
        return throttle;
    }

    void countSlowClient() {
        slowClients.incrementAndGet();
    }
}
