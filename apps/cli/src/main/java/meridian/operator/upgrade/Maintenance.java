package meridian.operator.upgrade;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import meridian.operator.OperatorException;
import meridian.operator.cluster.Await;
import meridian.operator.cluster.Cluster;
import meridian.operator.cluster.NodeStatus;
import meridian.operator.cluster.WaitNotices;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;

/**
 * The steps around restarting a node. They need only admin ports, so they work wherever the processes run.
 *
 * @param progress is told what a long wait is for
 */
public record Maintenance(Cluster cluster, Duration patience, Consumer<String> progress) {
    /** Each is a login at another gateway, and orders queue behind logins that come faster (journal/083). */
    private static final long SESSIONS_MOVED_PER_SECOND = 3_000;

    private static final long LONGEST_BACK_OFF_MILLIS = 500;

    public Maintenance(Cluster cluster, Duration patience) {
        this(cluster, patience, line -> {});
    }

    private void await(String goal, Supplier<Optional<String>> whyNot) {
        Await.until(goal, patience, new WaitNotices(progress), whyNot);
    }

    public StopSafety safety() {
        return new StopSafety(claimant().statuses());
    }

    private Claimant claimant() {
        return new Claimant(cluster);
    }

    /** What every node says, but none is ready that has been drained, or whose last relay has: it may stop at any moment. */
    public static List<NodeStatus> onceTheDrainedHaveStopped(Cluster cluster) {
        return StopClaims.asIfStopped(node -> true, new Claimant(cluster).statuses());
    }

    /** As it must be judged by whoever wants to stop this node, who cannot count on any that others are about to stop. */
    public StopSafety safetyOfStopping(NodeConfig node) {
        return new StopSafety(StopClaims.besides(node, safety().statuses()));
    }

    /**
     * Waits until the others can do without the node, claims it, and moves its leadership or its sessions to them. If that
     * fails, the node is put back in service. A replica gets a snapshot to start from.
     */
    public void drain(NodeConfig node) {
        drain(node, "drain");
    }

    /** @param purpose begins the name of each claim that it makes */
    void drain(NodeConfig node, String purpose) {
        String own = purpose + "-" + UUID.randomUUID() + "-";
        AtomicInteger attempts = new AtomicInteger();
        try {
            await(
                    "the cluster to do without " + node.name(),
                    () -> claimUnlessNeeded(node, own + attempts.incrementAndGet()));
            moveWorkFrom(node);
            await(node.name() + " to be ready to stop", () -> whyNotReadyToStop(node));
        } catch (OperatorException failure) {
            try {
                claimant().end(by -> by.startsWith(own));
            } catch (OperatorException alsoFailed) {
                throw new OperatorException(
                        failure.getMessage() + "; and it may still be drained: " + alsoFailed.getMessage(), failure);
            }
            throw failure;
        }
    }

    /** Ends the drain of a node, whoever drained it. Returns whether the node answered, and so is back in service. */
    public boolean undrain(NodeConfig node) {
        List<NodeStatus> all = safety().statuses();
        List<String> claims = StopClaims.on(node, all).toList();
        boolean answered = statusOf(node, all).answered();
        if (claims.isEmpty() && !answered) {
            throw new OperatorException(node.name() + " does not answer, and no other node knows of a drain of it");
        }
        claimant().end(claims::contains);
        if (answered) {
            claimant().reopen(node, any -> true);
        }
        return answered;
    }

    /** Ends all claims made for a purpose that has been served. */
    void endClaimsBy(String purpose) {
        claimant().end(by -> by.startsWith(purpose));
    }

    /**
     * A drained node that has not restarted is still the process that was to be replaced. To await one that has is to say that
     * the stop is over, which ends the claims from before it.
     */
    public void awaitReady(NodeConfig node) {
        await(node.name(), () -> {
            NodeStatus status = cluster.status(node);
            if (!status.ready() && !StopClaims.awaitsRestart(status)) {
                return status.whyNotReady();
            }
            List<NodeStatus> all = safety().statuses();
            NodeStatus own = statusOf(node, all);
            Optional<String> whyNot = Await.unless(
                            !StopClaims.awaitsRestart(own, all), "it " + StopClaims.explanation(own))
                    .or(own::whyNotReady);
            List<String> claims = StopClaims.on(node, all).toList();
            if (whyNot.isEmpty() && !claims.isEmpty()) {
                claimant().end(claims::contains);
            }
            return whyNot;
        });
    }

