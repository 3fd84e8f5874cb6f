package meridian.harness.fault;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import meridian.harness.watch.Monitor;
import meridian.harness.watch.Testbed;
import meridian.harness.workload.Fault;
import meridian.harness.workload.Fault.Action;
import meridian.harness.workload.Fault.Target;
import meridian.operator.cluster.Await;
import meridian.operator.cluster.Cluster;
import meridian.operator.cluster.NodeStatus;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;

/** Chooses the nodes that a fault falls on, and keeps overlapping faults from choosing the same ones. */
final class Victims {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private final Testbed testbed;
    private final Monitor monitor;
    private final Health health;
    private final Random random;
    private final Set<NodeConfig> sequencersWithoutData = new HashSet<>();

    Victims(Testbed testbed, Monitor monitor, Health health, long seed) {
        this.testbed = testbed;
        this.monitor = monitor;
        this.health = health;
        random = new Random(seed);
    }

    /** The running nodes that the fault could fall on. */
    static List<NodeConfig> candidates(Testbed testbed, Fault fault) {
        return fault.target().isOneNode() ? testbed.enabled(role(fault)) : testbed.enabled();
    }

    private static NodeRole role(Fault fault) {
        return switch (fault.target()) {
            case LEADER, FOLLOWER -> NodeRole.SEQUENCER;
            case GATEWAY -> fault.action() == Action.CORRUPT_STATE ? NodeRole.GATEWAY : NodeRole.ORDERS;
            case GATEWAY_REPLICA -> NodeRole.GATEWAY;
            default -> NodeRole.valueOf(fault.target().name());
        };
    }

    /** Waits, if need be, for a node that fits. The result is disabled and hurt, and holds each node's last status. */
    List<NodeStatus> claim(Fault fault) {
        return Await.found("a " + Fault.label(fault.target()) + " to aim at", PATIENCE, "none fits", () -> {
            List<NodeStatus> statuses = testbed.cluster().statuses(candidates(testbed, fault));
            statuses.forEach(monitor::note);
            return Optional.of(claimAmong(statuses, serving(fault), fault)).filter(claimed -> !claimed.isEmpty());
        });
    }

    synchronized void release(NodeConfig node, Fault fault) {
        if (fault.losesSequencerData()) {
            sequencersWithoutData.remove(node);
        }
        health.healed(node);
    }

    private synchronized List<NodeStatus> claimAmong(List<NodeStatus> statuses, Set<String> serving, Fault fault) {
        List<NodeStatus> chosen = switch (fault.target()) {
            case ALL -> statuses;
            case ZONE -> inLeadersZone(statuses);
            default -> choose(fault, statuses, serving).stream().toList();
        };
        if (fault.losesSequencerData() && !mayLoseData(chosen)) {
            return List.of();
        }
        List<NodeStatus> claimed = new ArrayList<>();
        for (NodeStatus status : chosen) {
            if (testbed.disable(status.node())) {
                health.hurt(status.node());
                claimed.add(status);
                if (fault.losesSequencerData() && status.node().has(NodeRole.SEQUENCER)) {
                    sequencersWithoutData.add(status.node());
                }
            }
        }
        return claimed;
    }

    private boolean mayLoseData(List<NodeStatus> chosen) {
        int minority = (testbed.cluster().config().nodes(NodeRole.SEQUENCER).size() - 1) / 2;
        long sequencers = chosen.stream()
                .filter(status -> status.node().has(NodeRole.SEQUENCER))
                .count();
        return sequencersWithoutData.size() + sequencers <= minority;
    }

    private List<NodeStatus> inLeadersZone(List<NodeStatus> statuses) {
        Zones zones = new Zones(testbed.cluster().config().nodes());
        List<NodeConfig> zone = Cluster.leaderAmong(statuses)
                .map(leader -> zones.inZoneOf(leader.node()))
                .orElse(List.of());
        return statuses.stream().filter(status -> zone.contains(status.node())).toList();
    }

    private Optional<NodeStatus> choose(Fault fault, List<NodeStatus> statuses, Set<String> serving) {
        if (fault.target() == Target.LEADER) {
            return Cluster.leaderAmong(statuses);
        }
        List<NodeStatus> candidates = new ArrayList<>(statuses);
        candidates.removeIf(status -> status.leads() || (fault.action() == Action.CORRUPT_STATE && !isHealthy(status)));
        Collections.shuffle(candidates, random);
        // A node that is off from the start is a spare; any other fault goes where it hurts.
        boolean wantsBusy = fault.action() != Action.DOWN_FROM_START;
        return candidates.stream()
                .max(Comparator.comparing(this::isHealthy)
                        .thenComparing(status -> isBusy(status, role(fault), serving) == wantsBusy));
    }

    private boolean isHealthy(NodeStatus status) {
        return status.ready() && !health.isHurt(status.node());
    }

    /** The replicas from which front ends take the output of the fault's role. */
    private Set<String> serving(Fault fault) {
        if (!fault.target().isOneNode()) {
            return Set.of();
        }
        NodeRole role = role(fault);
        List<NodeConfig> frontEnds = role.inFront().map(testbed::enabled).orElse(List.of());
        return testbed.cluster().statuses(frontEnds).stream()
                .flatMap(status -> status.servedBy(role).stream())
                .collect(Collectors.toSet());
    }

    /** In the role that the fault names, whatever others the node has. */
    private static boolean isBusy(NodeStatus status, NodeRole role, Set<String> serving) {
        return switch (role) {
            case MATCHING -> status.witnesses();
            case ORDERS -> status.number("sessions") > 0;
            case FEEDS, QUERIES, CLEARING -> status.number(role.label() + "_clients") > 0;
            default -> serving.contains(status.name());
        };
    }
}
