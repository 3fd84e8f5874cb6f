package meridian.frontend.common;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.Queue;
import meridian.delivery.ReplicaPair;
import meridian.platform.Clock;
import meridian.platform.Duty;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.Network;
import meridian.protocol.Channel;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.AccessChangingDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.TimelineEndedDecoder;
import meridian.protocol.soup.Notice;
import org.agrona.CloseHelper;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2IntCounterMap;

/** One thread of a front end whose clients only read: its links to two replicas, and the connections that it has accepted. */
public abstract class FrontEnd implements Duty {
    /** How far behind the venue a reader may be. */
    public static final long MAX_LAG_NANOS = MILLISECONDS.toNanos(2_000);

    /** A reader is told that it is behind a little sooner, so that it knows by then. */
    public static final long LATE_NANOS = MILLISECONDS.toNanos(1_900);

    private static final long BUSY_WAIT_NANOS = MICROSECONDS.toNanos(500);
    private static final long IDLE_WAIT_NANOS = MILLISECONDS.toNanos(10);
    /** With no client, only the links to the replicas have timers. */
    private static final long UNUSED_WAIT_NANOS = MILLISECONDS.toNanos(25);

    final ClientPort port;
    final Connections connections;
    final Logins logins;
    final Replays replays;
    /** Those that came after the newest moment whose output is known to be here, oldest first. */
    final Queue<Login> earlyLogins = new ArrayDeque<>();

    /** How many queries each account has with the replicas as a guest of some connection. */
    final Int2IntCounterMap guestQueries = new Int2IntCounterMap(0);

    private final ReplicaPair replicas;
    private final SupplyWatch watch;
    private final CyclePace pace;
    private final OtherFrontEnds others;
    private final AutoCloseable listener;
    private final AccessChangingDecoder accessChanging = new AccessChangingDecoder();
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private volatile boolean serving;
    private volatile long lagNanos;

    /** Null until it has first been prompt. */
    private Supply supply;

    private boolean anotherMayBeBetter;
    private boolean inDoubt;

    /**
     * No callback comes before the network is first polled.
     *
     * @param heartbeat in the clients' protocol; in place of a login it asks a front end whether it is available
     */
    @SuppressWarnings("this-escape")
    protected FrontEnd(ClientPort port, Network network, DirectBuffer heartbeat) {
        this.port = port;
        connections = new Connections(port::freePlacesPerThread, port.homes);
        long nowNanos = clock().nanoTime();
        replicas = new ReplicaPair(port.node, network, port.role.behind(), port.add(this), port.delivery, new Output());
        watch = new SupplyWatch(
                replicas, port.node.site().nodes(port.role.behind()).size(), nowNanos);
        others = new OtherFrontEnds(port, network, heartbeat);
        pace = new CyclePace(nowNanos);
        logins = new Logins(nowNanos);
        replays = new Replays(replicas::replay, port.replayed, nowNanos);
        listener = network.listenWithOthers(port.node.config().serviceAddress(port.role), port.wire, new Sockets());
    }

    protected abstract ClientConnection accept(Link link);

    /** Certified output of the role's channel, in order. Clients are sent it later, between records. */
    protected void onOutput(int key, long number, DirectBuffer message, int offset, int length) {}

    /** Output has been missed within a timeline. The clients stay, and must be sent what they lack from replays. */
    protected void onSkip() {}

    /** A timeline has ended, and every client has been dropped. Forget whatever was built from the output before. */
    protected void onGap() {}

    /** The role's own work in each cycle. */
    protected int poll(long nowNanos) {
        return 0;
    }

    /** The same once the clients have been served. */
    protected int afterServing() {
        return 0;
    }

    /** A thread with thousands of clients may then visit each less often, but not less often than this. */
    protected final void spaceVisitsUpTo(long intervalNanos) {
        connections.longestIntervalNanos = intervalNanos;
    }

    /** Whether the role has work that only waits for a moment to pass. */
    protected boolean hasWorkLeft() {
        return false;
    }

    /** How many turns each kind of bounded work has in this cycle. */
    protected final int turns() {
        return pace.turns();
    }

    public final ReplicaPair replicas() {
        return replicas;
    }

    public final Clock clock() {
        return port.node.clock();
    }

    @Override
    public final int doWork(long nowNanos) {
        pace.beginCycle(nowNanos);
        int turns = pace.turns();
        // A front end that is cut off would go on sending heartbeats, and its clients would take it for a quiet market.
        Supply found = watch.judge(nowNanos, !earlyLogins.isEmpty());
        if (supply != null || found == Supply.PROMPT) {
            inDoubt = found.mayBeOwn || watch.hasDoubts(nowNanos);
            others.poll(nowNanos, inDoubt);
            boolean isLeftBehind = found != Supply.PROMPT && port.node.isSiteStranded();
            lagNanos = nowNanos - watch.asOfNanos(Cursor.NOTHING_UNSENT);
            onSupply(found, isLeftBehind || (found.mayBeOwn && others.oneMayBeBetter()));
        }
        while (!earlyLogins.isEmpty() && !earlyLogins.element().awaitsOutput()) {
            earlyLogins.remove().poll();
        }
        int work = poll(nowNanos)
                + connections.poll(nowNanos, turns)
                + logins.poll(nowNanos, turns)
                + replays.poll(nowNanos)
                + afterServing();
        replicas.poll(nowNanos);
        return work;
    }

