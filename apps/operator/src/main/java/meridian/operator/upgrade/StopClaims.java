package meridian.operator.upgrade;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import meridian.operator.cluster.NodeStatus;
import meridian.platform.Admin;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;

/**
 * A node's note that somebody is about to stop it, which lasts until it restarts. A command claims its node first and
 * looks at the others afterwards, so of two commands at once at least one sees the other's claim. The claim on a node
 * that is silent is left with all the others, and counts for as long as that node's process is older than it.
 */
public final class StopClaims {
    static final String CLAIM = "claim-stop";
    static final String WITHDRAW = "withdraw-stop";
    /** Tells one command's claim from another's on the same node. A withdrawal without it withdraws them all. */
    static final String BY = "by";

    static final String CLAIM_ANOTHER = "claim-stop-of";
    static final String WITHDRAW_ANOTHER = "withdraw-stop-of";
    static final String NODE = "node";

    private static final String FACT = "about_to_stop";
    /** By each node's name, the age in milliseconds of the newest claim on it. Ages need no agreement between clocks. */
    private static final String OTHERS = "others_about_to_stop";

    private static final String AGE = "running_ms";
    private static final int MOST_KEPT_FOR_OTHERS = 1_024;

    private record Claim(String node, String by, long atNanos) {}

    private final Set<String> claimants = new HashSet<>();
    private final Deque<Claim> onOthers = new ArrayDeque<>();
    private final long startNanos = System.nanoTime();

    private StopClaims() {}

    public static void serve(Admin admin) {
        StopClaims claims = new StopClaims();
        admin.fact(FACT, claims::any);
        admin.action(CLAIM, claims::claim);
        admin.action(WITHDRAW, claims::withdraw);
        admin.fact(AGE, () -> millisSince(claims.startNanos));
        admin.fact(OTHERS, claims::agesByNode);
        admin.action(CLAIM_ANOTHER, claims::claimAnother);
        admin.action(WITHDRAW_ANOTHER, claims::withdrawAnother);
    }

    /** Whether there is a claim on this process, be it with the node itself or with another. */
    static boolean isClaimed(NodeStatus status, List<NodeStatus> all) {
        return isClaimed(status)
                || status.answered()
                        && all.stream()
                                .filter(keeper -> keepsAClaimOn(keeper, status.node()))
                                .anyMatch(keeper ->
                                        ageOfClaim(keeper, status.node()).asLong() < status.number(AGE));
    }

    static boolean keepsAClaimOn(NodeStatus keeper, NodeConfig node) {
        return !ageOfClaim(keeper, node).isMissingNode();
    }

    private static JsonNode ageOfClaim(NodeStatus keeper, NodeConfig node) {
        return keeper.json().path(OTHERS).path(node.name());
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
                .filter(status -> !status.node().equals(node) && isClaimed(status, statuses))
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

    private synchronized Map<String, Long> agesByNode() {
        return onOthers.stream()
                .collect(Collectors.toMap(Claim::node, claim -> millisSince(claim.atNanos()), Math::min));
    }

    private synchronized Object claimAnother(Map<String, String> parameters) {
        if (onOthers.size() == MOST_KEPT_FOR_OTHERS) {
            onOthers.removeFirst();
        }
        String node = Objects.requireNonNull(parameters.get(NODE), "name the node");
        onOthers.addLast(new Claim(node, parameters.getOrDefault(BY, ""), System.nanoTime()));
        return agesByNode();
    }

    private synchronized Object withdrawAnother(Map<String, String> parameters) {
        onOthers.removeIf(claim -> claim.node().equals(parameters.get(NODE))
                && claim.by().equals(parameters.getOrDefault(BY, claim.by())));
        return agesByNode();
    }

    private static long millisSince(long nanos) {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - nanos);
    }
}
