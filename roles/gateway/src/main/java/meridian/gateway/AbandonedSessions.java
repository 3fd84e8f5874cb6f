package meridian.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import meridian.core.Core;
import meridian.core.view.SessionView;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.protocol.DeskAddress;
import meridian.replica.ReplicaContext;

/**
 * Logs out the sessions of a front end that has fallen silent, so that cancel-on-disconnect still happens.
 * Every gateway replica does so: a logout names its epoch, which makes copies and latecomers harmless. Each start of a
 * front end is judged by its own silence, since nothing else tells one that has restarted from one that runs twice.
 * The timeout is the longest that a dead front end's orders may stay, so its sessions are looked for beforehand.
 */
final class AbandonedSessions {
    private static final long REVIEW_INTERVAL_NANOS = MILLISECONDS.toNanos(20);
    private static final long SWEEP_INTERVAL_NANOS = MILLISECONDS.toNanos(2);
    private static final int SESSIONS_PER_LOOK = 400;
    /** The leader ticks every 100 ms, so a longer jump in venue time means that nobody could be heard for a while. */
    private static final long OUTAGE_NANOS = MILLISECONDS.toNanos(600);

    private static final long TICK_NANOS = MILLISECONDS.toNanos(100);

    /** The sessions of a front end are listed when this much of its timeout is left. It is enough to sweep 140,000. */
    private static final long LISTING_NANOS = MILLISECONDS.toNanos(800);

    /** And logged out when this much is, which is for the logouts to be sequenced. */
    private static final long SEQUENCING_NANOS = MILLISECONDS.toNanos(60);

    /** One could be a dead process's last word, which was slow on its way. */
    private static final int COMEBACKS_OF_A_TWIN = 3;

    /** One life of a front end. */
    private record Start(int nodeId, int incarnation) {}

    /** What the core held at one moment: the newest announcement of each recent start, and the sessions being swept. */
    private record Look(
            long venueNanos, int highestSessionId, Map<Start, Long> announced, List<SessionView> sessions) {}

    private final ReplicaContext replica;
    private final long timeoutNanos;

    /** When each start whose sessions may stay last announced itself. */
    private final Map<Start, Long> present = new HashMap<>();

    /** How often each of those has announced itself again after another start of its node had. */
    private final Map<Start, Integer> comebacks = new HashMap<>();

    /** The sessions that have been found so far of each start that will soon have been silent for too long. */
    private final Map<Start, List<SessionView>> overdue = new HashMap<>();

    private boolean looking;
    private int highestSessionId;
    private long lookedNanos;
    private long venueNanos;
    /** When venue time was first seen to be that, by this node's clock. */
    private long tickedNanos;

    private long steadySinceVenueNanos;

    /** The sweep runs downwards and is over at 0. */
    private int nextSessionId;

    /** Beginning afresh each time would let a stream of new starts keep the sweep from ever reaching the low IDs. */
    private boolean sweepsAgain;

    /** A core that has just been loaded knows only one start of each node, so the first sweep waits until each could be heard. */
    private boolean sweptOnce;

    AbandonedSessions(ReplicaContext replica) {
        this.replica = replica;
        timeoutNanos = MILLISECONDS.toNanos(replica.node().cluster().get(Setting.GATEWAY_TIMEOUT_MS));
        lookedNanos = tickedNanos = replica.node().clock().nanoTime();
    }

    void poll(long nowNanos) {
        if (sweepsAgain && nextSessionId == 0) {
            sweepsAgain = false;
            nextSessionId = highestSessionId;
        }
        boolean sweeps = nextSessionId > 0 && replica.current();
        boolean hurries = sweeps || (!overdue.isEmpty() && replica.current());
        if (looking || nowNanos - lookedNanos < (hurries ? SWEEP_INTERVAL_NANOS : REVIEW_INTERVAL_NANOS)) {
            return;
        }
        looking = true;
        lookedNanos = nowNanos;
        int through = nextSessionId;
        int after = sweeps ? Math.max(0, through - SESSIONS_PER_LOOK) : through;
        nextSessionId = after;
        List<NodeConfig> frontEnds = replica.node().cluster().nodes(NodeRole.ORDERS);
        replica.ask(core -> look(core, frontEnds, after, through), this::review);
    }

