package meridian.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import meridian.core.Core;
import meridian.core.RecentStarts.Outage;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.protocol.DeskAddress;
import meridian.replica.ReplicaContext;
import org.agrona.collections.Int2IntHashMap;

/**
 * Logs out the sessions of a front end that has fallen silent, so that cancel-on-disconnect still happens.
 * Every gateway replica does so: a logout names its epoch, which makes copies and latecomers harmless. Each start of a
 * front end is judged by its own silence, since nothing else tells one that has restarted from one that runs twice.
 * The timeout is the longest that a dead front end's orders may stay, so each start's sessions are known beforehand.
 */
final class AbandonedSessions {
    private static final long REVIEW_INTERVAL_NANOS = MILLISECONDS.toNanos(20);
    private static final long HURRIED_INTERVAL_NANOS = MILLISECONDS.toNanos(2);
    private static final long TICK_NANOS = MILLISECONDS.toNanos(100);

    /** Looks are hurried when this much of a front end's timeout is left. */
    private static final long HURRY_NANOS = MILLISECONDS.toNanos(300);

    /** Its sessions are logged out when this much is, which is for the logouts to be sequenced. */
    private static final long SEQUENCING_NANOS = MILLISECONDS.toNanos(60);

    /** One could be a dead process's last word, which was slow on its way. */
    private static final int COMEBACKS_OF_A_TWIN = 3;

    /** One life of a front end. */
    private record Start(int nodeId, int incarnation) {
        static Start ofDesk(int desk, int incarnation) {
            return new Start(DeskAddress.nodeId(desk), incarnation);
        }
    }

    /** What the core held at one moment: the newest announcement of each recent start. */
    private record Look(long venueNanos, Map<Start, Long> announced, List<Outage> outages) {}

    /** A start that was already silent when an outage began, and the time from which its silence was then being counted. */
    private record Doubt(long aliveNanos, long countedFromNanos) {}

    private final ReplicaContext replica;
    private final long timeoutNanos;

    /** When each start whose sessions may stay last announced itself. */
    private final Map<Start, Long> present = new HashMap<>();

    /** Outages excuse none of these, until it announces itself again. */
    private final Map<Start, Doubt> doubts = new HashMap<>();

    /** How often each of those has announced itself again after another start of its node had. */
    private final Map<Start, Integer> comebacks = new HashMap<>();

    /** The sessions that are logged in at each start, with their epochs, as far as the output has come. */
    private final Map<Start, Int2IntHashMap> held = new HashMap<>();

    private boolean looking;
    private boolean hurries;
    private long lookedNanos;
    private long venueNanos;
    /** When venue time was first seen to be that, by this node's clock. */
    private long tickedNanos;

    private long steadySinceVenueNanos;
    /** No silence is counted from before this, because of an outage. */
    private long excusedUntilVenueNanos;

    AbandonedSessions(ReplicaContext replica) {
        this.replica = replica;
        timeoutNanos = MILLISECONDS.toNanos(replica.node().cluster().get(Setting.GATEWAY_TIMEOUT_MS));
        lookedNanos = tickedNanos = replica.node().clock().nanoTime();
    }

    void onLoggedIn(int desk, int incarnation, int sessionId, int epoch) {
        held.computeIfAbsent(Start.ofDesk(desk, incarnation), start -> new Int2IntHashMap(0))
                .put(sessionId, epoch);
    }

    /** It does no harm if the session is not logged in there. */
    void onLeft(int desk, int incarnation, int sessionId) {
        held.computeIfPresent(Start.ofDesk(desk, incarnation), (start, epochs) -> {
            epochs.remove(sessionId);
            return epochs.isEmpty() ? null : epochs;
        });
    }

    void poll(long nowNanos) {
        if (looking || nowNanos - lookedNanos < (hurries ? HURRIED_INTERVAL_NANOS : REVIEW_INTERVAL_NANOS)) {
            return;
        }
        looking = true;
        lookedNanos = nowNanos;
        // A front end may be newer than this replica's cluster file.
        int[] nodeIds = IntStream.concat(
                        replica.node().cluster().nodes(NodeRole.ORDERS).stream().mapToInt(NodeConfig::id),
                        held.keySet().stream().mapToInt(Start::nodeId))
                .distinct()
                .toArray();
        replica.ask(core -> look(core, nodeIds), this::review);
    }

