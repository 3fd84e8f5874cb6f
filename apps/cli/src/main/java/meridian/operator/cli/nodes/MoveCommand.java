package meridian.operator.cli.nodes;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import meridian.operator.OperatorException;
import meridian.operator.cluster.Await;
import meridian.operator.cluster.Cluster;
import meridian.operator.cluster.NodeStatus;
import meridian.operator.cluster.WaitNotices;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.protocol.sbe.RejectReason;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "move",
        description = "Move the venue to its standby site while trading. The site that it leaves becomes the standby.",
        footer = {"", "Nothing is lost. If the command is interrupted, give it again, for either site."})
public final class MoveCommand extends WitnessChanger {
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final Duration ARCHIVES_PATIENCE = Duration.ofMinutes(2);
    private static final Duration SESSIONS_PATIENCE = Duration.ofHours(1);
    private static final Duration ASK_AGAIN = Duration.ofMillis(500);

    @Parameters(paramLabel = "SITE", description = "Where the venue is to run.")
    private String siteName;

    @Override
    public Integer call() {
        Cluster cluster = venue().cluster();
        ClusterConfig site = cluster.site(siteName);
        cluster.awaitReady(
                site.nodes().stream()
                        .filter(node -> !node.has(NodeRole.HISTORY))
                        .toList(),
                PATIENCE,
                () -> {});
        whyHeapsAreTooSmall(siteName, cluster.statuses(cluster.config().replicas()))
                .ifPresent(why -> {
                    throw new OperatorException(why);
                });
        awaitArchives(cluster);
        // A wrong password or role must not leave the venue half moved. A sequencer is no witness, so this changes
        // nothing.
        int noWitness = site.nodes(NodeRole.SEQUENCER).get(0).id();
        int present = witnessIds().size();
        sequenceOf(
                operator -> operator.setWitness(noWitness, false, present),
                Map.of(RejectReason.InvalidField, "somebody is changing the witnesses; give the command again"));

        if (movesByAHandover(cluster)) {
            handOver(cluster, site);
        } else {
            changeMembersAndWitnesses(cluster, site);
        }
        awaitSessions(cluster);
        out().printf("%s is the venue, and the other site stands by.%n", siteName);
        return 0;
    }

    /** Two sites without an arbiter go on changing their members until the version is final that has both of them vote. */
    private static boolean movesByAHandover(Cluster cluster) {
        ClusterConfig config = cluster.config();
        return config.hasArbiter()
                || (config.bothSitesVote()
                        && cluster.awaitLeader(PATIENCE).number("format_version")
                                >= config.versionForBothSitesToVote());
    }

    /** Both sites vote already, and the witnesses follow the lead by themselves. */
    private void handOver(Cluster cluster, ClusterConfig site) {
        NodeStatus leader = cluster.awaitLeader(PATIENCE);
        if (!leader.node().site().equals(siteName)) {
            NodeConfig successor = site.nodes(NodeRole.SEQUENCER).stream()
                    .filter(sequencer -> leader.texts("members").contains(sequencer.name()))
                    .findFirst()
                    .orElseThrow(() -> new OperatorException("nothing was done, because no sequencer of " + siteName
                            + " votes yet. They do once cluster version "
                            + cluster.config().versionForBothSitesToVote()
                            + " is final and the sequencers of every place answer"));
            cluster.action(leader.node(), "transfer", Map.of("to", successor.name()));
            out().println(successor.name() + " leads.");
            out().flush();
        }
        Await.until("the witnesses to follow", PATIENCE, () -> {
            List<Integer> witnesses = witnessIds();
            long here =
                    witnesses.stream().filter(id -> site.node(id).isPresent()).count();
            return Await.unless(2 * here > witnesses.size(), "they are " + witnesses);
        });
    }

    private void changeMembersAndWitnesses(Cluster cluster, ClusterConfig site) {
        List<String> sequencers =
                site.nodes(NodeRole.SEQUENCER).stream().map(NodeConfig::name).toList();
        SequencerCommands.Members.set(cluster, cluster.awaitLeader(PATIENCE), sequencers, out());
        out().println("Members: " + String.join(", ", sequencers));
        out().flush();

        List<Integer> witnesses = witnessIds();
        applyInTurn(witnesses, stepsTo(site, witnesses));
    }

