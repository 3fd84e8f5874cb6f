package meridian.replica;

import java.util.concurrent.TimeUnit;
import meridian.platform.Node;
import meridian.platform.NodeRole;

/**
 * Brings the witnesses to the site that has the lead. When both sites vote the lead crosses with no operator, and the witnesses that it leaves
 * may have been lost with their site. It also tells the sequencers that this replica is at work, so that the lead stays only at such a site.
 */
final class WitnessMove {
    /** A replica that is replaying knows only the witnesses of the past. */
    private static final long MOST_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Node node;
    private final Announcer announcer;
    private final boolean bothSitesVote;
    private final int firstVersion;
    private long applied;
    private int[] judged;
    private boolean areElsewhere;

    WitnessMove(Node node, Announcer announcer) {
        this.node = node;
        this.announcer = announcer;
        bothSitesVote = node.cluster().bothSitesVote();
        firstVersion = node.cluster().versionForBothSitesToVote();
    }

    /** A replica whose relays are down knows of no later record, and so seems level with the head. Only a new record shows more. */
    void poll(Follower follower, Progress progress, long nowNanos) {
        if (!bothSitesVote || !progress.reachedHead() || follower.applied() == applied) {
            return;
        }
        applied = follower.applied();
        announcer.onStreamFollowed(nowNanos);
        if (node.config().has(NodeRole.MATCHING)
                && !node.standsBy()
                && node.finalVersion() >= firstVersion
                && progress.laggingNanos(nowNanos) < MOST_LAG_NANOS
                && areElsewhere(follower.certifier().witnesses())) {
            announcer.proposeWitnesses(node.site().firstWitnesses(), nowNanos);
        }
    }

    /** The array is another only after a change, so an ordinary poll allocates nothing. */
    private boolean areElsewhere(int[] witnesses) {
        if (witnesses != judged) {
            judged = witnesses;
            int here = 0;
            for (int id : witnesses) {
                here += node.site().node(id).isPresent() ? 1 : 0;
            }
            areElsewhere = witnesses.length > 0 && 2 * here <= witnesses.length;
        }
        return areElsewhere;
    }
}
