package meridian.gateway.clients;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import meridian.gateway.venue.VenueFeed;
import meridian.platform.Duty;
import meridian.platform.Node;
import meridian.platform.net.Network;
import meridian.platform.net.Wire;
import meridian.protocol.soup.Notice;
import meridian.protocol.soup.Notice.Code;
import meridian.protocol.soup.OrderEntry;
import meridian.stream.ingress.Ingress;
import org.agrona.CloseHelper;

/** A duty that has clients' sockets: requests go from here into the sequence, and responses back out. */
public final class FrontDesk implements Duty {
    /** A client that wrote to us just as such a stall began is about to run out of patience. */
    private static final long STALL_NANOS = OrderEntry.PATIENCE_NANOS - MILLISECONDS.toNanos(100);
    /** Some transports free a port only in the poll after its listener is closed. */
    private static final long RELISTEN_NANOS = MILLISECONDS.toNanos(20);

    private static final long SETTLING_NANOS = MILLISECONDS.toNanos(500);
    private static final long SHEDDING_NANOS = SECONDS.toNanos(1);
    private static final Notice STOPPING = new Notice(Code.DRAINING, 0, "this gateway is being stopped; go to another");
    private static final Notice BEHIND = new Notice(Code.CUT_OFF, 0, "this gateway is far behind; go to another");

    private final Reception reception;
    private final Node node;
    private final Network network;
    private final DeskStatus status;
    private final Connections connections;
    private final Intake intake;
    private final Health health;
    private final long maxConnections;
    private final Consumer<Connection> visitor = this::visit;

    private volatile VenueFeed newestFeed;
    private volatile Drain drain;

    private Sessions sessions; // None while the replica is rebuilding.
    private AutoCloseable listener;
    private ClientPackets packets;
    private boolean cutOff;
    /** Only while far behind. It is gradual, since losing some clients may be enough to catch up. */
    private Drain shedding;

    private long steppedNanos;
    private long unlistenedNanos;

    FrontDesk(Reception reception, Network network, Ingress ingress, DeskStatus status, OutcomeTimer timer) {
        this.reception = reception;
        this.status = status;
        node = reception.node();
        this.network = network;
        long nowNanos = node.clock().nanoTime();

        maxConnections = reception.connectionsPerDesk();
        connections = new Connections(status, maxConnections, this::hasRoomForMore, nowNanos);
        intake = new Intake(ingress, timer, nowNanos);
        health = new Health(new PeerGateways(reception, network), intake, nowNanos);
        steppedNanos = nowNanos;
        unlistenedNanos = nowNanos - RELISTEN_NANOS;
    }

    /** For any thread. */
    public void follow(VenueFeed feed) {
        newestFeed = feed;
    }

    @Override
    public int doWork(long nowNanos) {
        boolean stalled = nowNanos - connections.nowNanos() > STALL_NANOS;
        connections.startCycle(nowNanos);
        if (stalled) {
            refuseStaleLogins();
        }
        intake.poll(nowNanos); // First, so that requests just read do not wait for this cycle's writes.
        int work = 0;
        if (sessions != null) {
            work += sessions.poll() + sessions.logins().poll(nowNanos, health);
        }
        if (nowNanos - steppedNanos >= Connections.STEP_NANOS) {
            steppedNanos = nowNanos;
            step(nowNanos);
        }
        connections.flush();
        return work + intake.admission().giveTurns();
    }

    @Override
    public long idleNanos() {
        return Math.max(0, Math.min(Connections.STEP_NANOS, intake.nanosUntilSend(connections.nowNanos())));
    }

    @Override
    public void close() {
        intake.close();
    }

