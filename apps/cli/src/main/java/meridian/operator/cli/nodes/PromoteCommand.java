package meridian.operator.cli.nodes;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import meridian.operator.OperatorException;
import meridian.operator.cli.ClusterCommand;
import meridian.operator.cluster.Await;
import meridian.operator.cluster.Cluster;
import meridian.operator.cluster.NodeStatus;
import meridian.operator.cluster.WaitNotices;
import meridian.platform.ClusterConfig;
import meridian.platform.Daemons;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.sequencer.standby.Promotion;
import meridian.stream.block.Timelines;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "promote",
        description = "Make the standby site the venue, after the other site has been lost.",
        footer = {
            "",
            "Whatever had not reached the standby is lost, and every book goes to cancel-only. Follow docs/runbooks/losing-a-site.md.",
            "If the command is interrupted, give it again."
        })
public final class PromoteCommand extends ClusterCommand {
    private static final Duration PATIENCE = Duration.ofMinutes(4);

    /** Long enough for the site's relays to have taken from each other what only one of them had. */
    private static final Duration SETTLING = Duration.ofSeconds(2);

    /** How long the other sequencers are waited for once a majority has answered. */
    private static final Duration FOR_THE_REST = Duration.ofSeconds(5);

    private static final String UNFINISHED = "the promotion is unfinished, so give the command again";

    @Parameters(paramLabel = "SITE", description = "The site that is to take over.")
    private String siteName;

    @Option(names = "--reason", required = true, description = "For the audit trail.")
    private String reason;

    // There is no gain to measure. It is off because two sites that cannot hear each other would both trade. Give it
    // only as
    // docs/runbooks/losing-a-site.md says (journal/460).
    @Option(names = "--old-site-is-stopped", description = "Required. Confirms that the other site can take no order.")
    private boolean confirmed;

    private Cluster cluster;
    private ClusterConfig site;

    /** As a step of another command, whose operator has confirmed that the other site is stopped. */
    static PromoteCommand confirmed(ClusterCommand whole, String siteName, String reason) {
        PromoteCommand step = new PromoteCommand();
        step.actFor(whole);
        step.siteName = siteName;
        step.reason = reason;
        step.confirmed = true;
        return step;
    }

    @Override
    public Integer call() {
        cluster = target.cluster();
        site = cluster.site(siteName);
        Optional<NodeStatus> leader = cluster.leader();
        boolean ledFromHere =
                leader.filter(status -> status.node().site().equals(siteName)).isPresent();
        if (ledFromHere && !needsOtherSitesWitnesses(leader.get())) {
            reportAgain(leader.get());
            return 0;
        }
        if (leader.isPresent() && (!ledFromHere || otherSitesWitnessesAnswer())) {
            throw new OperatorException(
                    "nothing was done, because " + leader.get().name() + " still leads. 'meridian move " + siteName
                            + "' moves a venue that runs, and loses nothing");
        }
        if (!confirmed && cluster.config().hasArbiter()) {
            throw new OperatorException(
                    "nothing was done. With an arbiter, the venue goes on by itself and loses nothing as soon as most of its sequencers run and reach each other."
                            + " If too many are gone for good, make sure that the other site can take no order, and then add --old-site-is-stopped");
        } else if (!confirmed) {
            throw new OperatorException(
                    "nothing was done. " + siteName + " has the records up to " + Collections.max(relayEnds())
                            + ". Make sure that the other site can take no order, even if it is only cut off from here, and then add --old-site-is-stopped");
        }
        if (ledFromHere) {
            askAMajority("hold-for-promotion", Map.of(), UNFINISHED);
        }
        awaitStillRelays();
        Optional<NodeStatus> promotedMeanwhile = leaderThatNeedsNoPromotion();
        if (promotedMeanwhile.isPresent()) {
            reportAgain(promotedMeanwhile.get());
            return 0;
        }
        Promotion promotion = promote();
        awaitLeaderOf(Timelines.nameOf(promotion.timelineId()), promotion.lastSequence());
        reportLoss(promotion.lastSequence());
        awaitOutput(Timelines.nameOf(promotion.timelineId()), promotion.lastSequence());
        out().printf(
                        "%s is the venue, in timeline %s. Its books take only cancels until you give 'meridian resume'.%n",
                        siteName, Timelines.nameOf(promotion.timelineId()));
        return 0;
    }

