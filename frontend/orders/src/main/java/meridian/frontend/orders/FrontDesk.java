package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.Consumer;
import meridian.delivery.ReplicaPair;
import meridian.platform.Duty;
import meridian.platform.Node;
import meridian.platform.NodeRole;
import meridian.platform.net.Network;
import meridian.platform.net.Wire;
import meridian.protocol.Channel;
import meridian.protocol.soup.Notice;
import meridian.protocol.soup.Notice.Code;
import meridian.protocol.soup.OrderEntry;
import meridian.stream.ingress.Ingress;
import org.agrona.CloseHelper;
import org.agrona.DirectBuffer;

/** A duty that has clients' sockets: requests go from here into the sequence, and responses back out. */
final class FrontDesk implements Duty, ReplicaPair.Listener {
    /** A client that wrote to us just as such a stall began is about to run out of patience. */
    private static final long STALL_NANOS = OrderEntry.PATIENCE_NANOS - MILLISECONDS.toNanos(100);
    /** Some transports free a port only in the poll after its listener is closed. */
    private static final long RELISTEN_NANOS = MILLISECONDS.toNanos(20);

    /** A desk opens its port again when no other front end has been better for this long. */
    private static final long OUTDONE_NANOS = MILLISECONDS.toNanos(500);

    static final long SETTLING_NANOS = MILLISECONDS.toNanos(500);
    private static final long SHEDDING_NANOS = SECONDS.toNanos(1);

    private static final Notice STOPPING =
            new Notice(Code.DRAINING, 0, "this front end is being stopped; go to another");

    private static final Notice NO_OUTCOMES =
            new Notice(Code.ASK_OTHERS, 0, "this front end cannot tell whether the others give outcomes");
    private static final Notice TAKES_NOBODY = new Notice(Code.UNAVAILABLE, 0, "this front end takes nobody just now");
    private static final Notice SLOW_LINK = new Notice(Code.CUT_OFF, 0, "this front end's link is slow; go to another");

    private final Reception reception;
    private final Node node;
    private final Network network;
    private final DeskStatus status;
    private final Connections connections;
    private final Intake intake;
    private final ReplicaPair replicas;
    private final Sessions sessions;
    private final Health health;
    private final OtherFrontEnds others;
    private final SiteChange site;
    private final long maxConnections;
    private final Consumer<Connection> visitor = this::visit;

    private volatile Drain drain;

    private AutoCloseable listener;
    private ClientPackets packets;
    private boolean cutOff;
    /** What clients are told while other front ends may be better, and do not say. Null otherwise. */
    private Notice askOthers;

    private Notice advised = TAKES_NOBODY;

    /** Only while its link is slow. It is gradual, since losing some clients may be enough. */
    private Drain shedding;

    private long outdoneNanos;
    private long slowAndAloneNanos;
    private long steppedNanos;
    private long unlistenedNanos;

    FrontDesk(
            Reception reception, int address, Network network, Ingress ingress, DeskStatus status, OutcomeTimer timer) {
        this.reception = reception;
        this.status = status;
        node = reception.node();
        this.network = network;
        long nowNanos = node.clock().nanoTime();

        maxConnections = reception.connectionsPerDesk();
        connections = new Connections(
                status,
                maxConnections,
                network.isEncrypted(),
                reception.homes(),
                this::adviceToScouts,
                reception.zone(),
                nowNanos);
        intake = new Intake(node, ingress, timer);
        replicas = new ReplicaPair(node, network, NodeRole.GATEWAY, address, reception.delivery(), this);
        sessions = new Sessions(
                replicas, intake, new Logins(reception, address, replicas, intake, this::justWoke, this::isFull));
        health = new Health(replicas, intake, nowNanos);
        others = new OtherFrontEnds(node, network);
        site = new SiteChange(node, reception.deskCount());
        steppedNanos = nowNanos;
        unlistenedNanos = nowNanos - RELISTEN_NANOS;
    }

    /** Nobody can be told what was missed, so everybody logs in again and resumes. */
    @Override
    public void onStart(long sequence) {
        sendEverybodyAway("this front end has missed some output; log in again");
        sessions.logins().sequenced().endThoseMissed();
    }

    @Override
    public void onMessage(int sessionId, long number, DirectBuffer message, int offset, int length) {
        if (sessionId == Channel.ACCESS_KEY) {
            onTimelineEnded();
        } else {
            sessions.onMessage(sessionId, number, message, offset, length);
        }
    }

    /** A connection carries nothing of a later timeline than its login's, which is how a resuming client can be judged. */
    private void onTimelineEnded() {
        String reason = "the venue has restarted; log in again and resume";
        connections.forEach(connection -> {
            if (connection.loginRequested()) {
                connection.close(Code.TRY_AGAIN, 0, reason);
            }
        });
        sessions.closeAll(Code.TRY_AGAIN, reason);
    }

