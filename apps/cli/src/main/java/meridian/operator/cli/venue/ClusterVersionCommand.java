package meridian.operator.cli.venue;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import meridian.client.RejectedException;
import meridian.client.query.ReferenceData.Instrument;
import meridian.operator.OperatorException;
import meridian.operator.cli.OperatorCommand;
import meridian.operator.cluster.Await;
import meridian.operator.cluster.Cluster;
import meridian.operator.cluster.NodeStatus;
import meridian.operator.upgrade.WindDown;
import meridian.operator.venue.Catalogue;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.version.ClusterVersions;
import meridian.protocol.version.KnownVersions;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "cluster-version",
        description = {
            "Show the cluster version, or activate, roll back or finalise one.",
            "It decides which messages, state and rules exist. See docs/runbooks/upgrade-and-rollback.md."
        })
public final class ClusterVersionCommand extends OperatorCommand {
    @ArgGroup
    private Change change;

    private static final class Change {
        @Option(names = "--activate", paramLabel = "VERSION", description = "Refused while any node lacks it.")
        private Integer activate;

        @Option(
                names = "--roll-back",
                description =
                        "Return to the final version, after 'rollback' of any newer rules. It cancels the orders that that version lacks.")
        private boolean rollBack;

        @Option(
                names = "--finalise",
                paramLabel = "VERSION",
                description = "Give up the way back to the release before.")
        private Integer finalise;
    }

    @Override
    public Integer call() {
        Cluster cluster = venue().cluster();
        if (change != null && change.activate == null) {
            // A replica that is behind would not know of an activation that has just been confirmed.
            long now = venue().presentSequence();
            Await.until(
                    "a replica to reach " + now,
                    Duration.ofSeconds(10),
                    () -> Await.unless(
                            furthestReplica(cluster.statuses(cluster.config().replicas()))
                                            .sequence()
                                    >= now,
                            "all are behind"));
        }
        List<NodeStatus> nodes = cluster.statuses(cluster.config().nodes());
        if (change != null && change.finalise != null) {
            refuseOlderTools(change.finalise, nodes);
        }
        if (change == null) {
            return show(nodes);
        }
        if (change.rollBack) {
            return rollBack(nodes);
        }
        return change.activate != null ? activate(change.activate, nodes) : finalise(change.finalise, nodes);
    }

    private int show(List<NodeStatus> nodes) {
        NodeStatus replica = furthestReplica(nodes);
        long active = replica.number("cluster_version");
        long finalised = replica.number("cluster_version_final");
        out().printf(
                        "Cluster version %d is active, and %s.%n",
                        active,
                        active == finalised
                                ? "final"
                                : filesAreFinal(active, nodes)
                                        ? halfFinal(active)
                                        : "can be rolled back to " + finalised);
        nodes.stream()
                .collect(Collectors.groupingBy(
                        node -> node.answered() ? "Know up to " + node.number("cluster_version_max") : "No answer",
                        TreeMap::new,
                        Collectors.mapping(NodeStatus::name, Collectors.joining(" "))))
                .forEach((heading, names) -> out().println("  " + heading + ": " + names));
        return 0;
    }

    /** The sequence hears only from replicas and from front ends for orders, so the other nodes are asked here. */
    private int activate(int version, List<NodeStatus> nodes) {
        List<String> lacking = nodes.stream()
                .filter(node -> node.answered()
                        ? node.number("cluster_version_max") < version
                        : !node.node().isReplica())
                .map(node -> node.name() + (node.answered() ? "" : " (no answer)"))
                .toList();
        if (!lacking.isEmpty()) {
            throw lacks(version, String.join(", ", lacking));
        }
        if (version == 5 && furthestReplica(nodes).number("too_full_for_version_5") == 1) {
            throw new OperatorException(
                    "cluster version " + version + " counts more memory for sessions and spot bids, and would leave"
                            + " no room for orders. Give the replicas a larger heap first: see docs/runbooks/venue-near-capacity.md");
        }
        if (version >= 6 && furthestReplica(nodes).number("cluster_version") < version) {
            refuseTooFewFeeds();
        }
        try {
            return setVersion(version);
        } catch (RejectedException e) {
            if (e.rejection().reason() != RejectReason.NodeLacksVersion) {
                throw e;
            }
            int id = (int) e.rejection().detail();
            throw lacks(
                    version,
                    venue().cluster().config().node(id).map(NodeConfig::name).orElse("node " + id));
        }
    }

    /** No command makes such a book any more, so none is left from this version on. */
    private void refuseTooFewFeeds() {
        List<String> unsafe = Catalogue.of(venue()).reference().instruments().stream()
                .filter(book -> book.kind() == InstrumentKind.Perpetual && book.status() != InstrumentStatus.Delisted)
                .filter(book -> book.feeds().size() == 1 || book.feeds().size() == 2)
                .map(Instrument::symbol)
                .toList();
        if (!unsafe.isEmpty()) {
            throw new OperatorException(
                    "these perpetuals have fewer than three price feeds, so one wrong feed can cost money: "
                            + String.join(", ", unsafe) + ". Give each at least three with 'meridian set-feeds' first");
        }
    }

    private static OperatorException lacks(int version, String nodes) {
        return new OperatorException("these nodes are not known to have cluster version " + version + ": " + nodes
                + ". Start them on the new release first");
    }

    /** A finalisation begins with the standby site's files, and may have been interrupted or lost after that. */
    private static boolean filesAreFinal(long version, List<NodeStatus> nodes) {
        return nodes.stream().anyMatch(node -> node.answered() && node.number("format_version") >= version);
    }

