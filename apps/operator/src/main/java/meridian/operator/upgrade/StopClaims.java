package meridian.operator.upgrade;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import meridian.operator.cluster.NodeStatus;
import meridian.platform.Admin;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;

/**
 * A node's note that somebody is about to stop it, which lasts until it restarts. A command claims its node first and
 * looks at the others afterwards, so of two commands at once at least one sees the other's claim.
 */
public final class StopClaims {
    static final String CLAIM = "claim-stop";
    static final String WITHDRAW = "withdraw-stop";
    /** Tells one command's claim from another's on the same node. A withdrawal without it withdraws them all. */
    static final String BY = "by";

    private static final String FACT = "about_to_stop";

    private final Set<String> claimants = new HashSet<>();

    private StopClaims() {}

    public static void serve(Admin admin) {
        StopClaims claims = new StopClaims();
        admin.fact(FACT, claims::any);
        admin.action(CLAIM, claims::claim);
        admin.action(WITHDRAW, claims::withdraw);
    }

    static boolean isClaimed(NodeStatus status) {
        return status.json().path(FACT).asBoolean();
    }

    static String explanation(NodeStatus claimed) {
        return "has been drained; restart it, or use 'meridian drain --undo " + claimed.name() + "'";
    }

    /** The statuses as they must be judged by whoever wants to stop this node: no other claimed node can be counted on. */
    static List<NodeStatus> besides(NodeConfig node, List<NodeStatus> statuses) {
        List<NodeStatus> claimed = statuses.stream()
                .filter(status -> !status.node().equals(node) && isClaimed(status))
                .toList();
        return statuses.stream()
                .map(status -> {
                    if (claimed.contains(status)) {
                        return notReady(status, explanation(status));
                    }
                    return losesItsRelays(status, claimed, statuses)
                            ? notReady(status, "its machine's last relay has been drained")
                            : status;
                })
                .toList();
    }

    private static boolean losesItsRelays(NodeStatus replica, List<NodeStatus> claimed, List<NodeStatus> statuses) {
        List<NodeStatus> relays = statuses.stream()
                .filter(status -> status.node().has(NodeRole.RELAY))
                .filter(relay -> relay.node().host().equals(replica.node().host()))
                .toList();
        return replica.node().isReplica()
                && replica.answered()
                && relays.stream().anyMatch(claimed::contains)
                && relays.stream().allMatch(relay -> claimed.contains(relay) || !relay.ready());
    }

    private static NodeStatus notReady(NodeStatus status, String reason) {
        ObjectNode json = status.json().deepCopy();
        json.remove("snapshot_held");
        json.put("ready", false).putArray("not_ready").add(reason);
        return new NodeStatus(status.node(), json);
    }

    private synchronized boolean any() {
        return !claimants.isEmpty();
    }

    private synchronized Object claim(Map<String, String> parameters) {
        claimants.add(Objects.requireNonNullElse(parameters.get(BY), ""));
        return Map.of(FACT, true);
    }

    private synchronized Object withdraw(Map<String, String> parameters) {
        claimants.removeIf(claimant -> claimant.equals(parameters.getOrDefault(BY, claimant)));
        return Map.of(FACT, any());
    }
}
