package meridian.operator.upgrade;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import meridian.operator.cluster.Cluster;
import meridian.operator.cluster.NodeStatus;
import meridian.platform.Admin;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;

/**
 * A command's notice that it is about to change the members or the witnesses. It gives that first and looks for drains afterwards,
 * and a drain does the reverse, so at least one sees the other. The notice lapses by itself, in case the command is interrupted.
 */
public final class QuorumChange {
    static final String FACT = "quorum_change_announced";

    private static final String ACTION = "announce-quorum-change";
    private static final String ON = "on";
    private static final Duration LIFE = Duration.ofMinutes(1);

    private final String name = UUID.randomUUID().toString();
    private final Claimant claimant;
    private final List<NodeConfig> told;

    private QuorumChange(Cluster cluster, NodeRole role) {
        claimant = new Claimant(cluster);
        told = cluster.statuses(cluster.config().nodes(role)).stream()
                .filter(NodeStatus::ready)
                .map(NodeStatus::node)
                .toList();
    }

    static void serve(Admin admin) {
        Map<String, Long> givenNanos = new ConcurrentHashMap<>();
        admin.action(ACTION, parameters -> {
            givenNanos.compute(
                    parameters.getOrDefault(StopClaims.BY, ""),
                    (by, before) -> Boolean.parseBoolean(parameters.get(ON)) ? Long.valueOf(System.nanoTime()) : null);
            return Map.of();
        });
        admin.fact(FACT, () -> {
            givenNanos.values().removeIf(nanos -> System.nanoTime() - nanos > LIFE.toNanos());
            return !givenNanos.isEmpty();
        });
    }

    /** Runs the check for drains, and the change. A drain counts on a majority of the nodes of the role, and so hears of it. */
    public static <T> T during(Cluster cluster, NodeRole role, Supplier<T> change) {
        QuorumChange notice = new QuorumChange(cluster, role);
        try {
            notice.tellAll(true);
            return change.get();
        } finally {
            notice.tellAll(false);
        }
    }

    private void tellAll(boolean on) {
        told.stream()
                .map(node -> claimant.tell(node, ACTION, Map.of(StopClaims.BY, name, ON, Boolean.toString(on))))
                .toList()
                .forEach(CompletableFuture::join);
    }
}
