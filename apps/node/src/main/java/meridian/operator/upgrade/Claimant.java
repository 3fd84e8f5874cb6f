package meridian.operator.upgrade;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import meridian.operator.OperatorException;
import meridian.operator.cluster.Cluster;
import meridian.operator.cluster.NodeStatus;
import meridian.platform.Daemons;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;

/** A command's side of {@link StopClaims}. A node that stops or freezes as it is told counts as one that was silent before. */
record Claimant(Cluster cluster) {
    private static final Executor TELLING = Executors.newCachedThreadPool(new Daemons("claims"));

    /** Longer than a node waits for its disk and for the record of an action. */
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    /** What every node says, without the claims that have ended. */
    List<NodeStatus> statuses() {
        return EndedClaims.leftOutOf(asSaid());
    }

    private List<NodeStatus> asSaid() {
        return cluster.statuses(cluster.config().nodes());
    }

    /** Returns whether the claim had to be left with the others too. */
    boolean claim(NodeConfig node, String by) {
        boolean onItsDisk = cluster.status(node).answered()
                && cluster.action(node, StopClaims.CLAIM, Map.of(StopClaims.BY, by))
                        .path(StopClaims.ON_DISK)
                        .asBoolean();
        if (onItsDisk && by.startsWith(StopClaims.UPGRADE)) {
            return false;
        }
        // While the node is down for its restart, only the others can tell a second command that it is taken.
        tellOthers(asSaid().stream().filter(NodeStatus::answered).toList(), node, StopClaims.CLAIM_ANOTHER, by);
        return true;
    }

    /** Ends these claims, and takes away what copies are left of those that ended earlier, before the last node forgets that. */
    void end(Predicate<String> these) {
        List<NodeStatus> all = asSaid();
        EndedClaims earlier = EndedClaims.in(all);
        for (NodeStatus claimed : all) {
            StopClaims.on(claimed.node(), all)
                    .filter(these.or(earlier.names()::contains))
                    .forEach(by -> end(claimed, by, all, earlier.names().contains(by)));
        }
    }

    private void end(NodeStatus claimed, String by, List<NodeStatus> all, boolean endedEarlier) {
        NodeConfig node = claimed.node();
        List<NodeStatus> keepers = all.stream()
                .filter(keeper -> StopClaims.keptBy(keeper, node).contains(by))
                .toList();
        boolean ended = tellOthers(keepers, node, StopClaims.WITHDRAW_ANOTHER, by) || endedEarlier;
        if (keepers.contains(claimed)) {
            boolean withdrawn =
                    tell(node, StopClaims.WITHDRAW, Map.of(StopClaims.BY, by)).join();
            ended |= withdrawn;
            // Clearing away an old copy must not fail a command that is about another node.
            if (withdrawn || !endedEarlier) {
                reopen(node, by::equals);
            }
        }
        if (!ended) {
            throw new OperatorException("no node that has the claim on " + node.name() + " would withdraw it");
        }
    }

    /** Has a front end take sessions again, unless another claim stands. Throws if it has kept one that it should have withdrawn. */
    void reopen(NodeConfig node, Predicate<String> withdrawn) {
        if (!node.has(NodeRole.ORDERS)) {
            return;
        }
        NodeStatus own = cluster.status(node);
        if (!StopClaims.awaitsRestart(own)) {
            cluster.action(node, "drain", Map.of("on", false));
        } else if (StopClaims.keptBy(own, node).stream().anyMatch(withdrawn)) {
            throw new OperatorException(
                    node.name() + " is still closed; repeat 'meridian drain --undo' when it reaches the other nodes");
        }
    }

    /** Returns whether any of them did it. */
    private boolean tellOthers(List<NodeStatus> told, NodeConfig about, String action, String by) {
        List<CompletableFuture<Boolean>> answers = told.stream()
                .filter(other -> !other.node().equals(about))
                .map(other -> tell(other.node(), action, Map.of(StopClaims.BY, by, StopClaims.NODE, about.name())))
                .toList();
        return answers.stream().map(CompletableFuture::join).toList().contains(true);
    }

    CompletableFuture<Boolean> tell(NodeConfig node, String action, Map<String, String> parameters) {
        return CompletableFuture.runAsync(() -> cluster.action(node, action, parameters), TELLING)
                .handle((done, failure) -> failure == null)
                .completeOnTimeout(false, PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
    }
}
