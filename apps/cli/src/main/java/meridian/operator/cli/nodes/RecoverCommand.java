package meridian.operator.cli.nodes;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.operator.OperatorException;
import meridian.operator.cli.ClusterCommand;
import meridian.operator.cluster.Await;
import meridian.operator.cluster.Cluster;
import meridian.operator.cluster.NodeStatus;
import meridian.operator.cluster.WaitNotices;
import meridian.operator.recovery.Plan;
import meridian.operator.recovery.Planner;
import meridian.operator.recovery.SiteSequencers;
import meridian.platform.NodeRole;
import meridian.sequencer.standby.PromotionPlan;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "recover",
        description = "Show how a venue without a leader can go on, and what that loses. Then carry it out.",
        footer = {
            "",
            "First start every sequencer and relay that you can, with an empty directory where a disk is gone.",
            "Without --confirm nothing changes. If the command is interrupted, begin again. See docs/runbooks/lost-quorum.md."
        })
public final class RecoverCommand extends ClusterCommand {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    /** What a silent node holds is given up, so one that is merely slow must not pass for it. */
    private static final Duration SILENCE = Duration.ofSeconds(15);

    /** Sequencers that have all that they need elect a leader in less. */
    private static final Duration SETTLING = Duration.ofSeconds(5);

    @Option(names = "--confirm", paramLabel = "PLAN", description = "The code of the plan that you have read.")
    private String confirmed;

    @Option(names = "--reason", description = "For the audit trail. Required with --confirm.")
    private String reason;

    private Cluster cluster;
    private Optional<Plan> plan = Optional.empty();

    @Override
    public Integer call() {
        if (confirmed != null && (reason == null || reason.isBlank())) {
            throw new OperatorException("nothing was done. Give a --reason for the audit trail");
        }
        cluster = target.cluster();
        Await.until("the sequencers to compare what they have", PATIENCE, new WaitNotices(err()), this::whyNoPlanYet);
        if (plan.isEmpty()) {
            out().println(
                            "A sequencer leads, so no history has to be chosen. 'meridian status' shows what else is wrong.");
            return 0;
        }
        plan.get().inWords().forEach(out()::println);
        out().flush();
        if (confirmed == null) {
            out().printf(
                            "%nNothing was done. To go on: meridian recover --confirm %s --reason TEXT%n",
                            plan.get().code());
        } else if (!confirmed.strip().equalsIgnoreCase(plan.get().code())) {
            throw new OperatorException(
                    "nothing was done, because that is not the plan that you have confirmed. Its code is "
                            + plan.get().code());
        } else {
            carryOut(plan.get());
        }
        return 0;
    }

    private Optional<String> whyNoPlanYet() {
        List<NodeStatus> nodes = cluster.statuses(cluster.config().nodes(), SILENCE);
        List<NodeStatus> sequencers = nodes.stream()
                .filter(node -> node.node().has(NodeRole.SEQUENCER))
                .toList();
        if (Cluster.leaderAmong(sequencers).isPresent()) {
            return Optional.empty();
        }
        plan = new Planner(cluster.config(), nodes, this::promotionOf).plan();
        return Await.unless(plan.isPresent(), "none of them asks for a decision" + NodeStatus.troubles(sequencers));
    }

    private PromotionPlan promotionOf(String site) {
        return new SiteSequencers(cluster, site, err())
                .plan("start its nodes, and give the command again")
                .longest();
    }

    /** The sequencers check each step again by what they know, and refuse one that would lose more. */
    private void carryOut(Plan chosen) {
        if (chosen.way() == Plan.Way.AT_ANOTHER_SITE) {
            PromoteCommand.confirmed(this, chosen.actor(), chosen.lastSequence(), reason)
                    .call();
            return;
        }
        SequencerCommands.requireAtTheVenuesSite(cluster, cluster.node(chosen.actor()));
        List<String> silentRelays = chosen.silent().stream()
                .filter(name -> cluster.node(name).has(NodeRole.RELAY))
                .toList();
        if (chosen.way() == Plan.Way.FROM_A_RELAY) {
            cluster.action(
                    cluster.node(chosen.actor()),
                    "put-back",
                    Map.of("reason", reason, "lost", String.join(",", silentRelays)));
            Await.pause(SETTLING);
        }
        boolean gaveUp = letTheWaitingGoOn(Map.of(
                "reason",
                reason,
                "give_up_to",
                chosen.seenSequence() > chosen.lastSequence() ? chosen.seenSequence() : 0,
                "lost",
                Stream.concat(silentRelays.stream(), chosen.damaged().stream()).collect(Collectors.joining(","))));
        out().printf("%nThe sequencers have a leader, and every record up to %d stands.%n", chosen.lastSequence());
        String holds = gaveUp
                ? "The books take only cancels. Follow"
                : "If the sequencers ran on copies of their directories or a relay may have lost records, the books take only cancels, as 'meridian book' shows. Then follow";
        out().println(holds + " 'Opening the books after a loss' in docs/runbooks/lost-disks.md.");
    }

    /** Returns whether any had to be told. */
    private boolean letTheWaitingGoOn(Map<String, Object> override) {
        Set<String> told = new HashSet<>();
        Await.until("a leader", PATIENCE, new WaitNotices(err()), () -> {
            List<NodeStatus> sequencers = cluster.statuses(cluster.config().nodes(NodeRole.SEQUENCER));
            if (Cluster.leaderAmong(sequencers).isPresent()) {
                return Optional.empty();
            }
            sequencers.stream().filter(Planner::waitsForHelp).findFirst().ifPresent(waiting -> {
                told.add(waiting.name());
                override(waiting, override);
            });
            return Optional.of("there is none yet" + NodeStatus.troubles(sequencers));
        });
        return !told.isEmpty();
    }

    /** A leader may have been elected meanwhile, and have ended its wait. Or the sequencer is still asking the relays. */
    private void override(NodeStatus waiting, Map<String, Object> parameters) {
        try {
            cluster.action(waiting.node(), "override", parameters);
        } catch (OperatorException refusal) {
            boolean isTooEarly = refusal.getMessage().toLowerCase(Locale.ROOT).contains("give the command again");
            if (!isTooEarly && Planner.waitsForHelp(cluster.status(waiting.node()))) {
                throw refusal;
            }
        }
    }
}
