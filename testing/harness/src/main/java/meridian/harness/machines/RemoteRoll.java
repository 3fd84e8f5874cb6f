package meridian.harness.machines;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import meridian.operator.OperatorException;
import meridian.operator.cluster.Await;
import meridian.operator.cluster.Cluster;
import meridian.operator.cluster.NodeStatus;
import meridian.operator.local.Distribution;
import meridian.operator.upgrade.Maintenance;
import meridian.operator.upgrade.RollOrder;
import meridian.platform.Daemons;
import meridian.platform.NodeConfig;

/**
 * A roll of a cluster on several machines, by the steps of {@code deploy/roll}. Its order is fixed and its progress shows in the
 * nodes' status, so several processes can share it with no word between them.
 */
public final class RemoteRoll {
    private static final Duration STEP_PATIENCE = Duration.ofMinutes(2);
    /** Every machine may be asking. */
    private static final Duration LOOK_INTERVAL = Duration.ofMillis(100);

    private static final Executor THREADS = Executors.newCachedThreadPool(new Daemons("roll"));

    private final Cluster cluster;
    private final Maintenance maintenance;
    private final boolean forward;
    private final String newerBuild = Distribution.current().buildId();
    private final List<List<NodeConfig>> steps;

    /** @param forward whether it leads to this build, or away from it */
    public RemoteRoll(Cluster cluster, boolean forward) {
        this.cluster = cluster;
        this.forward = forward;
        maintenance = new Maintenance(cluster, STEP_PATIENCE);
        steps = RollOrder.steps(cluster);
    }

    public List<List<NodeConfig>> steps() {
        return steps;
    }

    /** Or merely watching it would count as a roll. */
    public void requireSomethingToReplace() {
        if (cluster.statuses(steps.get(steps.size() - 1)).stream().anyMatch(this::isReplaced)) {
            throw new OperatorException("the cluster runs that binary already");
        }
    }

    /** Replaces these nodes of a step whose turn has come, and returns when they are ready. */
    public void replace(int step, List<NodeConfig> nodes, Consumer<NodeConfig> restart) {
        if (step == 0 && !forward) {
            maintenance.takeSnapshot(); // The older binary cannot replay what was rolled back.
        }
        // Each on a thread of its own, since one's drain may have to wait until another is back.
        CompletableFuture.allOf(nodes.stream()
                        .map(node -> CompletableFuture.runAsync(() -> replace(node, restart), THREADS))
                        .toArray(CompletableFuture<?>[]::new))
                .join();
    }

    private void replace(NodeConfig node, Consumer<NodeConfig> restart) {
        maintenance.drain(node);
        restart.accept(node);
        maintenance.awaitReady(node);
    }

    /** Returns once that step is over, whoever takes it. */
    public void await(int step) {
        Await.until("step " + (step + 1) + " of the roll", STEP_PATIENCE.multipliedBy(step + 1L), () -> {
            Optional<String> whyNot = cluster.statuses(steps.get(step)).stream()
                    .flatMap(status -> whyNotBack(status).stream())
                    .findFirst();
            whyNot.ifPresent(reason -> Await.pause(LOOK_INTERVAL));
            return whyNot;
        });
    }

    private Optional<String> whyNotBack(NodeStatus status) {
        return status.whyNotReady()
                .or(() -> Await.unless(isReplaced(status), "still runs the other binary"))
                .map(reason -> status.name() + ": " + reason);
    }

    private boolean isReplaced(NodeStatus status) {
        return status.answered() && status.text("build").equals(newerBuild) == forward;
    }
}
