package meridian.gateway.venue;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import meridian.core.Core;
import meridian.core.view.NodeView;
import meridian.core.view.SessionView;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.replica.ReplicaContext;

/**
 * Logs out the sessions of a gateway that has fallen silent or restarted, so that cancel-on-disconnect still happens.
 * Every gateway does so: a logout names its epoch, which makes copies and latecomers harmless. Each start of a gateway is
 * judged by its own silence, so one that runs twice does not have both copies' sessions ended over and over.
 */
final class AbandonedSessions {
    private static final long REVIEW_INTERVAL_NANOS = MILLISECONDS.toNanos(20);
    private static final long STEP_INTERVAL_NANOS = MILLISECONDS.toNanos(1);
    private static final int SESSIONS_PER_STEP = 200;
    /** The leader ticks every 100 ms, so a longer jump in venue time means that nobody could be heard for a while. */
    private static final long OUTAGE_NANOS = MILLISECONDS.toNanos(600);

    private record Start(int gatewayId, int incarnation) {}

    private final ReplicaContext replica;
    private final IntPredicate servedHere;
    private final long timeoutNanos;
    /** When each start whose sessions may stay last announced itself. */
    private final Map<Start, Long> present = new HashMap<>();

    private long reviewedNanos;
    private long steppedNanos;
    private long venueNanos;
    private long steadySinceVenueNanos;
    /** The sweep runs downwards and is over at 0. */
    private int nextSessionId;
    /** The first sweep does not wait for this gateway's own earlier starts to time out. */
    private boolean sweptOnce;

    AbandonedSessions(ReplicaContext replica, IntPredicate servedHere) {
        this.replica = replica;
        this.servedHere = servedHere;
        timeoutNanos = MILLISECONDS.toNanos(replica.node().cluster().get(Setting.GATEWAY_TIMEOUT_MS));
        reviewedNanos = steppedNanos = replica.node().clock().nanoTime();
        nextSessionId = replica.core().highestSessionId();
        review(replica.core());
    }

    int poll(long nowNanos) {
        if (nowNanos - reviewedNanos >= REVIEW_INTERVAL_NANOS) {
            reviewedNanos = nowNanos;
            review(replica.core());
        }
        if (nextSessionId == 0 || nowNanos - steppedNanos < STEP_INTERVAL_NANOS || !replica.current()) {
            return 0;
        }
        steppedNanos = nowNanos;
        for (int left = SESSIONS_PER_STEP; left > 0 && nextSessionId > 0; left--) {
            SessionView session = replica.core().session(nextSessionId--);
            if (session != null && session.loggedIn() && isAbandoned(session)) {
                replica.ingress().logout(session.id(), session.epoch());
            }
        }
        sweptOnce |= nextSessionId == 0;
        return 1;
    }

    private void review(Core core) {
        if (core.timeNanos() - venueNanos > OUTAGE_NANOS) {
            steadySinceVenueNanos = core.timeNanos();
        }
        venueNanos = core.timeNanos();
        for (NodeConfig gateway : replica.node().cluster().nodes(NodeRole.GATEWAY)) {
            NodeView announced = core.control().node(gateway.id());
            if (announced != null && !isSilent(announced.lastAliveNanos())) {
                present.put(new Start(gateway.id(), announced.incarnation()), announced.lastAliveNanos());
            }
        }
        if (present.values().removeIf(this::isSilent)) {
            nextSessionId = core.highestSessionId();
        }
    }

    /** Silence counts only while the sequence has been flowing: after an outage everybody has been silent. */
    private boolean isSilent(long lastAliveNanos) {
        return venueNanos - Math.max(lastAliveNanos, steadySinceVenueNanos) > timeoutNanos;
    }

    private boolean isAbandoned(SessionView session) {
        Node node = replica.node();
        if (session.gatewayId() == node.config().id()
                && (!sweptOnce || session.gatewayIncarnation() == node.incarnation())) {
            return !servedHere.test(session.id());
        }
        NodeView announced = replica.core().control().node(session.gatewayId());
        boolean newSinceReview = announced != null
                && announced.incarnation() == session.gatewayIncarnation()
                && !isSilent(announced.lastAliveNanos());
        return !newSinceReview && !present.containsKey(new Start(session.gatewayId(), session.gatewayIncarnation()));
    }
}
