package meridian.gateway.venue;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import meridian.core.Core;
import meridian.core.view.NodeView;
import meridian.core.view.SessionView;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.replica.ReplicaContext;

/**
 * Logs out the sessions of a gateway that has fallen silent or restarted, so that cancel-on-disconnect still happens.
 * Every gateway does so: a logout names its epoch, which makes copies and latecomers harmless.
 */
final class AbandonedSessions {
    private static final long REVIEW_INTERVAL_NANOS = MILLISECONDS.toNanos(50);
    private static final long STEP_INTERVAL_NANOS = MILLISECONDS.toNanos(1);
    private static final int SESSIONS_PER_STEP = 200;
    /** The leader ticks every 100 ms, so a longer jump in venue time means that nobody could be heard for a while. */
    private static final long OUTAGE_NANOS = MILLISECONDS.toNanos(600);

    private static final int NOBODY = 0;

    private final ReplicaContext replica;
    private final IntPredicate servedHere;
    private final long timeoutNanos;
    /** For each gateway, the incarnation whose sessions may stay, or {@link #NOBODY}. */
    private final Map<Integer, Integer> present = new HashMap<>();

    private long reviewedNanos;
    private long steppedNanos;
    private long venueNanos;
    private long steadySinceVenueNanos;
    /** The sweep runs downwards and is over at 0. */
    private int nextSessionId;

    AbandonedSessions(ReplicaContext replica, IntPredicate servedHere) {
        this.replica = replica;
        this.servedHere = servedHere;
        timeoutNanos = MILLISECONDS.toNanos(replica.node().cluster().get(Setting.GATEWAY_TIMEOUT_MS));
        reviewedNanos = steppedNanos = replica.node().clock().nanoTime();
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
        return 1;
    }

    private void review(Core core) {
        if (core.timeNanos() - venueNanos > OUTAGE_NANOS) {
            steadySinceVenueNanos = core.timeNanos();
        }
        venueNanos = core.timeNanos();
        for (NodeConfig gateway : replica.node().cluster().nodes(NodeRole.GATEWAY)) {
            Integer incarnation = presentIncarnation(gateway.id());
            if (!incarnation.equals(present.put(gateway.id(), incarnation))) {
                nextSessionId = core.highestSessionId();
            }
        }
    }

    /** Silence counts only while the sequence has been flowing: after an outage everybody has been silent. */
    private int presentIncarnation(int gatewayId) {
        NodeView gateway = replica.core().control().node(gatewayId);
        if (gateway == null) {
            return NOBODY;
        }
        long silentNanos = venueNanos - Math.max(gateway.lastAliveNanos(), steadySinceVenueNanos);
        return silentNanos > timeoutNanos ? NOBODY : gateway.incarnation();
    }

    private boolean isAbandoned(SessionView session) {
        if (session.gatewayId() == replica.node().config().id()) {
            return !servedHere.test(session.id());
        }
        return session.gatewayIncarnation() != presentIncarnation(session.gatewayId());
    }
}