    private Optional<NodeStatus> leaderThatNeedsNoPromotion() {
        return Cluster.leaderAmong(cluster.statuses(site.nodes(NodeRole.SEQUENCER)))
                .filter(leader -> !needsOtherSitesWitnesses(leader));
    }

    /** As in the middle of a move. Replicas that have yet to reach a promotion's record still name the old witnesses. */
    private boolean needsOtherSitesWitnesses(NodeStatus leader) {
        List<Integer> witnesses = NodeStatus.witnessIds(cluster.statuses(site.replicas()).stream()
                .filter(replica -> replica.sequence() > leader.number("promoted_after"))
                .toList());
        long own = witnesses.stream().filter(id -> site.node(id).isPresent()).count();
        return !witnesses.isEmpty() && 2 * own <= witnesses.size();
    }

    private boolean otherSitesWitnessesAnswer() {
        List<NodeStatus> replicas = cluster.statuses(cluster.config().nodes(NodeRole.MATCHING));
        return 2
                        * replicas.stream()
                                .filter(replica -> replica.witnesses() && replica.ready())
                                .count()
                > NodeStatus.witnessIds(replicas).size();
    }

    /** An earlier command may have been interrupted before it said this. */
    private void reportAgain(NodeStatus leader) {
        out().printf(
                        "%s is the venue already: %s leads, in timeline %s.%n",
                        siteName, leader.name(), leader.text("timeline"));
        long lastKept = leader.number("promoted_after");
        if (lastKept > 0) {
            out().println("The last promotion put the books into cancel-only, until 'meridian resume'.");
            reportLoss(lastKept);
            awaitOutput(leader.text("timeline"), lastKept);
        }
    }

    private void reportLoss(long lastKept) {
        out().printf("Every record up to %d stands. Records from %d on may be lost.%n", lastKept, lastKept + 1);
        out().flush();
    }

    private void awaitStillRelays() {
        Await.until("the stream to stop", PATIENCE, new WaitNotices(err()), () -> {
            List<Long> before = relayEnds();
            Await.pause(SETTLING);
            return Await.unless(
                    before.equals(relayEnds()) || leaderThatNeedsNoPromotion().isPresent(),
                    "records still reach the relays of " + siteName);
        });
    }

    private List<Long> relayEnds() {
        return cluster.statuses(site.nodes(NodeRole.RELAY)).stream()
                .map(NodeStatus::sequence)
                .toList();
    }

    /** Nothing changes until a majority has said that it can. One sequencer goes first, and so decides between commands that overlap. */
    private Promotion promote() {
        Map<NodeConfig, JsonNode> plans = askAMajority("plan-promotion", Map.of(), "nothing was done");
        Promotion promotion = chooseBy(plans.values());
        try {
            cluster.action(plans.keySet().iterator().next(), "promote", parametersOf(promotion));
        } catch (OperatorException overtaken) {
            promotion = chooseBy(
                    askAMajority("plan-promotion", Map.of(), UNFINISHED).values());
        }
        try {
            askAMajority("promote", parametersOf(promotion), UNFINISHED);
        } catch (OperatorException refused) {
            // The others refuse if they have already elected the first, and then get the promotion from it.
            if (!soonHasALeader(Timelines.nameOf(promotion.timelineId()))) {
                askAMajority("promote", parametersOf(promotion), UNFINISHED);
            }
        }
        return promotion;
    }

    /** A sequencer's status may lag behind its election. */
    private boolean soonHasALeader(String timeline) {
        long startNanos = System.nanoTime();
        while (!leadsIn(timeline, cluster.statuses(site.nodes(NodeRole.SEQUENCER)))) {
            if (System.nanoTime() - startNanos > FOR_THE_REST.toNanos()) {
                return false;
            }
            Await.pause(Duration.ofMillis(100));
        }
        return true;
    }