    private void step(long nowNanos) {
        changeFeed();
        VenueFeed.Progress progress = sessions == null ? null : sessions.feed().progress();
        if (progress != null) {
            intake.setVenueNanos(progress.venueNanosAt(nowNanos));
        }
        int sessionCount = sessions == null ? 0 : sessions.size();
        health.review(nowNanos, progress, sessionCount);
        actOnHealth(nowNanos);
        if (progress != null) {
            intake.keepPace(nowNanos, progress, health, sessionCount);
        }

        Drain draining = drain;
        if (progress == null || cutOff || shedding != null || draining != null || isFull()) {
            stopListening();
        } else if (listener == null && nowNanos - unlistenedNanos >= RELISTEN_NANOS) {
            packets = new ClientPackets(connections, sessions);
            listener = reception.listen(network, node.config().serviceAddress(), Wire.SOUP, packets);
        }
        connections.step(visitor);
        intake.timer().publishEachSecond(nowNanos);
        status.publish(sessionCount, connections.size(), intake, health.convoy(), whyNotReady());
        if (draining != null && connections.size() == 0 && intake.allCommitted()) {
            draining.finished().complete(null);
        }
    }

    /** Without files to spare, a gateway could reach neither a new leader nor its operators. Strangers make way, and so do not count. */
    private boolean isFull() {
        return sessions != null && sessions.size() >= maxConnections;
    }

    private void actOnHealth(long nowNanos) {
        if (health.cutOff() && !cutOff) {
            node.admin().event("cut_off", 0, "clients are being sent to other gateways");
            sendEverybodyAway("this gateway is cut off; go to another");
        }
        cutOff = health.cutOff();
        if (!health.farBehind()) {
            shedding = null;
        } else if (shedding == null) {
            node.admin().event("far_behind", 0, "clients are being sent to other gateways");
            shedding = new Drain(BEHIND, nowNanos, SHEDDING_NANOS, 0);
        }
    }

    private void visit(Connection connection) {
        connection.visit(connections.nowNanos(), health.venueUnavailable());
        Drain draining = shedding != null ? shedding : drain;
        if (draining != null) {
            draining.visit(connection, connections.nowNanos());
        }
    }

    private boolean justWoke() {
        return node.clock().nanoTime() - connections.nowNanos() > STALL_NANOS;
    }

    private boolean hasRoomForMore() {
        return !justWoke() && health.condition() == Health.Condition.PROMPT;
    }

    private void changeFeed() {
        if (sessions != null && sessions.feed().isClosed()) {
            sendEverybodyAway("this gateway is rebuilding; go to another");
            sessions = null;
        }
        VenueFeed feed = newestFeed;
        if (sessions == null && feed != null && !feed.isClosed()) {
            sessions = new Sessions(reception, feed, intake, connections, this::justWoke);
        }
    }

    /**
     * Logins that waited through a freeze may have been given up, and would evict the same clients' newer ones elsewhere.
     * Closing the listener also resets those that are still in the kernel's backlog.
     */
    private void refuseStaleLogins() {
        stopListening();
        connections.forEach(connection -> {
            if (connection.session() == null) {
                connection.close(Code.TRY_AGAIN, 0, "this gateway was held up");
            }
        });
    }

    private void sendEverybodyAway(String reason) {
        stopListening();
        connections.forEach(connection -> connection.close(Code.CUT_OFF, 0, reason));
    }

    private void stopListening() {
        if (listener != null) {
            packets.refuseNewLinks();
            CloseHelper.close(listener);
            listener = null;
            unlistenedNanos = connections.nowNanos();
        }
    }

    private String whyNotReady() {
        if (drain != null) {
            return "draining";
        }
        if (cutOff || shedding != null) {
            return "cut off, or far behind the other gateways";
        }
        return (listener != null || isFull()) && health.works() ? null : "waiting for the sequence";
    }

    /** For any thread. The result completes when every client has gone. */
    synchronized CompletableFuture<Void> drain(long spreadNanos) {
        if (drain == null) {
            drain = new Drain(STOPPING, node.clock().nanoTime(), spreadNanos, SETTLING_NANOS);
        }
        return drain.finished();
    }

    /** For any thread. */
    synchronized void stopDraining() {
        drain = null;
    }
}
