package meridian.operator.upgrade;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import meridian.operator.OperatorException;
import meridian.operator.cluster.Await;
import meridian.operator.cluster.Cluster;
import meridian.operator.cluster.NodeStatus;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;

/** The steps around restarting a node. They need only admin ports, so they work wherever the processes run. */
public record Maintenance(Cluster cluster, Duration patience) {
    /** Each is a login at another gateway, and orders queue behind logins that come faster (journal/083). */
    private static final long SESSIONS_MOVED_PER_SECOND = 3_000;

    private static final long LONGEST_BACK_OFF_MILLIS = 500;

    public StopSafety safety() {
        return new StopSafety(cluster.statuses(cluster.config().nodes()));
    }

    /** As it must be judged by whoever wants to stop this node, who cannot count on any that others are about to stop. */
    public StopSafety safetyOfStopping(NodeConfig node) {
        return new StopSafety(StopClaims.besides(node, safety().statuses()));
    }

    /**
     * Waits until the others can do without the node, claims it, and moves its leadership or its sessions to them. If that
     * fails, the node is put back in service.
     */
    public void drain(NodeConfig node) {
        drain(node, UUID.randomUUID().toString());
    }

    void drain(NodeConfig node, String claimant) {
        try {
            Await.until("the cluster to do without " + node.name(), patience, () -> claimUnlessNeeded(node, claimant));
            moveWorkFrom(node);
            Await.until(node.name() + " to be ready to stop", patience, () -> whyNotReadyToStop(node));
        } catch (OperatorException failure) {
            try {
                endClaims(safety().statuses(), node, Map.of(StopClaims.BY, claimant));
            } catch (OperatorException alsoFailed) {
                throw new OperatorException(
                        failure.getMessage() + "; and it may still be drained: " + alsoFailed.getMessage(), failure);
            }
            throw failure;
        }
    }

    /** Puts a drained node back in service, whoever drained it. */
    public void undrain(NodeConfig node) {
        withdrawFromOthers(safety().statuses(), node, Map.of());
        withdraw(node, Map.of());
    }

    /** Ends all claims of one who has stopped what it meant to. */
    void endClaimsBy(String claimant) {
        List<NodeStatus> all = safety().statuses();
        all.forEach(status -> endClaims(all, status.node(), Map.of(StopClaims.BY, claimant)));
    }

    /**
     * A drained node that has not restarted is still the process that was to be replaced. To await one that has is to say that
     * the stop is over, which ends the claims from before it.
     */
    public void awaitReady(NodeConfig node) {
        Await.until(node.name(), patience, () -> {
            NodeStatus status = cluster.status(node);
            if (!status.ready() && !StopClaims.awaitsRestart(status)) {
                return status.whyNotReady();
            }
            List<NodeStatus> all = safety().statuses();
            NodeStatus own = all.get(cluster.config().nodes().indexOf(node));
            Optional<String> whyNot = Await.unless(
                            !StopClaims.awaitsRestart(own, all), "it " + StopClaims.explanation(own))
                    .or(own::whyNotReady);
            if (whyNot.isEmpty()) {
                endClaims(all, node, Map.of(StopClaims.OLDER_THAN, Long.toString(own.number(StopClaims.AGE))));
            }
            return whyNot;
        });
    }

    private void endClaims(List<NodeStatus> all, NodeConfig node, Map<String, String> which) {
        withdrawFromOthers(all, node, which);
        if (all.stream().anyMatch(status -> status.node().equals(node) && StopClaims.isClaimed(status))) {
            withdraw(node, which);
        }
    }

    private Optional<String> claimUnlessNeeded(NodeConfig node, String claimant) {
        Optional<String> needed = whyNotToClaim(node, claimant);
        if (needed.isPresent()) {
            return needed;
        }
        Map<String, String> by = Map.of(StopClaims.BY, claimant);
        boolean onItsDisk = cluster.status(node).answered()
                && cluster.action(node, StopClaims.CLAIM, by)
                        .path(StopClaims.ON_DISK)
                        .asBoolean();
        // While the node is down for its restart, only the others can tell a second command that it is taken.
        if (!onItsDisk || !claimant.equals(StopClaims.UPGRADE)) {
            tell(safety().statuses().stream().filter(NodeStatus::answered), node, StopClaims.CLAIM_ANOTHER, by);
        }
        needed = whyNotToClaim(node, claimant);
        if (needed.isPresent()) {
            endClaims(safety().statuses(), node, by);
            // Two commands that saw each other's claims must not try again in step.
            Await.pause(Duration.ofMillis(ThreadLocalRandom.current().nextLong(LONGEST_BACK_OFF_MILLIS)));
        }
        return needed;
    }