    @Override
    public final long idleNanos() {
        if (hasWorkLeft() || connections.anyDue() || logins.anyWaiting()) {
            return BUSY_WAIT_NANOS;
        }
        return connections.isEmpty() ? UNUSED_WAIT_NANOS : IDLE_WAIT_NANOS;
    }

    @Override
    public void close() {
        serving = false;
        CloseHelper.close(listener);
        connections.forEach(ClientConnection::close);
        others.close();
        replicas.close();
    }

    /** For any thread. */
    final boolean isServing() {
        return serving;
    }

    /** For any thread. It errs on the long side. */
    final long lagNanos() {
        return lagNanos;
    }

    /** Whether the output has come of all that was sequenced by that moment. It knows that a fifth of a second later. */
    public final boolean isUpToDateAsOf(long thenNanos) {
        return watch.hasOutputAsOf(thenNanos);
    }

    /**
     * A client that has been sent the output up to that venue time has all that was sequenced by this moment.
     *
     * @param venueNanos may be {@link Cursor#NOTHING_UNSENT}
     */
    final long asOfNanos(long venueNanos) {
        return watch.asOfNanos(venueNanos);
    }

    /** Such a client is at least so far behind, unless the venue has stopped. */
    public final long leastLagNanos(long venueNanos) {
        return watch.leastAgeNanos(Math.min(venueNanos, replicas.venueNanos()));
    }

    final Supply supply() {
        return supply;
    }

    /** Sooner than it tells its own clients, or of two front ends with the same trouble the first would send its clients to the second. */
    final boolean isAvailable() {
        return serving && !inDoubt;
    }

    final boolean anotherMayBeBetter() {
        return anotherMayBeBetter;
    }

    private void onSupply(Supply found, boolean mayDoBetter) {
        boolean prompt = found == Supply.PROMPT;
        if (serving && !prompt) {
            port.node.admin().event("stopped_serving", replicas.position(), port.role.label() + ": " + found.trouble);
        }
        boolean isNews = serving != prompt || mayDoBetter != anotherMayBeBetter;
        supply = found;
        anotherMayBeBetter = mayDoBetter;
        if (isNews) {
            serving = prompt;
            connections.forEach(ClientConnection::onSupplyChanged);
        }
    }

    private void dropAll() {
        connections.forEach(ClientConnection::sendAway);
    }

    private final class Output implements ReplicaPair.Listener {
        private boolean started;

        @Override
        public void onStart(long sequence) {
            if (started) {
                dropAll();
                onGap();
            }
            started = true;
        }

        /** Any client may have lost its access in what was missed. */
        @Override
        public void onSkip(long sequence) {
            connections.forEach(ClientConnection::checkAccess);
            FrontEnd.this.onSkip();
        }

        @Override
        public void onNewTimeline() {
            connections.forEach(
                    client -> client.drop(Notice.Code.TRY_AGAIN, "the venue has restarted; log in again and resume"));
            onGap();
        }

        @Override
        public void onMessage(int key, long number, DirectBuffer message, int offset, int length) {
            pace.onIntake(length);
            if (key != Channel.ACCESS_KEY) {
                onOutput(key, number, message, offset, length);
            } else if (Envelope.templateId(message, offset) == TimelineEndedDecoder.TEMPLATE_ID) {
                onNewTimeline();
            } else {
                int sessionId = accessChanging
                        .wrapAndApplyHeader(message, offset, header)
                        .sessionId();
                connections.forEach(client -> client.onAccessChanging(sessionId));
            }
        }
    }

    private final class Sockets implements LinkHandler {
        @Override
        public void onOpen(Link link) {
            if (supply == null) {
                link.close();
                return;
            }
            ClientConnection connection = accept(link);
            link.attach(connection);
            connections.add(connection);
        }

        @Override
        public void onFrame(Link link, DirectBuffer frame, int offset, int length) {
            ((ClientConnection) link.attachment()).receive(frame, offset, length);
        }

        @Override
        public boolean knows(Object source) {
            return port.homes.isAnybodysHome(source);
        }

        @Override
        public int freePlaces() {
            return port.freePlacesPerThread() - connections.strangers();
        }

        @Override
        public void onClose(Link link, String reason) {
            if (link.attachment() instanceof ClientConnection connection) {
                connections.remove(connection);
                connection.end();
            }
        }
    }
}
