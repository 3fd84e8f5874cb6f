package meridian.client.connection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.net.InetSocketAddress;
import java.util.List;
import meridian.platform.Clock;
import meridian.platform.Duty;
import meridian.platform.net.ClientNetwork;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.Wire;
import org.agrona.DirectBuffer;

/** Keeps a connection to one of a role's replicas, and moves to the next when it closes or falls silent. */
public abstract class ReplicaConnection implements Duty {
    /**
     * Longer than the second between FIX heartbeats, and than a login is held up after a wrong password. Short enough to have
     * caught up at another replica within two seconds.
     */
    private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(1250);

    private static final long HEARTBEAT_NANOS = MILLISECONDS.toNanos(900);
    private static final long IDLE_NANOS = MILLISECONDS.toNanos(10);

    protected final Clock clock;

    private final ClientNetwork network;
    private final Wire wire;
    private final ServerRota rota;
    private final int refusalsTolerated;
    private final ConnectionListener listener;
    private final LinkHandler handler = new Handler();
    private InetSocketAddress replica;
    private Link link;
    private boolean loggedIn;
    private boolean closed;
    private int refusalsLeft;
    private long connectAtNanos;
    private long cycleAtNanos;
    private long heardAtNanos;
    private long sentAtNanos;

    protected ReplicaConnection(
            ClientNetwork network,
            Clock clock,
            Wire wire,
            List<InetSocketAddress> replicas,
            int sessionId,
            ConnectionListener listener) {
        this.network = network;
        this.clock = clock;
        this.wire = wire;
        this.rota = new ServerRota(replicas, sessionId);
        refusalsLeft = refusalsTolerated = 2 * replicas.size();
        this.listener = listener;
        connectAtNanos = clock.nanoTime();
        cycleAtNanos = connectAtNanos;
    }

    protected abstract void sendLogin();

    protected abstract void sendHeartbeat();

    protected abstract void onFrame(DirectBuffer frame, int offset, int length);

    /** Whether it is logged in just now. */
    public final boolean connected() {
        return loggedIn;
    }

    /** The replica that is being used or tried. */
    public final InetSocketAddress replica() {
        return replica;
    }

    @Override
    public final int doWork(long nowNanos) {
        // If this process has not been listening, the silence says nothing about the replica.
        if (nowNanos - cycleAtNanos > PATIENCE_NANOS / 2) {
            heardAtNanos = nowNanos;
        }
        cycleAtNanos = nowNanos;
        if (link == null) {
            return closed || nowNanos - connectAtNanos < 0 ? 0 : connect(nowNanos);
        }
        if (nowNanos - heardAtNanos > PATIENCE_NANOS) {
            moveOn("the replica is silent");
            return 1;
        }
        if (loggedIn && nowNanos - sentAtNanos > HEARTBEAT_NANOS) {
            sendHeartbeat();
        }
        link.flush();
        return 0;
    }

    @Override
    public final long idleNanos() {
        return IDLE_NANOS;
    }

    @Override
    public final void close() {
        closed = true;
        disconnect();
    }

    /** Gives up on the present replica and goes to the next. */
    public final void moveOn(String reason) {
        if (link != null) {
            disconnect();
            connectAtNanos = cycleAtNanos + rota.failed();
            listener.onDisconnected(replica, reason);
        }
    }

    /** One refusal is not final: a replica that is a moment behind may not have seen the session opened. */
    protected final void onNotAuthorized(String reason) {
        moveOn(reason);
        if (--refusalsLeft == 0) {
            giveUp(reason);
        }
    }

    protected final void giveUp(String reason) {
        if (!closed) {
            close();
            listener.onFailed(reason);
        }
    }

    /** False once the connection has been given up or the client closed, which a listener may do in the middle of a read. */
    protected final boolean hasLink() {
        return link != null;
    }

    protected final void onLoggedIn() {
        refusalsLeft = refusalsTolerated;
        loggedIn = true;
        rota.succeeded();
        listener.onConnected(replica);
    }

    protected final void sendFrame(DirectBuffer frame, int offset, int length) {
        if (link != null) {
            link.send(frame, offset, length);
            sentAtNanos = cycleAtNanos;
        }
    }

    private int connect(long nowNanos) {
        heardAtNanos = nowNanos;
        replica = rota.next();
        link = network.connect(replica, wire, handler);
        return 1;
    }

    private void disconnect() {
        loggedIn = false;
        if (link != null) {
            link.close();
            link = null;
        }
    }

    private final class Handler implements LinkHandler {
        @Override
        public void onOpen(Link opened) {
            if (opened == link) {
                sendLogin();
                opened.flush();
            }
        }

        @Override
        public void onFrame(Link from, DirectBuffer frame, int offset, int length) {
            if (from == link) {
                heardAtNanos = cycleAtNanos;
                ReplicaConnection.this.onFrame(frame, offset, length);
            }
        }

        @Override
        public void onClose(Link ended, String reason) {
            if (ended == link) {
                moveOn(reason);
            }
        }
    }
}
