package meridian.operator.upgrade;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.operator.cluster.NodeStatus;
import meridian.platform.Admin;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;

/**
 * A node's note that somebody is about to stop it. A command claims its node first and looks at the others afterwards, so
 * of two commands at once at least one sees the other's claim. A restart does not end a claim, since it may be a crash
 * and the stop still to come: a command has to. The claim is left with all the others too, for when the node is silent or cannot write.
 * One that is silent when the claim ends keeps its copy, so those that end it remember that they have ({@link EndedClaims}).
 */
public final class StopClaims {
    static final String CLAIM = "claim-stop";
    static final String WITHDRAW = "withdraw-stop";
    /** Names a claim, and is never used for a second. So a withdrawal that arrives late ends no other. */
    static final String BY = "by";

    /** How the name of an upgrade's claim begins. That stops a node itself, and at once, so its claims need not be on a disk. */
    static final String UPGRADE = "upgrade";
    /** In the answer to a claim: whether the node's next process will know of it. */
    static final String ON_DISK = "on_disk";

    static final String CLAIM_ANOTHER = "claim-stop-of";
    static final String WITHDRAW_ANOTHER = "withdraw-stop-of";
    static final String NODE = "node";

    static final String FACT = "about_to_stop";
    /** By each node's name, the age in milliseconds of the newest claim on it. Ages need no agreement between clocks. */
    static final String OTHERS = "others_about_to_stop";

    /** By each node's name, this one's included, who has a claim on it. */
    static final String CLAIMANTS = "stop_claimants";

    /** The names of the last claims that this node was told to withdraw. */
    static final String ENDED = "ended_stop_claims";

    private static final String RESTARTED = "restarted_since_claimed";
    static final String AGE = "running_ms";
    private static final int MOST_KEPT_FOR_OTHERS = 1_024;
    private static final int MOST_ENDED_KEPT = 64;

    private record Claim(String node, String by, long atNanos) {}

    private final String name;
    private final ClaimFile file;
    private final ClaimFile endedFile;
    /** Those of earlier processes date from the start of this one. */
    private final List<Claim> onItself = new ArrayList<>();

    private final Deque<Claim> onOthers = new ArrayDeque<>();
    private final Deque<String> ended = new ArrayDeque<>();
    private final long startNanos = System.nanoTime();

    private StopClaims(Node node) {
        name = node.config().name();
        file = new ClaimFile(node.config().directory().resolve("drained"), node.background());
        endedFile = new ClaimFile(node.config().directory().resolve("drains-ended"), node.background());
        ended.addAll(endedFile.read());
        file.read().forEach(by -> onItself.add(new Claim(name, by, startNanos)));
    }

    public static void serve(Node node) {
        StopClaims claims = new StopClaims(node);
        Admin admin = node.admin();
        QuorumChange.serve(admin);
        admin.fact(FACT, claims::any);
        admin.fact(RESTARTED, claims::areAllEarlier);
        admin.action(CLAIM, claims::claim);
        admin.action(WITHDRAW, claims::withdraw);
        admin.fact(AGE, () -> millisSince(claims.startNanos));
        admin.fact(OTHERS, claims::agesByNode);
        admin.fact(CLAIMANTS, claims::claimantsByNode);
        admin.fact(ENDED, claims::ended);
        admin.action(CLAIM_ANOTHER, claims::claimAnother);
        admin.action(WITHDRAW_ANOTHER, claims::withdrawAnother);
    }

    /** Whether there is a claim on this node, be it with the node itself or with another. */
    static boolean isClaimed(NodeStatus status, List<NodeStatus> all) {
        return isClaimed(status)
                || status.answered() && all.stream().anyMatch(keeper -> keepsAClaimOn(keeper, status.node()));
    }

    /** Whether a claim was made during the life of this very process. */
    static boolean awaitsRestart(NodeStatus status, List<NodeStatus> all) {
        return awaitsRestart(status)
                || status.answered()
                        && all.stream()
                                .filter(keeper -> keepsAClaimOn(keeper, status.node()))
                                .anyMatch(keeper ->
                                        ageOfClaim(keeper, status.node()).asLong() < status.number(AGE));
    }

    /** The names of the claims on that node which this one has. */
    static List<String> keptBy(NodeStatus keeper, NodeConfig node) {
        List<String> names = new ArrayList<>();
        keeper.json().path(CLAIMANTS).path(node.name()).forEach(by -> names.add(by.asText()));
        return names;
    }

