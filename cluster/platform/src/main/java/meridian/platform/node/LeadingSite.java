package meridian.platform.node;

import java.util.concurrent.TimeUnit;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;

/** Whether a node's site is the standby. The venue is at the site of the last leader that the node has heard. Any thread may call. */
final class LeadingSite {
    /** For this long a leader outranks those of earlier terms. Terms can start again after disks were lost, so it cannot be for ever. */
    private static final long OUTRANKS_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Node node;
    private final boolean hasStandby;
    private long term;
    private long ownSitesTerm = Long.MAX_VALUE;
    private long heardNanos;
    private volatile boolean standsBy;

    LeadingSite(Node node) {
        this.node = node;
        hasStandby = node.cluster().hasStandby();
        standsBy = hasStandby;
        NodeConfig own = node.config();
        // The other nodes have no lasting link to the sequencers, and do the same at either site.
        if (own.carriesOrders() || own.isReplica()) {
            boolean votesAnyway = own.has(NodeRole.SEQUENCER) && node.cluster().bothSitesVote();
            node.admin().gauge("standby", "1 while this node stands by", () -> standsBy && !votesAnyway ? 1 : 0);
        }
    }

    boolean standsBy() {
        return standsBy;
    }

    void onLeaderHeard(NodeConfig leader, long itsTerm) {
        if (hasStandby) {
            follow(leader, itsTerm, node.clock().nanoTime());
        }
    }

    private synchronized void follow(NodeConfig leader, long itsTerm, long nowNanos) {
        if (leader.sharesASiteWith(node.config())) {
            ownSitesTerm = itsTerm;
        } else if (node.config().isFrontEnd()
                && itsTerm / Node.TERMS_PER_PROMOTION > ownSitesTerm / Node.TERMS_PER_PROMOTION) {
            // It must neither pass on more of the lost history, nor give the new leader what was sent in it.
            node.halt("the other site has been promoted, and " + leader.name()
                    + " leads. Start this front end again, and it will follow");
        }
        if (itsTerm >= term || nowNanos - heardNanos > OUTRANKS_NANOS) {
            term = itsTerm;
            heardNanos = nowNanos;
            standsBy = !leader.sharesASiteWith(node.config());
        }
    }
}
