package meridian.client.connection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.net.InetSocketAddress;
import java.util.List;
import meridian.platform.Clock;
import meridian.platform.Duty;
import meridian.platform.net.ClientNetwork;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.Wire;
import meridian.protocol.soup.Notice;
import meridian.protocol.soup.OrderEntry;
import org.agrona.DirectBuffer;

/** Keeps a connection to one of a role's replicas, and moves to the next when it closes. One that falls silent or says that it is
 * unavailable is left only for one that is better. In FIX a silent one is left at once, and a better one is looked for if the next is silent too. */
public abstract class ReplicaConnection implements Duty {
    /**
     * Longer than the second between FIX heartbeats, and than most attempts take. Short enough to have caught up at another
     * replica within two seconds.
     */
    private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(1250);

    /** A connection that is silent for this long is given up even with nowhere better to go, since only it may be dead. */
    private static final long DEAD_NANOS = SECONDS.toNanos(5);

    /** What a stall of this thread counts for. If it began the wait afresh, a thread that keeps stalling would never leave a dead server. */
    private static final long SILENCE_PER_STALL_NANOS = MILLISECONDS.toNanos(150);

    private static final long HEARTBEAT_NANOS = MILLISECONDS.toNanos(900);
    private static final long IDLE_NANOS = MILLISECONDS.toNanos(10);
    private static final String SILENT = "the replica is silent";

    protected final Clock clock;

    private final ClientNetwork network;
    private final Wire wire;
    private final ServerRota rota;
    private final boolean hasAChoice;
    private final int refusalsTolerated;
    private final ConnectionListener listener;
    private final LinkHandler handler = new Handler();
    private final Backoff backoff;

    private final Search search;
    private final LagWatch lag;

    /** A FIX Logon is sequenced. So this doubles while those are given up for silence, or a slow venue would never be logged on to. */
    private long attemptNanos = PATIENCE_NANOS;

    /** Null unless the replica has said that it is unavailable. */
    private Notice unavailable;

    private InetSocketAddress replica;
    private Link link;
    /** It has left a silent replica, and has no time to wait as long for another. */
    private boolean hurried;

    private boolean hasSaidUnavailable;
    private boolean scoutHeardOfRecovery;
    private boolean opened;
    private boolean loggedIn;
    private boolean closed;
    private int refusalsLeft;
    private long connectAtNanos;
    private long cycleAtNanos;
    private long heardAtNanos;
    private long sentAtNanos;
    private long clockSentAtNanos;

    /** No callback comes before the first {@link #doWork}. */
    @SuppressWarnings("this-escape")
    protected ReplicaConnection(
            ClientNetwork network,
            Clock clock,
            Wire wire,
            List<InetSocketAddress> replicas,
            int sessionId,
            ConnectionListener listener) {
        replicas.forEach(network::requireSafe);
        this.network = network;
        this.clock = clock;
        this.wire = wire;
        this.rota = new ServerRota(replicas, sessionId);
        refusalsLeft = refusalsTolerated = 2 * replicas.size();
        hasAChoice = replicas.size() > 1;
        this.listener = listener;
        connectAtNanos = clock.nanoTime();
        cycleAtNanos = connectAtNanos;
        lag = new LagWatch(connectAtNanos);
        backoff = new Backoff(connectAtNanos * 31 + sessionId);
        search = new Search(network, wire, rota, replicas.size(), backoff, this::onScoutsAnswer, handler);
    }

    protected abstract void sendLogin();

    protected abstract void sendHeartbeat();

    /** A client that follows a stream asks here to be given this reading of its clock back, for {@link #onUpToDateAsOf}. */
    protected void sendClock(long millis) {}

    /** @param millis a reading of its clock, or 0 if the front end only shows that it will give some */
    protected final void onUpToDateAsOf(long millis) {
        lag.onProof(millis);
        reviewLag(clock.nanoTime()); // A slow listener can make one read last for seconds.
    }

    protected abstract void onFrame(DirectBuffer frame, int offset, int length);

    /** Whether it is logged in just now. */
    public final boolean connected() {
        return loggedIn;
    }

    /** For a client that follows a stream: all has come that was sequenced by this moment of its clock's {@code nanoTime}. */
    public final long upToDateAsOfNanos() {
        return lag.asOfNanos();
    }

    /** Whether this connection has said anything of that. A front end for market data of release 0.4.0 never does. */
    public final boolean isToldItsLag() {
        return loggedIn && lag.isJudging();
    }

    /** The replica that is being used or tried. */
    public final InetSocketAddress replica() {
        return replica;
    }

