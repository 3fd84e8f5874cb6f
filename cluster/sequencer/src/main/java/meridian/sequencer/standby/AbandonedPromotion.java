package meridian.sequencer.standby;

import java.util.List;
import java.util.concurrent.TimeUnit;
import meridian.platform.Node;
import meridian.platform.NodeRole;
import meridian.sequencer.rejoin.Report;
import meridian.sequencer.rejoin.Report.Flag;

/**
 * Notices that this sequencer has the checkpoint or the term of a promotion that never began, while the old site trades on. No leader of
 * that site could ever use it. For the consensus thread.
 */
public final class AbandonedPromotion {
    /** A sequencer of another history is heard only in its greetings, once a second. */
    private static final long GREETINGS_NANOS = TimeUnit.MILLISECONDS.toNanos(2_500);

    private static final long STEADY_NANOS = 2 * GREETINGS_NANOS;

    private final Node node;
    private long oldSitesEnd;
    private long oldSiteMovedNanos;
    private long doubtedNanos;

    public AbandonedPromotion(Node node) {
        this.node = node;
        doubtedNanos = node.clock().nanoTime();
        oldSiteMovedNanos = doubtedNanos - GREETINGS_NANOS;
    }

    static boolean isOfALaterPromotion(long term, long otherTerm) {
        return term / Node.TERMS_PER_PROMOTION > otherTerm / Node.TERMS_PER_PROMOTION;
    }

    /**
     * @param hasOnlyItsCheckpoint whether the log has no input after a promotion's checkpoint
     * @param forkedEnd the furthest record at the other site that this sequencer's history can never have
     */
    public boolean isCertain(
            Report own, boolean hasOnlyItsCheckpoint, List<Report> peers, long forkedEnd, long nowNanos) {
        if (forkedEnd > oldSitesEnd
                || peers.stream()
                        .anyMatch(peer -> peer.is(Flag.LEADS)
                                && node.site().node(peer.id()).isEmpty()
                                && !peer.membership().contains(own.id())
                                && isOfALaterPromotion(own.term(), peer.term()))) {
            oldSiteMovedNanos = nowNanos;
        }
        oldSitesEnd = Math.max(oldSitesEnd, forkedEnd);
        long peersWithoutIt = peers.stream()
                .filter(peer -> node.site().node(peer.id()).isPresent()
                        && isOfALaterPromotion(own.term(), peer.last().term()))
                .count();
        if (nowNanos - oldSiteMovedNanos >= GREETINGS_NANOS
                || peersWithoutIt < node.site().nodes(NodeRole.SEQUENCER).size() - 1
                || !(hasOnlyItsCheckpoint
                        || isOfALaterPromotion(own.term(), own.last().term()))) {
            doubtedNanos = nowNanos;
        }
        return nowNanos - doubtedNanos >= STEADY_NANOS;
    }
}