    static Stream<String> on(NodeConfig node, List<NodeStatus> all) {
        return all.stream().flatMap(keeper -> keptBy(keeper, node).stream()).distinct();
    }

    private static boolean keepsAClaimOn(NodeStatus keeper, NodeConfig node) {
        return !ageOfClaim(keeper, node).isMissingNode();
    }

    private static JsonNode ageOfClaim(NodeStatus keeper, NodeConfig node) {
        return keeper.json().path(OTHERS).path(node.name());
    }

    static boolean isClaimed(NodeStatus status) {
        return status.json().path(FACT).asBoolean();
    }

    static boolean awaitsRestart(NodeStatus status) {
        return isClaimed(status) && !status.json().path(RESTARTED).asBoolean();
    }

    static String explanation(NodeStatus claimed) {
        return "has been drained; use 'meridian await-ready %1$s' once you have restarted it, or 'meridian drain --undo %1$s'"
                .formatted(claimed.name());
    }

    /** The statuses as they must be judged by whoever wants to stop this node: no other claimed node can be counted on. */
    static List<NodeStatus> besides(NodeConfig node, List<NodeStatus> statuses) {
        return asIfStopped(other -> !other.equals(node), statuses);
    }

    /** The statuses as they will be once those of these nodes that are claimed have stopped. */
    static List<NodeStatus> asIfStopped(Predicate<NodeConfig> these, List<NodeStatus> statuses) {
        List<NodeStatus> claimed = statuses.stream()
                .filter(status -> these.test(status.node()) && isClaimed(status, statuses))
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
        return !onItself.isEmpty();
    }

    private synchronized boolean areAllEarlier() {
        return any() && onItself.stream().allMatch(claim -> claim.atNanos() == startNanos);
    }

    private Object claim(Map<String, String> parameters) {
        Claim claim = new Claim(name, nameIn(parameters), System.nanoTime());
        return Map.of(FACT, true, ON_DISK, change(() -> onItself.add(claim)).join());
    }

    private Object withdraw(Map<String, String> parameters) {
        change(() -> end(nameIn(parameters), onItself))
                .thenCombine(saveEnded(), Boolean::logicalAnd)
                .join();
        return Map.of(FACT, any(), RESTARTED, areAllEarlier());
    }

    private synchronized CompletableFuture<Boolean> change(Runnable ofClaimsOnItself) {
        ofClaimsOnItself.run();
        return file.write(onItself.stream()
                .map(Claim::by)
                .filter(by -> !by.startsWith(UPGRADE))
                .distinct()
                .toList());
    }

    private synchronized Map<String, Long> agesByNode() {
        return onOthers.stream()
                .collect(Collectors.toMap(Claim::node, claim -> millisSince(claim.atNanos()), Math::min));
    }

    private synchronized Map<String, Set<String>> claimantsByNode() {
        return Stream.concat(onItself.stream(), onOthers.stream())
                .collect(Collectors.groupingBy(Claim::node, Collectors.mapping(Claim::by, Collectors.toSet())));
    }

    private synchronized Object claimAnother(Map<String, String> parameters) {
        if (onOthers.size() == MOST_KEPT_FOR_OTHERS) {
            onOthers.removeFirst();
        }
        String node = Objects.requireNonNull(parameters.get(NODE), "name the node");
        onOthers.addLast(new Claim(node, nameIn(parameters), System.nanoTime()));
        return agesByNode();
    }

    private Object withdrawAnother(Map<String, String> parameters) {
        end(nameIn(parameters), onOthers);
        saveEnded().join();
        return agesByNode();
    }

    private synchronized CompletableFuture<Boolean> saveEnded() {
        return endedFile.write(ended());
    }

    private synchronized void end(String by, Collection<Claim> among) {
        among.removeIf(claim -> claim.by().equals(by));
        if (ended.size() == MOST_ENDED_KEPT) {
            ended.removeFirst();
        }
        ended.addLast(by);
    }

    private synchronized List<String> ended() {
        return List.copyOf(ended);
    }

    private static String nameIn(Map<String, String> parameters) {
        return Objects.requireNonNull(parameters.get(BY), "name the claim");
    }

    private static long millisSince(long nanos) {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - nanos);
    }
}
