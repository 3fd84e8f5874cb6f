package meridian.harness.watch;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import meridian.operator.OperatorException;
import meridian.operator.cluster.Await;
import meridian.operator.cluster.Cluster;
import meridian.operator.cluster.NodeStatus;
import meridian.operator.local.LocalCluster;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.reference.check.Evidence.HashReport;

/** The cluster under test, what the run has done to it on purpose, and what has gone wrong. Any thread may use it. */
public final class Testbed {
    private static final Duration HASH_PATIENCE = Duration.ofSeconds(10);

    private final Cluster cluster;
    private final LocalCluster local;
    private final RemoteProcesses remote;
    private final Set<NodeConfig> disabled = ConcurrentHashMap.newKeySet();
    private final Set<Long> doomedPids = ConcurrentHashMap.newKeySet();
    private final Findings findings = new Findings();

    public Testbed(LocalCluster local) {
        this.local = local;
        cluster = local.cluster();
        remote = null;
    }

    /** For a cluster on other machines. {@code remote} is null if the benchmark did not start it. */
    public Testbed(Cluster cluster, RemoteProcesses remote) {
        this.cluster = cluster;
        this.remote = remote;
        local = null;
    }

    public Cluster cluster() {
        return cluster;
    }

    public boolean isLocal() {
        return local != null;
    }

    public LocalCluster processes() {
        if (local == null) {
            throw new OperatorException("that needs a cluster which the benchmark has started on its own machine");
        }
        return local;
    }

    /** Empty for a local cluster, and for one that somebody else has started. */
    public Optional<RemoteProcesses> remoteProcesses() {
        return Optional.ofNullable(remote);
    }

    public NodeProcesses nodeProcesses() {
        return remote != null ? remote : new LocalProcesses(processes());
    }

    public Optional<ProcessHandle> process(NodeConfig node) {
        return local == null ? Optional.empty() : local.process(node.name()).handle();
    }

    /** Claims a node for a fault that will kill, pause or isolate it. False if another fault has it. */
    public boolean disable(NodeConfig node) {
        return disabled.add(node);
    }

    public void enable(NodeConfig node) {
        disabled.remove(node);
    }

    /** The node's present process may end without that being a crash. */
    public void doom(NodeConfig node) {
        process(node).ifPresent(process -> doomedPids.add(process.pid()));
    }

    boolean isDoomed(NodeConfig node, ProcessHandle process) {
        return doomedPids.contains(process.pid()) || local.process(node.name()).wasStopped(process);
    }

    /** The nodes that no fault is holding down. */
    public List<NodeConfig> enabled() {
        return cluster.config().nodes().stream()
                .filter(node -> !disabled.contains(node))
                .toList();
    }

    public List<NodeConfig> enabled(NodeRole role) {
        return enabled().stream().filter(node -> node.has(role)).toList();
    }

    public List<NodeConfig> enabledReplicas() {
        return enabled().stream().filter(node -> node.isReplica()).toList();
    }

    /** The newest number that a sequencer has; 0 if none answers. */
    public long head() {
        return cluster.statuses(enabled(NodeRole.SEQUENCER)).stream()
                .mapToLong(NodeStatus::sequence)
                .max()
                .orElse(0);
    }

    /** Asks only enabled sequencers, since a paused one would keep the caller waiting. */
    public NodeStatus awaitLeader(Duration patience) {
        return cluster.awaitLeader(patience, () -> enabled(NodeRole.SEQUENCER));
    }

    /** A replica that is not live, or stops being so, is left out. */
    public List<HashReport> hashesOfLiveReplicas(long sequence) {
        List<HashReport> hashes = new ArrayList<>();
        for (NodeConfig replica : enabledReplicas()) {
            try {
                Await.until(replica.name(), HASH_PATIENCE, () -> {
                    NodeStatus status = cluster.status(replica);
                    return Await.unless(!status.ready() || status.sequence() >= sequence, "it is behind");
                });
                String hash = cluster.action(replica, "hash", Map.of("at", sequence))
                        .path("chain")
                        .asText();
                hashes.add(new HashReport(replica.name(), sequence, hash));
            } catch (OperatorException notLive) {
                continue;
            }
        }
        return hashes;
    }

    public void violation(Findings.Kind kind, String description) {
        findings.add(kind, description, 1);
    }

    public Findings findings() {
        return findings;
    }
}