    private static Look look(Core core, List<NodeConfig> frontEnds, int afterSessionId, int throughSessionId) {
        List<SessionView> sessions = IntStream.rangeClosed(afterSessionId + 1, throughSessionId)
                .mapToObj(core::session)
                .filter(Objects::nonNull)
                .filter(SessionView::loggedIn)
                .toList();
        Map<Start, Long> announced = new LinkedHashMap<>();
        core.recentStarts()
                .all()
                .forEach(heard -> announced.put(new Start(heard.nodeId(), heard.incarnation()), heard.nanos()));
        // A front end may be newer than this replica's cluster file.
        IntStream.concat(
                        frontEnds.stream().mapToInt(NodeConfig::id),
                        sessions.stream().mapToInt(session -> startOf(session).nodeId()))
                .distinct()
                .mapToObj(core.control()::node)
                .filter(Objects::nonNull)
                .forEach(node ->
                        announced.merge(new Start(node.id(), node.incarnation()), node.lastAliveNanos(), Math::max));
        return new Look(core.timeNanos(), core.highestSessionId(), announced, sessions);
    }

    private void review(Look look) {
        looking = false;
        highestSessionId = look.highestSessionId();
        long gapNanos = look.venueNanos() - venueNanos;
        if (gapNanos > OUTAGE_NANOS) {
            // A machine that dies may have had the leader too. An election still leaves the living half the timeout to
            // be heard in.
            steadySinceVenueNanos = gapNanos > timeoutNanos / 2 ? look.venueNanos() : venueNanos;
        }
        tickedNanos = look.venueNanos() == venueNanos ? tickedNanos : lookedNanos;
        venueNanos = look.venueNanos();
        look.announced().forEach((start, aliveNanos) -> {
            if (!isSilent(aliveNanos) && !aliveNanos.equals(present.get(start))) {
                lookForTwin(start);
                present.put(start, aliveNanos);
            }
        });
        overdue.keySet().retainAll(present.keySet());
        comebacks.keySet().retainAll(present.keySet());
        present.forEach(this::reviewSilence);
        if (present.values().removeIf(this::isSilent) || (!sweptOnce && isSilent(0))) {
            sweptOnce = true;
            sweepsAgain = true;
        }
        for (SessionView session : look.sessions()) {
            if (sweptOnce && !present.containsKey(startOf(session))) {
                logOut(session);
            } else if (overdue.containsKey(startOf(session))) {
                overdue.get(startOf(session)).add(session);
            }
        }
    }

    private void reviewSilence(Start start, long aliveNanos) {
        if (silenceNanos(aliveNanos) <= timeoutNanos - LISTING_NANOS) {
            overdue.remove(start);
        } else if (isSilent(aliveNanos)) {
            overdue.getOrDefault(start, List.of()).forEach(this::logOut);
            overdue.remove(start);
        } else if (overdue.putIfAbsent(start, new ArrayList<>()) == null) {
            sweepsAgain = true;
        }
    }

    private void logOut(SessionView session) {
        replica.ingress().logout(session.id(), session.epoch());
    }

    private void lookForTwin(Start announced) {
        Long earlierNanos = present.get(announced);
        boolean comesBack = earlierNanos != null
                && present.entrySet().stream()
                        .anyMatch(other ->
                                other.getKey().nodeId() == announced.nodeId() && other.getValue() > earlierNanos);
        if (comesBack && comebacks.merge(announced, 1, Integer::sum) == COMEBACKS_OF_A_TWIN) {
            replica.node()
                    .admin()
                    .event("twin", 0, "two front ends keep announcing themselves as node " + announced.nodeId());
        }
    }

    private boolean isSilent(long lastAliveNanos) {
        return silenceNanos(lastAliveNanos) > timeoutNanos - SEQUENCING_NANOS;
    }

    /**
     * Silence counts from the end of the last outage, in which everybody was silent, or from its start if it was short. An idle venue's time moves in
     * ticks, so up to one of them is taken from this node's clock.
     */
    private long silenceNanos(long lastAliveNanos) {
        long sinceTickNanos = Math.min(lookedNanos - tickedNanos, TICK_NANOS);
        return venueNanos + sinceTickNanos - Math.max(lastAliveNanos, steadySinceVenueNanos);
    }

    private static Start startOf(SessionView session) {
        return new Start(DeskAddress.nodeId(session.gatewayId()), session.gatewayIncarnation());
    }
}