    private static Look look(Core core, int[] nodeIds) {
        Map<Start, Long> announced = new LinkedHashMap<>();
        core.recentStarts()
                .all()
                .forEach(heard -> announced.put(new Start(heard.nodeId(), heard.incarnation()), heard.nanos()));
        IntStream.of(nodeIds)
                .mapToObj(core.control()::node)
                .filter(Objects::nonNull)
                .forEach(node ->
                        announced.merge(new Start(node.id(), node.incarnation()), node.lastAliveNanos(), Math::max));
        return new Look(core.timeNanos(), announced, core.recentStarts().outages());
    }

    /** An answer comes at its place in the output, so it knows the start of every login that has been seen. */
    private void review(Look look) {
        looking = false;
        for (Outage outage : look.outages()) {
            if (outage.endNanos() > steadySinceVenueNanos) {
                onOutage(outage);
            }
        }
        tickedNanos = look.venueNanos() == venueNanos ? tickedNanos : lookedNanos;
        venueNanos = look.venueNanos();
        look.announced().forEach((start, aliveNanos) -> {
            if (!isSilent(start, aliveNanos) && !aliveNanos.equals(present.get(start))) {
                lookForTwin(start);
                present.put(start, aliveNanos);
            }
        });
        present.entrySet().removeIf(heard -> isSilent(heard.getKey(), heard.getValue()));
        doubts.keySet().retainAll(look.announced().keySet());
        comebacks.keySet().retainAll(present.keySet());
        // A core that has just been loaded knows only one start of each node. The others must have had time to be
        // heard.
        boolean couldHearAll = nanosSince(excusedUntilVenueNanos) > timeoutNanos - SEQUENCING_NANOS;
        hurries = replica.current()
                && present.entrySet().stream()
                        .anyMatch(heard -> silenceNanos(heard.getKey(), heard.getValue()) > timeoutNanos - HURRY_NANOS);
        if (replica.current()) {
            held.keySet().stream()
                    .filter(start -> !present.containsKey(start))
                    .filter(start -> couldHearAll || look.announced().containsKey(start))
                    .toList()
                    .forEach(this::logOutAll);
        }
    }

    /** A machine that dies may have had the leader too. An election still leaves the living half the timeout to be heard in. */
    private void onOutage(Outage outage) {
        doubtThoseAlreadySilent(outage);
        steadySinceVenueNanos = outage.endNanos();
        long countedNanos = outage.lengthNanos() > timeoutNanos / 2 ? 0 : timeoutNanos / 2;
        excusedUntilVenueNanos = Math.max(excusedUntilVenueNanos, outage.endNanos() - countedNanos);
    }

    /**
     * A start announces itself at least every 3/16 of the timeout. If none has lately, the outage may have begun before venue time
     * showed it. The last look can be far older than the outage, if the stream was late.
     */
    private void doubtThoseAlreadySilent(Outage outage) {
        long latelyNanos = Math.max(venueNanos, outage.endNanos() - outage.lengthNanos()) - timeoutNanos / 4;
        Map<Start, Long> heard = new HashMap<>(present);
        outage.heardBefore()
                .forEach(each -> heard.merge(new Start(each.nodeId(), each.incarnation()), each.nanos(), Math::max));
        if (steadySinceVenueNanos < latelyNanos
                && heard.values().stream().anyMatch(aliveNanos -> aliveNanos >= latelyNanos)) {
            heard.forEach((start, aliveNanos) -> {
                if (aliveNanos < latelyNanos) {
                    doubts.put(start, new Doubt(aliveNanos, countedFromNanos(start, aliveNanos)));
                }
            });
        }
    }

    private void logOutAll(Start start) {
        held.remove(start).forEachInt((sessionId, epoch) -> replica.ingress().logout(sessionId, epoch));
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

    private boolean isSilent(Start start, long aliveNanos) {
        return silenceNanos(start, aliveNanos) > timeoutNanos - SEQUENCING_NANOS;
    }

    private long silenceNanos(Start start, long aliveNanos) {
        return nanosSince(countedFromNanos(start, aliveNanos));
    }

    private long countedFromNanos(Start start, long aliveNanos) {
        Doubt doubt = doubts.get(start);
        return doubt != null && doubt.aliveNanos() == aliveNanos
                ? doubt.countedFromNanos()
                : Math.max(aliveNanos, excusedUntilVenueNanos);
    }

    /** An idle venue's time moves in ticks, so up to one of them is taken from this node's clock. */
    private long nanosSince(long earlierVenueNanos) {
        return venueNanos + Math.min(lookedNanos - tickedNanos, TICK_NANOS) - earlierVenueNanos;
    }
}
