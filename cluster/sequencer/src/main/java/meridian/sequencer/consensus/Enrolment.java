package meridian.sequencer.consensus;

import java.util.List;
import java.util.stream.Stream;
import meridian.platform.ClusterConfig;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.sequencer.rejoin.Report;

/**
 * Makes every sequencer a voter, if the cluster has an arbiter and the present voters could not survive the loss of some place. That is so
 * when an arbiter has been added, and after a promotion or a restore. For the consensus thread of a leader.
 */
final class Enrolment {
    private static final long REVIEW_NANOS = 2_000_000_000L;

    private final Node node;
    private final MemberChanges members;
    private final boolean hasArbiter;
    private final List<Integer> everybody;
    private long reviewedNanos;

    Enrolment(Node node, MemberChanges members) {
        this.node = node;
        this.members = members;
        hasArbiter = node.cluster().hasArbiter();
        everybody = node.cluster().nodes(NodeRole.SEQUENCER).stream()
                .map(NodeConfig::id)
                .sorted()
                .toList();
        reviewedNanos = node.clock().nanoTime();
    }

    void review(Report own, List<Report> inTouch, long nowNanos) {
        if (!hasArbiter || nowNanos - reviewedNanos < REVIEW_NANOS) {
            return;
        }
        reviewedNanos = nowNanos;
        List<Integer> voters = own.membership().voters();
        List<Integer> answering =
                Stream.concat(Stream.of(own), inTouch.stream()).map(Report::id).toList();
        if (node.finalVersion() >= ClusterConfig.ARBITER_VERSION
                && !voters.containsAll(everybody)
                && !node.cluster().placesNeededBy(voters).isEmpty()
                && answering.containsAll(everybody)) {
            members.beginIfIdle(everybody);
        }
    }
}