    @Override
    public int doWork(long nowNanos) {
        boolean stalled = nowNanos - connections.nowNanos() > STALL_NANOS;
        connections.startCycle(nowNanos);
        if (stalled) {
            refuseStaleLogins();
        }
        int work = connections.shared().poll(nowNanos);
        intake.poll(nowNanos); // First, so that requests just read do not wait for this cycle's writes.
        sessions.poll(nowNanos);
        work += sessions.logins().poll(nowNanos, health);
        if (nowNanos - steppedNanos >= Connections.STEP_NANOS) {
            steppedNanos = nowNanos;
            step(nowNanos);
        }
        replicas.poll(nowNanos);
        work += connections.flush(node.clock()) ? 1 : 0;
        return connections.shared().flush() ? work + 1 : work;
    }

    @Override
    public boolean isOnOrderPath() {
        return true;
    }

    @Override
    public long idleNanos() {
        if (intake.hasUnsent()) {
            return 0;
        }
        return intake.inFlight() == 0 ? connections.idleStepNanos() : Connections.STEP_NANOS;
    }

    @Override
    public void close() {
        intake.close();
        replicas.close();
        others.close();
    }

    /** For the {@link Client clients} of any protocol that this thread serves. */
    Sessions sessions() {
        return sessions;
    }

    private void step(long nowNanos) {
        intake.setVenueNanos(replicas.venueNanos(), replicas.stalledNanos(nowNanos));
        intake.setDisksFull(replicas.disksAreFull());
        intake.admission().onRiskProgress(nowNanos, replicas.appliedByRisk(), replicas.position());
        intake.admission().onLimit(replicas.admissionLimit(), replicas.position());
        intake.admission()
                .window()
                .onReplicas(replicas.position(), replicas.queuedNanos(), replicas.roundTripNanos(nowNanos));
        intake.admission().window().onLeader(intake.hearsLeader(), intake.leaderTerm());
        intake.admission().onLogins(sessions.logins().sequenced().sessions());
        health.review(nowNanos);
        if (!health.works()) {
            intake.admission().onStall(nowNanos);
        }
        actOnHealth(nowNanos);
        site.review(nowNanos, sessions.size());
        intake.admission().window().setSpansSites(site.maySpanSites(nowNanos));
        Drain draining = drain;
        if (draining != null) {
            draining.onSessionsLeft(sessions.size(), nowNanos);
        }
        // Once every desk is full they all listen, since an operator must still get in.
        boolean leavesNewcomersToOthers = isFull() && reception.hasFreePlaces();
        if (!replicas.hasStarted() || cutOff || sendingAway() != null || leavesNewcomersToOthers) {
            stopListening();
        } else if (listener == null && nowNanos - unlistenedNanos >= RELISTEN_NANOS) {
            packets = new ClientPackets(connections, sessions);
            listener = reception.listen(network, node.config().serviceAddress(NodeRole.ORDERS), Wire.SOUP, packets);
        }
        if (hasNewsForEverybody()) {
            connections.onNews();
        }
        connections.step(visitor);
        intake.timer().publishEachSecond(nowNanos);
        status.publishFreePlaces(Math.max(0, maxConnections - placesOfSessions()));
        status.publish(sessions.size(), connections.size(), intake, whyNotReady());
        if (draining != null && connections.size() == 0 && intake.allCommitted()) {
            draining.finished().complete(null);
        }
    }

    /** Null while its clients may stay. */
    private Drain sendingAway() {
        Drain urgent = shedding != null ? shedding : drain;
        return urgent != null ? urgent : site.drain();
    }

    /** Without files to spare, a front end could reach neither a new leader nor its operators. Strangers make way, and so do not count. */
    private boolean isFull() {
        return placesOfSessions() >= maxConnections;
    }

    private int placesOfSessions() {
        return sessions.size() - connections.shared().placesSavedBySessions();
    }

    /** Trouble that is everybody's is no reason to move: that would only add logins to it, and cancel some clients' orders. */
    private void actOnHealth(long nowNanos) {
        others.poll(nowNanos, replicas.hasStarted() && health.hasDoubts());
        boolean wasCutOff = cutOff;
        if (!replicas.hasStarted() || !health.isInTrouble()) {
            cutOff = false;
        } else if (others.oneIsMuchQuickerThan(health.delayNanos(), !health.isDown())
                || (health.isDown() && node.isSiteStranded())
                || (health.hearsNobody() && others.allAreSilent())
                || (others.severalAreAllSilent() && health.hearsOnlyItsOwnMachine())) {
            cutOff = true;
            outdoneNanos = nowNanos;
        } else {
            cutOff &= nowNanos - outdoneNanos < OUTDONE_NANOS;
        }
        if (cutOff && !wasCutOff) {
            node.admin().event("cut_off", 0, "clients are being sent to other front ends");
            sendEverybodyAway("this front end is cut off; go to another");
        }
        reviewWhetherAlone(nowNanos);
        if (!health.hasSlowLink() || !others.oneIsPrompt()) {
            shedding = null;
        } else if (shedding == null) {
            node.admin().event("slow_link", 0, "clients are being sent to other front ends");
            shedding = new Drain(SLOW_LINK, nowNanos, SHEDDING_NANOS, 0);
        }
    }

