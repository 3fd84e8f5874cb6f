package meridian.sequencer.consensus;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import meridian.platform.ClusterConfig;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.sequencer.rejoin.Report;

/**
 * Gives the sequencers of every place a vote, if the cluster file wants that and the present voters fall short of it. That is so when a
 * site or an arbiter has been added, and after a promotion or a restore. For the consensus thread of a leader.
 */
final class Enrolment {
    private static final long REVIEW_NANOS = 2_000_000_000L;

    private final Node node;
    private final MemberChanges members;
    private final boolean bothSitesVote;
    private long reviewedNanos;

    Enrolment(Node node, MemberChanges members) {
        this.node = node;
        this.members = members;
        bothSitesVote = node.cluster().bothSitesVote();
        reviewedNanos = node.clock().nanoTime();
    }

    void review(Report own, List<Report> inTouch, long nowNanos) {
        if (bothSitesVote && nowNanos - reviewedNanos >= REVIEW_NANOS) {
            reviewedNanos = nowNanos;
            if (node.finalVersion() >= node.cluster().versionForBothSitesToVote()) {
                wanted(node.cluster(), own, inTouch).ifPresent(members::beginIfIdle);
            }
        }
    }

    /** The voters to change to now, ascending. */
    static Optional<List<Integer>> wanted(ClusterConfig cluster, Report own, List<Report> inTouch) {
        List<Integer> voters = own.membership().voters();
        List<Integer> answering =
                Stream.concat(Stream.of(own), inTouch.stream()).map(Report::id).toList();
        boolean fallShort = cluster.hasArbiter()
                ? !cluster.placesNeededBy(voters).isEmpty()
                : cluster.siteWithAMajorityOf(voters).isPresent();
        Comparator<NodeConfig> preference = Comparator.comparing((NodeConfig sequencer) -> sequencer.id() != own.id())
                .thenComparing(sequencer -> !answering.contains(sequencer.id()))
                .thenComparing(sequencer -> !voters.contains(sequencer.id()));
        List<Integer> all = cluster.votersOfAllPlaces(preference).stream()
                .map(NodeConfig::id)
                .sorted()
                .toList();
        return Optional.of(all)
                .filter(target -> fallShort && !voters.equals(target) && answering.containsAll(target))
                .filter(target -> !cluster.hasArbiter() || !voters.containsAll(target))
                .filter(target -> new DiskOutlook(cluster, own, inTouch)
                        .whyWorseWith(target)
                        .isEmpty());
    }
}
