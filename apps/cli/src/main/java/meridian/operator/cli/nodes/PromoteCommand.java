package meridian.operator.cli.nodes;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import meridian.operator.OperatorException;
import meridian.operator.cli.ClusterCommand;
import meridian.operator.cluster.Await;
import meridian.operator.cluster.Cluster;
import meridian.operator.cluster.NodeStatus;
import meridian.operator.cluster.WaitNotices;
import meridian.operator.recovery.Fences;
import meridian.operator.recovery.PromotionPlans;
import meridian.operator.recovery.SiteSequencers;
import meridian.platform.ClusterConfig;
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
            "Whatever no node within reach holds is lost, and every book goes to cancel-only. Follow docs/runbooks/losing-a-site.md.",
            "If the command is interrupted, give it again."
        })
public final class PromoteCommand extends ClusterCommand {
    private static final Duration PATIENCE = Duration.ofMinutes(4);

    /** Long enough for the site's relays to have taken from each other what only one of them had. */
    private static final Duration SETTLING = Duration.ofSeconds(2);

    /** How long the sequencers are given to elect the first that has the promotion. */
    private static final Duration FOR_AN_ELECTION = Duration.ofSeconds(5);

    private static final String NOT_BEGUN = "nothing was done";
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
    private SiteSequencers sequencers;

    /** The last record of the plan that the operator has confirmed, if there is one. */
    private OptionalLong confirmedEnd = OptionalLong.empty();

    /** As a step of another command, whose operator has confirmed that the other site is stopped. */
    static PromoteCommand confirmed(ClusterCommand whole, String siteName, long lastSequence, String reason) {
        PromoteCommand step = new PromoteCommand();
        step.actFor(whole);
        step.siteName = siteName;
        step.reason = reason;
        step.confirmed = true;
        step.confirmedEnd = OptionalLong.of(lastSequence);
        return step;
    }

    @Override
    public Integer call() {
        cluster = target.cluster();
        site = cluster.site(siteName);
        sequencers = new SiteSequencers(cluster, siteName, err());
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
        if (!confirmed && cluster.config().bothSitesVote()) {
            throw new OperatorException(
                    "nothing was done. While both sites vote, the venue goes on by itself and loses nothing as soon as most of its sequencers run and reach each other."
                            + " If too many are gone for good, make sure that the other site can take no order, and then add --old-site-is-stopped");
        } else if (!confirmed) {
            throw new OperatorException(
                    "nothing was done. 'meridian recover' shows the last record that " + siteName + " would keep"
                            + ". Make sure that the other site can take no order, even if it is only cut off from here, and then add --old-site-is-stopped");
        }
        if (ledFromHere) {
            sequencers.askAMajority("hold-for-promotion", Map.of(), UNFINISHED);
        }
        awaitStillRelays();
        Optional<NodeStatus> promotedMeanwhile = leaderThatNeedsNoPromotion();
        if (promotedMeanwhile.isPresent()) {
            reportAgain(promotedMeanwhile.get());
            return 0;
        }
        Promotion promotion;
        try (Fences fences = new Fences(
                cluster, siteName, sequencers.plan(NOT_BEGUN).longest().promotions())) {
            promotion = promote(planBehind(fences));
            awaitLeaderOf(Timelines.nameOf(promotion.timelineId()), promotion.lastSequence());
        }
        reportLoss(promotion.lastSequence());
        awaitOutput(Timelines.nameOf(promotion.timelineId()), promotion.lastSequence());
        out().printf(
                        "%s is the venue, in timeline %s. Its books take only cancels until you give 'meridian confirm-access' and 'meridian resume'.%n",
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
            out().println(
                            "The last promotion put the books into cancel-only, until 'meridian confirm-access' and 'meridian resume'.");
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

    /** The end of history is chosen only when the old site can add nothing to it with the help of a node within reach. */
    private PromotionPlans planBehind(Fences fences) {
        try {
            fences.raise(err());
            return requireConfirmed(sequencers.plan(NOT_BEGUN));
        } catch (OperatorException refusal) {
            fences.lower();
            throw refusal;
        }
    }

    private PromotionPlans requireConfirmed(PromotionPlans plans) {
        long last = plans.longest().promotion().lastSequence();
        if (last != confirmedEnd.orElse(last)) {
            throw new OperatorException("history would now end with record " + last
                    + ", which is not the plan that you have confirmed. Run 'meridian recover' again");
        }
        return plans;
    }

    /** One sequencer goes first, and so decides between commands that overlap. */
    private Promotion promote(PromotionPlans plans) {
        Promotion promotion = plans.choose();
        try {
            cluster.action(plans.foremost(), "promote", parametersOf(promotion));
        } catch (OperatorException overtaken) {
            promotion = requireConfirmed(sequencers.plan(UNFINISHED)).choose();
        }
        try {
            sequencers.askAMajority("promote", parametersOf(promotion), UNFINISHED);
        } catch (OperatorException refused) {
            // The others refuse if they have already elected the first, and then get the promotion from it.
            if (!soonHasALeader(Timelines.nameOf(promotion.timelineId()))) {
                sequencers.askAMajority("promote", parametersOf(promotion), UNFINISHED);
            }
        }
        return promotion;
    }

    /** A sequencer's status may lag behind its election. */
    private boolean soonHasALeader(String timeline) {
        long startNanos = System.nanoTime();
        while (!leadsIn(timeline, cluster.statuses(site.nodes(NodeRole.SEQUENCER)))) {
            if (System.nanoTime() - startNanos > FOR_AN_ELECTION.toNanos()) {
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

    /** A sequencer answers before the promotion is on its disk. Only a leader shows that a majority has it there. */
    private void awaitLeaderOf(String timeline, long lastKept) {
        Await.until(siteName + " to elect a leader", PATIENCE, new WaitNotices(err()), () -> {
            List<NodeStatus> statuses = cluster.statuses(site.nodes(NodeRole.SEQUENCER));
            return Await.unless(
                    leadsIn(
                            timeline,
                            statuses.stream()
                                    .filter(status -> status.sequence() > lastKept)
                                    .toList()),
                    UNFINISHED + NodeStatus.troubles(statuses));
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
