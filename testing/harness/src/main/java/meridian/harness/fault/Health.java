package meridian.harness.fault;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import meridian.harness.load.RunClock;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.reference.check.Evidence.Outage;

/**
 * Which nodes are hurt, from the start of a fault until they have caught up again, and so when the venue was excused
 * from answering: when a majority of sequencers or of witnesses was hurt, or every relay, or every gateway replica,
 * or every front end for orders.
 */
final class Health {
    private static final long NEVER = Long.MAX_VALUE;

    private final ClusterConfig cluster;
    private final List<NodeConfig> witnesses;
    private final Map<NodeConfig, Integer> faultsByNode = new HashMap<>();
    private final List<Outage> outages = new ArrayList<>();
    private final List<Change> changes = new ArrayList<>();
    private long outageSinceNanos = NEVER;

    private record Change(long nanos, Set<NodeConfig> hurt) {}

    Health(ClusterConfig cluster, List<NodeConfig> witnesses) {
        this.cluster = cluster;
        this.witnesses = witnesses;
    }

    synchronized void hurt(NodeConfig node) {
        faultsByNode.merge(node, 1, Integer::sum);
        noteChange();
        if (outageSinceNanos == NEVER && isOutage()) {
            outageSinceNanos = RunClock.now();
        }
    }

    synchronized void healed(NodeConfig node) {
        faultsByNode.computeIfPresent(node, (same, count) -> count == 1 ? null : count - 1);
        noteChange();
        if (outageSinceNanos != NEVER && !isOutage()) {
            outages.add(new Outage(outageSinceNanos, RunClock.now()));
            outageSinceNanos = NEVER;
        }
    }

    synchronized boolean isHurt(NodeConfig node) {
        return faultsByNode.containsKey(node);
    }

    /** Whether some client has nobody to turn to. */
    synchronized boolean lacksAService() {
        return isOutage()
                || Stream.of(NodeRole.MARKETDATA, NodeRole.FEEDS, NodeRole.DROPCOPY, NodeRole.CLEARING)
                        .anyMatch(this::lacksAll);
    }

    private boolean isOutage() {
        return lacksMajority(cluster.nodes(NodeRole.SEQUENCER))
                || lacksMajority(witnesses)
                || lacksAll(NodeRole.RELAY)
                || lacksAll(NodeRole.GATEWAY)
                || lacksAll(NodeRole.ORDERS);
    }

    private boolean lacksAll(NodeRole role) {
        return lacksAll(cluster.nodes(role), faultsByNode.keySet());
    }

    private static boolean lacksAll(Collection<NodeConfig> members, Set<NodeConfig> hurt) {
        return !members.isEmpty() && hurt.containsAll(members);
    }

    synchronized List<Outage> outages() {
        List<Outage> all = new ArrayList<>(outages);
        if (outageSinceNanos != NEVER) {
            all.add(new Outage(outageSinceNanos, NEVER));
        }
        return all;
    }

    /**
     * When a role could not help falling behind: all of these replicas of it were hurt, or all of these front ends, or nothing could be committed or relayed,
     * or, for a role that sends only what is certified, a majority of witnesses was hurt. The gateways make no difference.
     */
    synchronized List<Outage> excusesFor(
            Collection<NodeConfig> replicas, Collection<NodeConfig> frontEnds, boolean needsWitnesses) {
        List<Outage> excuses = new ArrayList<>();
        for (int index = 0; index < changes.size(); index++) {
            Set<NodeConfig> hurt = changes.get(index).hurt();
            if (lacksAll(replicas, hurt)
                    || lacksAll(frontEnds, hurt)
                    || hurt.containsAll(cluster.nodes(NodeRole.RELAY))
                    || lacksMajority(cluster.nodes(NodeRole.SEQUENCER), hurt)
                    || (needsWitnesses && lacksMajority(witnesses, hurt))) {
                long toNanos =
                        index + 1 < changes.size() ? changes.get(index + 1).nanos() : NEVER;
                excuses.add(new Outage(changes.get(index).nanos(), toNanos));
            }
        }
        return excuses;
    }

    private void noteChange() {
        changes.add(new Change(RunClock.now(), Set.copyOf(faultsByNode.keySet())));
    }

    private boolean lacksMajority(Collection<NodeConfig> members) {
        return lacksMajority(members, faultsByNode.keySet());
    }

    private static boolean lacksMajority(Collection<NodeConfig> members, Set<NodeConfig> hurt) {
        return members.stream().filter(member -> !hurt.contains(member)).count() <= members.size() / 2;
    }
}