    /** The smallest heap at the venue's site limits its state to two fifths of that, and a standby's limits nothing. */
    static Optional<String> whyHeapsAreTooSmall(String siteName, List<NodeStatus> replicas) {
        long smallestNow = replicas.stream()
                .filter(status -> status.ready() && status.number("standby") == 0)
                .mapToLong(status -> status.number("heap_max_bytes"))
                .min()
                .orElse(0);
        return replicas.stream()
                .filter(status ->
                        status.node().site().equals(siteName) && status.number("heap_max_bytes") < smallestNow)
                .filter(status -> 5 * status.number("footprint_bytes") > 2 * status.number("heap_max_bytes"))
                .map(status -> "the heap of " + status.name()
                        + " is too small for the venue's state, so orders would get VenueFull")
                .findFirst();
    }

    /** A snapshotter is ready while it has yet to fill a gap, and the venue's responses would be missing meanwhile. */
    private void awaitArchives(Cluster cluster) {
        Await.until(
                "the archives of " + siteName,
                ARCHIVES_PATIENCE,
                new WaitNotices(err()),
                () -> whyArchivesLack(
                        siteName, cluster.statuses(cluster.config().nodes(NodeRole.SNAPSHOTTER))));
    }

    /** While a snapshotter is silent, every gap counts as replayable in case it holds an older snapshot. Then only the archives can tell. */
    static Optional<String> whyArchivesLack(String siteName, List<NodeStatus> snapshotters) {
        boolean allAnswer = snapshotters.stream().allMatch(NodeStatus::answered);
        boolean venueHasAnArchive = snapshotters.stream()
                .anyMatch(status -> status.ready() && !status.node().site().equals(siteName));
        return snapshotters.stream()
                .filter(status -> status.node().site().equals(siteName))
                .filter(status -> !status.ready()
                        || ((allAnswer || !venueHasAnArchive) && status.number("archive_replayable_gaps") > 0)
                        || snapshotters.stream().anyMatch(other -> couldCopy(status, other)))
                .findFirst()
                .map(status -> status.name() + " still lacks responses that the venue keeps"
                        + NodeStatus.troubles(snapshotters));
    }

    private static boolean couldCopy(NodeStatus snapshotter, NodeStatus from) {
        return from.ready()
                && snapshotter.number("archived_after")
                        > Math.max(
                                from.number("archived_after"),
                                snapshotter
                                        .json()
                                        .path("archive_expired_through")
                                        .asLong(Long.MAX_VALUE));
    }

    private void awaitSessions(Cluster cluster) {
        List<NodeConfig> left = cluster.config().nodes(NodeRole.ORDERS).stream()
                .filter(node -> !node.site().equals(siteName))
                .toList();
        out().println("Waiting for the sessions to follow.");
        out().flush();
        Await.until("the sessions to follow", SESSIONS_PATIENCE, () -> {
            Await.pause(ASK_AGAIN);
            long sessions = cluster.statuses(left).stream()
                    .mapToLong(status -> status.number("sessions"))
                    .sum();
            return Await.unless(sessions == 0, sessions + " are still at the other site");
        });
    }

    /** One joins, and then one leaves, so that one can fail at any step. */
    private List<Change> stepsTo(ClusterConfig site, List<Integer> witnesses) {
        Deque<NodeConfig> joining = new ArrayDeque<>(site.firstWitnesses());
        joining.removeIf(node -> witnesses.contains(node.id()));
        Deque<Change> leaving = new ArrayDeque<>();
        for (int id : witnesses) {
            Optional<NodeConfig> listed = venue().cluster().config().node(id);
            if (listed.isEmpty()) {
                leaving.addFirst(new Change(id, "node " + id, false));
            } else if (site.node(id).isEmpty()) {
                leaving.add(new Change(listed.get(), false));
            }
        }
        List<Change> steps = new ArrayList<>();
        int count = witnesses.size();
        while (!joining.isEmpty() || !leaving.isEmpty()) {
            boolean joins = !joining.isEmpty()
                    && (leaving.isEmpty() || count <= site.firstWitnesses().size());
            steps.add(joins ? new Change(joining.remove(), true) : leaving.remove());
            count += joins ? 1 : -1;
        }
        return steps;
    }
}