    /** A node has one claimant at a time, since whoever awaits it ends every claim from before its restart. */
    private Optional<String> whyNotToClaim(NodeConfig node, String claimant) {
        List<NodeStatus> all = safety().statuses();
        if (StopClaims.isClaimedByAnother(node, claimant, all)) {
            return Optional.of("it "
                    + StopClaims.explanation(all.get(cluster.config().nodes().indexOf(node))));
        }
        return new StopSafety(StopClaims.besides(node, all)).whyNeeded(node);
    }

    private void withdrawFromOthers(List<NodeStatus> all, NodeConfig node, Map<String, String> which) {
        tell(
                all.stream().filter(keeper -> StopClaims.keepsAClaimOn(keeper, node)),
                node,
                StopClaims.WITHDRAW_ANOTHER,
                which);
    }

    private void tell(Stream<NodeStatus> told, NodeConfig about, String action, Map<String, String> claimant) {
        Map<String, String> parameters = new TreeMap<>(claimant);
        parameters.put(StopClaims.NODE, about.name());
        told.filter(other -> !other.node().equals(about))
                .forEach(other -> cluster.action(other.node(), action, parameters));
    }

    private void moveWorkFrom(NodeConfig node) {
        NodeStatus status = cluster.status(node);
        if (status.leads()) {
            cluster.action(node, "transfer", Map.of());
        } else if (node.has(NodeRole.ORDERS) && (status.ready() || status.number("sessions") > 0)) {
            long seconds = 1 + status.number("sessions") / SESSIONS_MOVED_PER_SECOND;
            cluster.action(node, "drain", Map.of("seconds", seconds));
        }
    }

    private Optional<String> whyNotReadyToStop(NodeConfig node) {
        StopSafety safety = safetyOfStopping(node);
        for (NodeStatus own : safety.statuses()) {
            if (own.node().equals(node) && own.answered() && !StopClaims.awaitsRestart(own)) {
                throw new OperatorException(
                        node.name() + " has restarted, woken or been put back in service meanwhile; drain it again");
            }
        }
        return safety.whyNotReadyToStop(node);
    }

    private void withdraw(NodeConfig node, Map<String, ?> claimant) {
        NodeStatus after = new NodeStatus(node, cluster.action(node, StopClaims.WITHDRAW, claimant));
        if (node.has(NodeRole.ORDERS) && !StopClaims.awaitsRestart(after)) {
            cluster.action(node, "drain", Map.of("on", false));
        }
    }

    /** Asks for a snapshot and returns the sequence number that it will come after. */
    public long requestSnapshot() {
        List<NodeStatus> replicas = cluster.statuses(cluster.config().nodes(NodeRole.MATCHING));
        NodeStatus replica = replicas.stream()
                .filter(NodeStatus::ready)
                .findFirst()
                .orElseThrow(() -> new OperatorException("no matching replica is ready"));
        cluster.action(replica.node(), "snapshot", Map.of());
        return replica.sequence();
    }

    /** Returns the sequence number of a snapshot newer than everything that had happened before the call. */
    public long takeSnapshot() {
        long after = requestSnapshot();
        Await.until(
                "a snapshot", patience, () -> Await.unless(newestSnapshot() > after, "no snapshotter has written one"));
        return newestSnapshot();
    }

    /** The newest snapshot that any running snapshotter has written since it started, or 0. */
    public long newestSnapshot() {
        return cluster.statuses(cluster.config().nodes(NodeRole.SNAPSHOTTER)).stream()
                .mapToLong(status -> status.number("snapshot"))
                .max()
                .orElse(0);
    }
}