    private static String halfFinal(long version) {
        return "final in the nodes' files. Finish with --finalise " + version;
    }

    /** A program that sends the finalisation itself marks no standby first, so only the old site's files may show it. */
    private static void requireTheOldSitesWord(NodeStatus leader, NodeStatus replica, List<NodeStatus> nodes) {
        List<String> silent = nodes.stream()
                .filter(node -> !node.answered() && !node.node().sharesASiteWith(leader.node()))
                .map(NodeStatus::name)
                .toList();
        if (!silent.isEmpty() && leader.number("promoted_after") >= replica.number("cluster_version_changed")) {
            throw new OperatorException(
                    "the promotion may have lost a finalisation, and a node that knows of it would halt the older release."
                            + " Start " + String.join(", ", silent)
                            + ", or take those whose disks are gone out of the cluster file");
        }
    }

    private int rollBack(List<NodeStatus> nodes) {
        NodeStatus replica = furthestReplica(nodes);
        long active = replica.number("cluster_version");
        int finalised = (int) replica.number("cluster_version_final");
        if (active == finalised) {
            throw new OperatorException("cluster version " + finalised + " is final, so there is nothing to roll back");
        } else if (filesAreFinal(active, nodes)) {
            throw new OperatorException("cluster version " + active + " is " + halfFinal(active));
        }
        if (venue().cluster().config().hasStandby()) {
            requireTheOldSitesWord(venue().cluster().awaitLeader(Duration.ofSeconds(10)), replica, nodes);
        }
        boolean rulesFit = replica.number("rules_in_use") <= KnownVersions.ALL.newestRules(finalised);
        return finalised == ClusterVersions.FIRST && rulesFit ? windDownTo(finalised, replica) : setVersion(finalised);
    }

    private int windDownTo(int version, NodeStatus replica) {
        WindDown windDown = new WindDown(venue(), replica);
        windDown.refuseGuardedAccounts();
        out().printf(
                        "Cancelling the orders that version %d lacks. If this is interrupted, run it again,"
                                + " or stay on version %d with --activate.%n",
                        version, version + 1);
        out().flush();
        out().printf("Cluster version %d is active (sequence %d).%n", version, windDown.perform());
        return 0;
    }

    /** A backup of release 0.4.0 would neither end nor copy anything more. It keeps a link to a relay, which is how it shows. */
    private static void refuseOlderTools(int version, List<NodeStatus> nodes) {
        List<String> hosts = nodes.stream()
                .filter(node ->
                        node.number("cluster_version_max") == version && node.number("format_version") < version)
                .flatMap(node -> node.texts("older_tools").stream())
                .distinct()
                .toList();
        if (!hosts.isEmpty()) {
            throw new OperatorException("a continuous backup or another tool of the older release is connected from "
                    + String.join(", ", hosts) + ", and would be shut out. Restart it on the new release first");
        }
    }

    private int setVersion(int version) {
        return request(
                "Cluster version " + version + " is active",
                operator -> operator.setVersion(version),
                Map.of(
                        RejectReason.VersionOutOfReach,
                        "only the final version, or the one after it, can be active",
                        RejectReason.VersionInUse,
                        "the venue has rules or state that version " + version
                                + " lacks; run 'meridian rollback' first"));
    }

    /** An old release may have been started since the activation, as it has to be if the new one cannot carry a rollback. */
    private int finalise(int version, List<NodeStatus> nodes) {
        List<String> wouldHalt = nodes.stream()
                .filter(node ->
                        node.answered() && !node.node().isReplica() && node.number("cluster_version_max") < version)
                .map(NodeStatus::name)
                .toList();
        if (!wouldHalt.isEmpty()) {
            throw lacks(version, String.join(", ", wouldHalt));
        }
        NodeStatus replica = furthestReplica(nodes);
        if (venue().cluster().config().hasStandby()
                && replica.number("cluster_version") == version
                && replica.number("cluster_version_final") < version) {
            finaliseAtTheStandby(version, nodes);
        }
        return request(
                "Cluster version " + version + " is final",
                operator -> operator.finaliseVersion(version),
                Map.of(RejectReason.VersionOutOfReach, "version " + version + " is not the active one"));
    }

    /** A promoted site that had not heard of it could go back to the old release, which the other site's nodes would then halt. */
    private void finaliseAtTheStandby(int version, List<NodeStatus> nodes) {
        Cluster cluster = venue().cluster();
        NodeConfig leader = cluster.awaitLeader(Duration.ofSeconds(10)).node();
        List<NodeStatus> standby = nodes.stream()
                .filter(node ->
                        node.node().has(NodeRole.SEQUENCER) && !node.node().sharesASiteWith(leader))
                .toList();
        if (2 * standby.stream().filter(NodeStatus::answered).count() <= standby.size()) {
            throw new OperatorException(
                    "most sequencers of the standby site must answer, or a promotion could undo this. Start them first");
        }
        venue().request(operator -> operator.setVersion(version)); // Changes nothing, but needs the same role.
        standby.stream()
                .filter(NodeStatus::answered)
                .forEach(sequencer -> cluster.action(
                        sequencer.node(), "finalise-version", Map.of("version", Integer.toString(version))));
    }

    private static NodeStatus furthestReplica(List<NodeStatus> nodes) {
        return nodes.stream()
                .filter(node -> node.node().isReplica() && node.ready())
                .max(Comparator.comparingLong(NodeStatus::sequence))
                .orElseThrow(() -> new OperatorException("no replica is ready, so the version is not known"));
    }
}