    @Override
    public final int doWork(long nowNanos) {
        // If this process has not been listening, the silence says nothing about the replica.
        if (nowNanos - cycleAtNanos > Math.max(patienceNanos() / 2, SILENCE_PER_STALL_NANOS)) {
            heardAtNanos += nowNanos - cycleAtNanos - SILENCE_PER_STALL_NANOS;
        }
        cycleAtNanos = nowNanos;
        if (link == null) {
            return closed || nowNanos - connectAtNanos < 0 ? 0 : connect(nowNanos);
        }
        // A handshake has a deadline of its own, and a search goes on beside it. A new one would only add to its queue.
        boolean isSoup = wire == Wire.SOUP;
        boolean keepsHandshake = isSoup && network.isEncrypted() && !opened;
        if (!keepsHandshake
                && nowNanos - heardAtNanos > (isSoup ? DEAD_NANOS : loggedIn ? PATIENCE_NANOS : attemptNanos)) {
            attemptNanos = loggedIn ? attemptNanos : Math.min(2 * attemptNanos, DEAD_NANOS);
            hurried = attemptNanos <= 2 * PATIENCE_NANOS;
            moveOn(SILENT);
            return 1;
        }
        reviewSearch(nowNanos);
        if (loggedIn && nowNanos - clockSentAtNanos >= HEARTBEAT_NANOS) {
            clockSentAtNanos = nowNanos;
            sendClock(lag.readingMillis(nowNanos));
        }
        if (loggedIn && nowNanos - sentAtNanos > HEARTBEAT_NANOS) {
            sendHeartbeat();
        }
        link.flush();
        reviewLag(nowNanos);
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
            connectAtNanos = cycleAtNanos + (rota.failed() ? backoff.next() : 0);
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
        hurried = false;
        rota.succeeded();
        backoff.reset();
        attemptNanos = PATIENCE_NANOS;
        lag.onLoggedIn(cycleAtNanos);
        clockSentAtNanos = cycleAtNanos - HEARTBEAT_NANOS;
        listener.onConnected(replica);
    }

    protected final void sendFrame(DirectBuffer frame, int offset, int length) {
        if (link != null) {
            link.send(frame, offset, length);
            sentAtNanos = cycleAtNanos;
        }
    }

    /** @param notice {@code available} or {@code unavailable} */
    final void onSupply(Notice notice) {
        scoutHeardOfRecovery = false;
        unavailable = notice.code() == Notice.Code.UNAVAILABLE ? notice : null;
        if (unavailable != null) {
            hasSaidUnavailable = true;
            listener.onUnavailable(replica, notice.text());
        } else {
            reviewLag(clock.nanoTime());
        }
    }

    /** A reader that is only behind looks for no other front end, since the cause may well be its own. */
    private void reviewLag(long nowNanos) {
        if (hasSaidUnavailable == (unavailable != null || (loggedIn && lag.isBehind(nowNanos)))) {
            return;
        }
        hasSaidUnavailable = !hasSaidUnavailable;
        if (hasSaidUnavailable) {
            listener.onUnavailable(replica, "what has come here may be over 2 s behind the venue");
        } else {
            listener.onAvailable(replica);
        }
    }

    /** Over SoupBinTCP a front end speaks four times a second. A machine accepts connections at once, however busy its front end is. */
    private long patienceNanos() {
        if (loggedIn) {
            return wire == Wire.SOUP ? OrderEntry.PATIENCE_NANOS : PATIENCE_NANOS;
        }
        boolean isUnreached = link != null && !opened && !(network.isEncrypted() && link.isHandshaking());
        return hasAChoice && (isUnreached || (hurried && wire != Wire.SOUP))
                ? Search.HEAD_START_NANOS
                : wire == Wire.SOUP ? PATIENCE_NANOS : attemptNanos;
    }

    private void reviewSearch(long nowNanos) {
        if (nowNanos - heardAtNanos > patienceNanos()) {
            search.poll(nowNanos, replica, 0);
        } else if (unavailable != null) {
            search.poll(nowNanos, replica, MILLISECONDS.toNanos(unavailable.number()));
        } else {
            search.stop();
        }
    }

    /** Soon any front end that answers is better than one that does not. Its doubts may come only from the crowd that is moving there. */
    private boolean onScoutsAnswer(InetSocketAddress other, Link scout, boolean available) {
        long silentNanos = cycleAtNanos - heardAtNanos;
        boolean silent = silentNanos > patienceNanos() + (available ? 0 : OrderEntry.PATIENCE_NANOS / 2);
        if (!silent && !(available && unavailable != null)) {
            return false;
        }
        // If its own front end has recovered, the scout may hear so first. A login that is given up may not be had
        // again.
        if (!silent && other.equals(replica) && !scoutHeardOfRecovery) {
            scoutHeardOfRecovery = true;
            return false;
        }
        String reason = silent ? SILENT : unavailable.text();
        InetSocketAddress left = replica;
        hurried = false;
        disconnect();
        replica = other;
        heardAtNanos = cycleAtNanos;
        link = wire == Wire.SOUP ? scout : network.connect(other, wire, handler);
        handler.onOpen(scout);
        listener.onDisconnected(left, reason);
        return wire == Wire.SOUP;
    }

    private int connect(long nowNanos) {
        heardAtNanos = nowNanos;
        InetSocketAddress next = rota.next();
        replica = next.equals(replica) ? rota.next() : next; // A search may have brought it here out of turn.
        link = network.connect(replica, wire, handler);
        return 1;
    }

    private void disconnect() {
        loggedIn = opened = hasSaidUnavailable = false;
        unavailable = null;
        search.stop();
        if (link != null) {
            link.close();
            link = null;
        }
    }

    private final class Handler implements LinkHandler {
        @Override
        public void onOpen(Link made) {
            if (made == link) {
                opened = true;
                heardAtNanos = cycleAtNanos;
                sendLogin();
                made.flush();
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