    private Map<String, String> parametersOf(Promotion promotion) {
        Map<String, String> parameters = new HashMap<>(promotion.fields());
        parameters.put("reason", reason);
        return parameters;
    }

    private static Promotion chooseBy(Collection<JsonNode> plans) {
        Promotion fresh = plans.stream()
                .map(PromoteCommand::promotionIn)
                .reduce(Promotion::reaching)
                .orElseThrow()
                .renamed();
        // One that was given up, and that the stream has since gone beyond, must not be finished now.
        return plans.stream()
                .filter(plan -> plan.path("under_way").asBoolean())
                .map(PromoteCommand::promotionIn)
                .filter(begun -> begun.lastSequence() == fresh.lastSequence())
                .findFirst()
                .orElse(fresh);
    }

    private static Promotion promotionIn(JsonNode plan) {
        return Promotion.of(name -> plan.path("promotion").path(name).asText());
    }

    /** The answers are in the cluster file's order. */
    @SuppressWarnings("FutureReturnValueIgnored") // Each answer is joined.
    private Map<NodeConfig, JsonNode> askAMajority(String action, Map<String, String> parameters, String otherwise) {
        List<NodeConfig> sequencers = site.nodes(NodeRole.SEQUENCER);
        Map<NodeConfig, CompletableFuture<JsonNode>> asked = new LinkedHashMap<>();
        sequencers.forEach(sequencer -> asked.put(
                sequencer,
                CompletableFuture.supplyAsync(
                        () -> cluster.action(sequencer, action, parameters),
                        task -> new Daemons(action).newThread(task).start())));
        AtomicInteger agreed = new AtomicInteger();
        asked.values()
                .forEach(answer -> answer.thenRun(() -> {
                    if (2 * agreed.incrementAndGet() > sequencers.size()) {
                        asked.values().forEach(other -> other.orTimeout(FOR_THE_REST.toSeconds(), TimeUnit.SECONDS));
                    }
                }));
        Map<NodeConfig, JsonNode> answers = new LinkedHashMap<>();
        asked.forEach((sequencer, answer) -> {
            try {
                answers.put(sequencer, answer.join());
            } catch (CompletionException e) {
                err().println("Warning: "
                        + Objects.requireNonNullElse(e.getCause().getMessage(), sequencer.name() + " does not answer"));
            }
        });
        if (2 * answers.size() <= sequencers.size()) {
            throw new OperatorException("only " + answers.size() + " of the " + sequencers.size() + " sequencers of "
                    + siteName + " can take over; " + otherwise);
        }
        return answers;
    }

    /** A sequencer answers before the promotion is on its disk. Only a leader shows that a majority has it there. */
    private void awaitLeaderOf(String timeline, long lastKept) {
        Await.until(siteName + " to elect a leader", PATIENCE, new WaitNotices(err()), () -> {
            List<NodeStatus> sequencers = cluster.statuses(site.nodes(NodeRole.SEQUENCER));
            return Await.unless(
                    leadsIn(
                            timeline,
                            sequencers.stream()
                                    .filter(status -> status.sequence() > lastKept)
                                    .toList()),
                    UNFINISHED + NodeStatus.troubles(sequencers));
        });
    }

    private static boolean leadsIn(String timeline, List<NodeStatus> statuses) {
        return statuses.stream()
                .anyMatch(status -> status.leads() && status.text("timeline").equals(timeline));
    }

    private void awaitOutput(String timeline, long lastKept) {
        Await.until(siteName + " to give output", PATIENCE, new WaitNotices(err()), () -> {
            List<NodeStatus> statuses = cluster.statuses(site.nodes());
            boolean leads = leadsIn(timeline, statuses);
            boolean certifies = statuses.stream()
                    .anyMatch(status -> status.witnesses() && status.ready() && status.number("certified") > lastKept);
            boolean replicaIsDown =
                    statuses.stream().anyMatch(status -> status.node().isReplica() && !status.answered());
            String advice =
                    replicaIsDown ? ". A replica that was ahead of the relays halts, so start those that are down" : "";
            return Await.unless(leads && certifies, "it gives none yet" + NodeStatus.troubles(statuses) + advice);
        });
    }
}
