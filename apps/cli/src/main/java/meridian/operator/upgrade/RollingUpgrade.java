package meridian.operator.upgrade;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import meridian.operator.OperatorException;
import meridian.operator.cluster.Cluster;
import meridian.operator.cluster.NodeStatus;
import meridian.operator.cluster.WaitNotices;
import meridian.operator.local.Distribution;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalCluster;
import meridian.operator.local.LocalProcess;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;

/**
 * Replaces a local cluster's processes one at a time, while it trades. It keeps no state of its own: the nodes say which
 * build they run, so running it again carries on from wherever it was interrupted.
 *
 * <p>Only spares go alongside another replica: matching replicas that are not witnesses and have no other role.
 */
public final class RollingUpgrade {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private final LocalCluster local;
    private final Cluster cluster;
    private final Maintenance maintenance;
    private final Distribution target;
    private final String targetBuild;
    private final Consumer<String> progress;

    public RollingUpgrade(LocalCluster local, Distribution target, Consumer<String> progress) {
        this.local = local;
        this.cluster = local.cluster();
        this.maintenance = new Maintenance(cluster, PATIENCE, progress);
        this.target = target;
        this.targetBuild = target.buildId();
        this.progress = progress;
    }

    /** Returns how many processes it replaced. If one fails on the new build, it gets its old one back and this throws. */
    public int run() {
        // Two runs could each find it safe to stop a different member of one quorum.
        Path lockFile = local.directory().resolve("run").resolve("upgrade.lock");
        try (FileChannel lock = FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            if (lock.tryLock() == null) {
                throw new OperatorException("another upgrade of this cluster is running");
            }
            return replaceAll();
        } catch (IOException e) {
            throw new OperatorException("cannot lock " + lockFile + ": " + e, e);
        }
    }

    private int replaceAll() {
        maintenance.endClaimsBy(StopClaims.UPGRADE);
        refuseAHaltedVenue();
        List<NodeConfig> plan = plan();
        maintenance.safety().whyNoNodeCouldRun(target.newestClusterVersion()).ifPresent(why -> {
            throw new OperatorException("nothing was stopped: " + why);
        });
        if (plan.stream().anyMatch(node -> node.isReplica() || node.has(NodeRole.HISTORY))) {
            maintenance.safety().whyNoReplicaCouldRun(target.newestRules()).ifPresent(why -> {
                throw new OperatorException("nothing was stopped: " + why);
            });
            snapshotPastLastSwitch();
        }
        List<NodeConfig> waiting = new ArrayList<>(plan);
        int replaced = 0;
        for (int done = 0; !waiting.isEmpty(); ) {
            long startNanos = System.nanoTime();
            List<NodeConfig> group = maintenance.safety().nextToStop(waiting, RollOrder.SPARES_ALONGSIDE);
            replaced += replace(group);
            maintenance.endClaimsBy(StopClaims.UPGRADE);
            waiting.removeAll(group);
            for (NodeConfig node : group) {
                progress.accept("[%d/%d] %s runs %s, caught up and agreeing (%.1f s)"
                        .formatted(
                                ++done, plan.size(), node.name(), targetBuild, (System.nanoTime() - startNanos) / 1e9));
            }
        }
        return replaced;
    }

    /** Nodes in trouble go first, since the others cannot stop without them. The leader goes last: one handover. */
    private List<NodeConfig> plan() {
        StopSafety now = maintenance.safety();
        return now.statuses().stream()
                .filter(status -> local.process(status.name()).launch().isPresent())
                .filter(status -> !isOutOfService(status, now))
                .filter(status -> !status.ready() || !status.text("build").equals(targetBuild))
                .sorted(Comparator.comparing(NodeStatus::ready)
                        .thenComparing(status -> RollOrder.placeOf(status.node()))
                        .thenComparing(NodeStatus::leads))
                .map(NodeStatus::node)
                .toList();
    }

    /** A sequencer at the venue's site that is no member never becomes ready. A standby's are no members either, but do. */
    private static boolean isOutOfService(NodeStatus status, StopSafety now) {
        return status.node().has(NodeRole.SEQUENCER)
                && !now.sequencers().contains(status)
                && Cluster.leaderAmong(now.statuses())
                        .filter(leader -> leader.node().sharesASiteWith(status.node()))
                        .isPresent();
    }

    private void refuseAHaltedVenue() {
        List<NodeStatus> matching = cluster.statuses(cluster.config().nodes(NodeRole.MATCHING));
        long haltedAt = matching.stream()
                .mapToLong(status -> status.number("halted_at"))
                .max()
                .orElse(0);
        if (haltedAt > 0 && matching.stream().noneMatch(NodeStatus::ready)) {
            throw new OperatorException("nothing was stopped: trading is halted at record " + haltedAt
                    + ", and an upgrade needs ready replicas. Follow docs/runbooks/poisoned-record.md");
        }
    }

    /** After a rollback, an older binary can start only from a snapshot that spares it the newer rules' history. */
    private void snapshotPastLastSwitch() {
        long lastSwitch = maintenance.lastSwitch();
        if (maintenance.newestSnapshot() < lastSwitch) {
            progress.accept("Taking a snapshot after the last switch, at " + lastSwitch);
            maintenance.takeSnapshot();
        }
        if (lastSwitch > 0) {
            cluster.config().nodes(NodeRole.HISTORY).forEach(this::catchUpOnItsNewerBuild);
            maintenance.awaitHistoryThrough(maintenance.newestSnapshot());
        }
    }

    /** The target cannot execute what a history node has missed from before a rollback. */
    private void catchUpOnItsNewerBuild(NodeConfig history) {
        LocalProcess process = local.process(history.name());
        process.launch()
                .map(Launch::distribution)
                .filter(own -> own.newestRules() > target.newestRules()
                        || own.newestClusterVersion() > target.newestClusterVersion())
                .ifPresent(own -> {
                    if (!process.isAlive()) {
                        progress.accept(
                                "Starting " + history.name() + ", which must pass the last switch on its newer build");
                        local.start(history.name(), own);
                    }
                    local.awaitReady(List.of(history), PATIENCE);
                });
    }

    /** Returns how many it restarted. One that has the build already, and merely was not ready, is only awaited. */
    private int replace(List<NodeConfig> group) {
        Map<NodeConfig, Distribution> before = new LinkedHashMap<>();
        for (NodeConfig node : group) {
            LocalProcess process = local.process(node.name());
            Distribution running = process.launch().orElseThrow().distribution();
            // An interrupted run may have started it already.
            if (!process.isAlive() || !running.equals(target)) {
                stop(node, process);
                before.put(node, running);
            }
        }
        try {
            before.keySet().forEach(node -> local.start(node.name(), target));
            local.awaitReady(group, PATIENCE, new WaitNotices(progress));
            return before.size();
        } catch (OperatorException failure) {
            if (Thread.currentThread().isInterrupted() || before.isEmpty()) {
                throw failure;
            }
            before.forEach(this::restore);
            local.awaitReady(before.keySet(), PATIENCE);
            maintenance.endClaimsBy(StopClaims.UPGRADE);
            throw new OperatorException("the upgrade stopped: " + failure.getMessage(), failure);
        }
    }

    private void stop(NodeConfig node, LocalProcess process) {
        // A node that answers but is not ready may still be what a quorum hangs on.
        if (process.isAlive()) {
            maintenance.drain(node, StopClaims.UPGRADE);
        }
        process.stop();
    }

    private void restore(NodeConfig node, Distribution before) {
        progress.accept(node.name() + " failed on " + targetBuild + "; giving it its old build back");
        local.process(node.name()).kill();
        local.start(node.name(), before);
    }
}