    /** The link that makes outcomes slow also carries the others' answers, while clients reach those by links of their own. */
    private void reviewWhetherAlone(long nowNanos) {
        if (health.venueUnavailable()) {
            askOthers = others.allAnswer() ? null : NO_OUTCOMES;
        } else if (health.works() && (health.isInTrouble() || health.hasSlowLink()) && others.allStaySilent()) {
            slowAndAloneNanos = nowNanos;
            long millis = 1 + NANOSECONDS.toMillis(health.delayNanos());
            askOthers = new Notice(Code.ASK_OTHERS, millis, "outcomes are slow here, and no other front end answers");
        } else if (askOthers == NO_OUTCOMES || (health.works() && nowNanos - slowAndAloneNanos > OUTDONE_NANOS)) {
            askOthers = null;
        }
    }

    /** Covers all that {@link #visit} passes on. */
    private boolean hasNewsForEverybody() {
        Notice before = advised;
        advised = adviceToScouts();
        return Connection.isNewsToScouts(advised, before)
                || health.venueUnavailable()
                || replicas.disksAreFull()
                || askOthers != null
                || sendingAway() != null;
    }

    private void visit(Connection connection) {
        boolean unavailable = health.venueUnavailable() || (connection.accepted() && intake.isClosedTo(connection));
        Drain draining = sendingAway();
        Notice advice = draining == null ? null : draining.adviceTo(connection, connections.nowNanos());
        connection.visit(connections.nowNanos(), unavailable, advice != null ? advice : askOthers);
        connection.reportHalt(replicas.haltedAt());
        if (draining != null) {
            draining.visit(connection, connections.nowNanos());
        }
    }

    private boolean justWoke() {
        return node.clock().nanoTime() - connections.nowNanos() > STALL_NANOS;
    }

    private Notice adviceToScouts() {
        if (justWoke() || cutOff || drain != null || site.drain() != null || isFull() || replicas.disksAreFull()) {
            return TAKES_NOBODY;
        }
        if (health.isPrompt()) {
            return new Notice(Code.AVAILABLE, health.offeredMillis(), "this front end is prompt");
        }
        String text = health.isAwake() ? OrderEntry.AWAKE : "this front end is waiting too";
        return new Notice(Code.UNAVAILABLE, health.offeredMillis(), text);
    }

    /**
     * Logins that waited through a freeze may have been given up, and would evict the same clients' newer ones elsewhere.
     * Closing the listener also resets those that are still in the kernel's backlog. Under TLS those cannot have sent one,
     * and handshakes may be what held this thread up, so they and the scouts are spared, and logins refused until all has been read.
     * A shared connection may have any amount to be read, so it takes no further login.
     */
    private void refuseStaleLogins() {
        if (connections.areEncrypted()) {
            connections.onStall();
            connections.shared().takeNoMoreChannels();
        } else {
            stopListening();
        }
        connections.forEach(connection -> {
            boolean isSpared = connections.areEncrypted() && !connection.loginRequested() && !connection.isShared();
            if (connection.session() == null && !isSpared) {
                connection.close(Code.TRY_AGAIN, 0, "this front end was held up");
            }
        });
    }

    private void sendEverybodyAway(String reason) {
        stopListening();
        connections.forEach(connection -> connection.close(Code.CUT_OFF, 0, reason));
        sessions.closeAll(Code.CUT_OFF, reason);
    }

    private void stopListening() {
        if (listener != null) {
            packets.refuseNewLinks();
            connections.shared().takeNoMoreChannels();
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
            return "cut off, or its link is slow";
        }
        return (listener != null || isFull() || site.drain() != null) && health.works()
                ? null
                : "waiting for the sequence";
    }

    /** For any thread. */
    synchronized Drain drain(long spreadNanos) {
        if (drain == null) {
            drain = new Drain(STOPPING, node.clock().nanoTime(), spreadNanos, SETTLING_NANOS)
                    .givingNotice(connections.areEncrypted());
        }
        return drain;
    }

    /** For any thread. */
    synchronized void stopDraining() {
        drain = null;
    }
}
