package meridian.operator.recovery;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import meridian.operator.OperatorException;
import meridian.operator.cluster.NodeStatus;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.sequencer.consensus.Evidence;

/** Makes a {@link Plan} of what every node says, while no sequencer leads. It asks nobody and changes nothing. */
public final class Planner {
    /** In the words of docs/runbooks/lost-quorum.md. Any other wait ends by itself, or needs no choice of a history. */
    private static final Pattern WAITS_FOR_HELP =
            Pattern.compile("waiting for (an operator|sequencers \\[|every relay)");

    private static final ObjectMapper JSON = new ObjectMapper();

    private final ClusterConfig cluster;
    private final List<NodeStatus> nodes;

    public Planner(ClusterConfig cluster, List<NodeStatus> nodes) {
        this.cluster = cluster;
        this.nodes = nodes;
    }

    public static boolean waitsForHelp(NodeStatus sequencer) {
        return WAITS_FOR_HELP.matcher(sequencer.whyNotReady().orElse("")).find();
    }

    /** Empty while the sequencers are still comparing what they have, or may yet elect a leader. Throws if no plan would be safe. */
    public Optional<Plan> plan() {
        List<NodeStatus> heard =
                having(NodeRole.SEQUENCER).filter(NodeStatus::answered).toList();
        if (heard.isEmpty()) {
            throw new OperatorException(
                    "no sequencer answers. Start them, with empty directories where disks are gone");
        }
        List<NodeStatus> members = heard.stream()
                .filter(sequencer -> !sequencer.json().path("stands_by").asBoolean())
                .toList();
        List<String> sites = heard.stream()
                .filter(sequencer -> !cluster.isArbiter(sequencer.node()))
                .map(sequencer -> sequencer.node().site())
                .distinct()
                .toList();
        boolean isAloneWithoutAMajority = cluster.hasArbiter()
                && 2L * heard.size()
                        <= heard.stream()
                                .mapToLong(each -> each.number("voters"))
                                .max()
                                .orElseThrow()
                && heard.stream()
                        .anyMatch(each -> each.number("voters")
                                > cluster.site(each.node().site())
                                        .nodes(NodeRole.SEQUENCER)
                                        .size());
        if (sites.size() == 1 && (members.isEmpty() || isAloneWithoutAMajority)) {
            return Optional.of(promotionOf(sites.get(0)));
        }
        return fromTheBestOf(members);
    }

    private Plan promotionOf(String site) {
        NodeStatus source = nodes.stream()
                .filter(node -> node.answered()
                        && (cluster.isArbiter(node.node())
                                || node.node().has(NodeRole.RELAY)
                                || (cluster.hasArbiter() && node.node().has(NodeRole.SEQUENCER))))
                .filter(node ->
                        cluster.isArbiter(node.node()) || node.node().site().equals(site))
                .max(Comparator.comparingLong(NodeStatus::sequence))
                .orElseThrow(() -> new OperatorException("no relay of " + site + " answers. Start them"));
        return new Plan(
                Plan.Way.AT_ANOTHER_SITE,
                site,
                source.sequence(),
                source.name(),
                silent(),
                List.of(),
                seen(source.sequence()));
    }

    private Optional<Plan> fromTheBestOf(List<NodeStatus> members) {
        List<Evidence> all = members.stream().map(Planner::evidenceOf).toList();
        all.stream()
                .map(Evidence::obstacle)
                .filter(why -> !why.isEmpty())
                .findFirst()
                .ifPresent(why -> {
                    throw new OperatorException(
                            "no history can be chosen yet: " + why + ". See docs/runbooks/lost-disks.md");
                });
        if (all.contains(Evidence.PENDING) || members.stream().noneMatch(Planner::waitsForHelp)) {
            return Optional.empty();
        }
        NodeStatus best = members.stream()
                .max(Comparator.<NodeStatus>comparingLong(member -> member.number("voter"))
                        .thenComparingLong(member -> evidenceOf(member).term())
                        .thenComparingLong(member -> evidenceOf(member).index())
                        .thenComparingLong(member -> -member.node().id()))
                .orElseThrow();
        Evidence own = evidenceOf(best);
        boolean needsARelay = !own.relay().isEmpty();
        long last = needsARelay ? own.relaySequence() : own.logSequence();
        List<Map.Entry<String, Long>> damaged = own.behindDamage().entrySet().stream()
                .filter(relay -> relay.getValue() > last)
                .toList();
        long seen = damaged.stream().map(Map.Entry::getValue).reduce(Math.max(last, own.seenSequence()), Math::max);
        return Optional.of(new Plan(
                needsARelay ? Plan.Way.FROM_A_RELAY : Plan.Way.FROM_THE_BEST_LOG,
                best.name(),
                last,
                needsARelay ? own.relay() : best.name(),
                silent(),
                damaged.stream().map(Map.Entry::getKey).sorted().toList(),
                seen(seen)));
    }

    private long seen(long atLeast) {
        return nodes.stream().map(node -> node.number("certified")).reduce(atLeast, Math::max);
    }

    private List<String> silent() {
        return Stream.concat(having(NodeRole.SEQUENCER), having(NodeRole.RELAY))
                .filter(node -> !node.answered())
                .map(NodeStatus::name)
                .toList();
    }

    private Stream<NodeStatus> having(NodeRole role) {
        return nodes.stream().filter(node -> node.node().has(role));
    }

    private static Evidence evidenceOf(NodeStatus sequencer) {
        long newestVersion = sequencer.number("cluster_version_max");
        if (newestVersion > 0 && newestVersion < 6) {
            throw new OperatorException(
                    sequencer.name() + " runs an earlier release, so follow docs/runbooks/lost-quorum.md by hand");
        }
        // One that is starting answers before it has any.
        return sequencer.json().has("recovery")
                ? JSON.convertValue(sequencer.json().get("recovery"), Evidence.class)
                : Evidence.PENDING;
    }
}