    private Optional<String> claimUnlessNeeded(NodeConfig node, String by) {
        Optional<String> needed = whyNotToClaim(node, by, safety().statuses());
        if (needed.isPresent()) {
            return needed;
        }
        boolean withOthers = claimant().claim(node, by);
        List<NodeStatus> all = safety().statuses();
        needed = whyNotToClaim(node, by, all).or(() -> whoLacks(by, node, all).filter(why -> withOthers));
        if (needed.isPresent()) {
            claimant().end(by::equals);
            // Two commands that saw each other's claims must not try again in step.
            Await.pause(Duration.ofMillis(ThreadLocalRandom.current().nextLong(LONGEST_BACK_OFF_MILLIS)));
        }
        return needed;
    }

    /** A node has one claimant at a time, since whoever awaits it ends every claim from before its restart. Upgrades take turns anyway. */
    private static Optional<String> whyNotToClaim(NodeConfig node, String by, List<NodeStatus> all) {
        String own = by.startsWith(StopClaims.UPGRADE) ? StopClaims.UPGRADE : by.substring(0, by.lastIndexOf('-'));
        if (StopClaims.on(node, all).anyMatch(other -> !other.startsWith(own))) {
            return Optional.of("it " + StopClaims.explanation(statusOf(node, all)));
        }
        return new StopSafety(StopClaims.besides(node, all)).whyNeeded(node);
    }

    /** A second command must hear some of the nodes that this one counts on, so each of those must have the claim. */
    private static Optional<String> whoLacks(String by, NodeConfig node, List<NodeStatus> all) {
        return all.stream()
                .filter(other -> other.ready() && !other.node().equals(node))
                .filter(other -> !StopClaims.keptBy(other, node).contains(by))
                .map(other -> other.name() + " has not taken the claim")
                .findFirst();
    }

    private static NodeStatus statusOf(NodeConfig node, List<NodeStatus> all) {
        return all.stream()
                .filter(status -> status.node().equals(node))
                .findFirst()
                .orElseThrow();
    }

    private void moveWorkFrom(NodeConfig node) {
        NodeStatus status = cluster.status(node);
        if (status.leads()) {
            Await.until(node.name() + " to hand over the lead", patience, () -> handOver(node));
        } else if (node.has(NodeRole.ORDERS) && (status.ready() || status.number("sessions") > 0)) {
            long seconds = 1 + status.number("sessions") / SESSIONS_MOVED_PER_SECOND;
            cluster.action(node, "drain", Map.of("seconds", seconds));
        } else if (node.isReplica() && status.ready()) {
            new RestartSnapshot(cluster, node).take();
        }
    }

    /** A peer that has just come back says that it is ready a moment before the leader hears so. */
    private Optional<String> handOver(NodeConfig node) {
        try {
            cluster.action(node, "transfer", Map.of());
            return Optional.empty();
        } catch (OperatorException refusal) {
            return Await.unless(!cluster.status(node).leads(), refusal.getMessage());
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

    /** Returns the sequence number of a snapshot newer than everything that had happened before the call. */
    public long takeSnapshot() {
        return takeSnapshot(new WaitNotices(progress));
    }

    public long takeSnapshot(Consumer<String> notices) {
        SnapshotRequest request = new SnapshotRequest(cluster);
        Await.until("a snapshot", patience, notices, request::whyNotMet);
        return request.newest();
    }

    /** The last record that changed the rules or the cluster version, or 0. */
    public long lastSwitch() {
        return cluster.statuses(cluster.venuesSite().nodes(NodeRole.SNAPSHOTTER)).stream()
                .mapToLong(status -> Math.max(status.number("last_switch"), status.number("cluster_version_changed")))
                .max()
                .orElse(0);
    }

    /** A history node starts from a snapshot that its database has reached, which may therefore be an older one than replicas start from. */
    public void awaitHistoryThrough(long sequence) {
        await(
                "the history to reach " + sequence,
                () -> cluster.statuses(cluster.config().nodes(NodeRole.HISTORY)).stream()
                        .filter(history -> history.answered() && history.sequence() < sequence)
                        .map(history ->
                                history.name() + " is at " + history.sequence() + NodeStatus.troubles(List.of(history)))
                        .findFirst());
    }

    /** The newest snapshot that any running snapshotter of the venue's site has written since it started, or 0. */
    public long newestSnapshot() {
        return cluster.statuses(cluster.venuesSite().nodes(NodeRole.SNAPSHOTTER)).stream()
                .mapToLong(status -> status.number("snapshot"))
                .max()
                .orElse(0);
    }
}
