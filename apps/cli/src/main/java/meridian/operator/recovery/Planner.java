package meridian.operator.recovery;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import meridian.operator.OperatorException;
import meridian.operator.cluster.NodeStatus;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.sequencer.consensus.Evidence;
import meridian.sequencer.standby.PromotionPlan;

/** Makes a {@link Plan} of what every node says, while no sequencer leads. It changes nothing. */
public final class Planner {
    /** In the words of docs/runbooks/lost-quorum.md. Any other wait ends by itself, or needs no choice of a history. */
    private static final Pattern WAITS_FOR_HELP =
            Pattern.compile("waiting for (an operator|sequencers \\[|every relay)");

    private static final ObjectMapper JSON = new ObjectMapper();

    private static final Comparator<NodeStatus> BY_LOG = Comparator.comparing(Planner::isVoter)
            .thenComparingLong(member -> evidenceOf(member).term())
            .thenComparingLong(member -> evidenceOf(member).index())
            .thenComparingLong(member -> -member.node().id());

    private final ClusterConfig cluster;
    private final List<NodeStatus> nodes;
    private final Function<String, PromotionPlan> promotions;

    /** @param promotions asks the sequencers of a site what its promotion would keep */
    public Planner(ClusterConfig cluster, List<NodeStatus> nodes, Function<String, PromotionPlan> promotions) {
        this.promotions = promotions;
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
        Optional<NodeStatus> best = members.stream().max(BY_LOG);
        List<String> needed = members.stream()
                .flatMap(member -> member.texts("recovery_needs").stream())
                .distinct()
                .sorted()
                .toList();
        boolean membersCanGoOn = best.isPresent()
                && needed.isEmpty()
                && 2L * members.size() > best.get().number("voters")
                && isVoter(best.get());
        List<String> promotable = cluster.sites().stream()
                .filter(site -> couldBePromoted(site, heard, members))
                .toList();
        if (!membersCanGoOn && promotable.size() == 1) {
            return Optional.of(promotionOf(promotable.get(0)));
        }
        Optional<Plan> plan = fromTheBestOf(members);
        if (plan.isPresent() && !needed.isEmpty()) {
            throw new OperatorException("no history can be chosen without the sequencers " + String.join(", ", needed)
                    + ". Start each, with an empty directory only if its disk is gone");
        }
        return plan;
    }

    /** The log of one that was removed ends with the entry that has it vote for the last time, but no longer among the members. */
    private static boolean isVoter(NodeStatus sequencer) {
        return sequencer.texts("members").contains(sequencer.name());
    }

    /** Most of its sequencers answer, and they are not the only voters. */
    private boolean couldBePromoted(String site, List<NodeStatus> heard, List<NodeStatus> members) {
        ClusterConfig there = cluster.site(site);
        Predicate<NodeStatus> isThere = sequencer -> sequencer.node().site().equals(site);
        return cluster.hasStandby()
                && 2 * heard.stream().filter(isThere).count()
                        > there.nodes(NodeRole.SEQUENCER).size()
                && members.stream()
                        .filter(isThere)
                        .max(BY_LOG)
                        .map(best -> !isVoter(best)
                                || best.texts("members").stream()
                                        .anyMatch(name -> there.node(name).isEmpty()))
                        .orElse(true);
    }

    /** A node may answer this command although the site's sequencers cannot reach it, or although it keeps no stream. */
    private Plan promotionOf(String site) {
        PromotionPlan plan = promotions.apply(site);
        long last = plan.promotion().lastSequence();
        long seen = nodes.stream()
                .filter(node -> !plan.earlierTimelines().contains(node.text("timeline")))
                .map(NodeStatus::sequence)
                .reduce(seen(last), Math::max);
        return new Plan(Plan.Way.AT_ANOTHER_SITE, site, last, plan.source(), silent(plan.silent()), List.of(), seen);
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
        NodeStatus best = members.stream().max(BY_LOG).orElseThrow();
        Evidence own = evidenceOf(best);
        boolean needsARelay = !own.relay().isEmpty();
        if (needsARelay) {
            requireThatItFollowsALog(own.relay(), all);
        }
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
                silent(List.of()),
                damaged.stream().map(Map.Entry::getKey).sorted().toList(),
                seen(seen)));
    }

    /** The sequencers need the session table from which the relay's records go on. */
    private void requireThatItFollowsALog(String relay, List<Evidence> logs) {
        long oldest = nodes.stream()
                .filter(node -> node.name().equals(relay))
                .mapToLong(node -> node.number("stream_oldest"))
                .sum();
        long logged = logs.stream().mapToLong(Evidence::logSequence).max().orElseThrow();
        if (oldest > logged + 1) {
            throw new OperatorException(
                    "the records of " + relay + " cannot be put back, because they begin at " + oldest
                            + " and the sequencers' logs end at " + logged
                            + ". Restart no relay or replica, and follow 'The relays begin after the logs end' in docs/runbooks/lost-disks.md");
        }
    }

    /** A history writes only what has been certified. */
    private long seen(long atLeast) {
        return nodes.stream()
                .map(node -> node.node().has(NodeRole.HISTORY) ? node.sequence() : node.number("certified"))
                .reduce(atLeast, Math::max);
    }

    private List<String> silent(List<String> unheardByTheSequencers) {
        return Stream.concat(having(NodeRole.SEQUENCER), having(NodeRole.RELAY))
                .filter(node -> !node.answered() || unheardByTheSequencers.contains(node.name()))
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
