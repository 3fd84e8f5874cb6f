package meridian.replica;

import java.util.concurrent.TimeUnit;
import meridian.platform.Node;
import meridian.replica.certify.Certifier;
import meridian.replica.peer.PeerClient;

/**
 * Asks the witnesses for their chain values where this replica stands. Relays keep only the newest attestations, so a replica
 * that is behind may have none for a long way, and could neither release its output nor hold it all.
 */
final class ChainInquiry {
    private static final long ASK_AFTER_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    /** The core waits no longer for the answers, since the witnesses that are ahead may be waiting for it. */
    private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    private final Node node;
    private final PeerClient peers;
    private final Follower follower;
    private final Certifier certifier;

    private long askedAtCertified = -1;
    private long firstAskedNanos;
    private long askedNanos;

    ChainInquiry(Node node, PeerClient peers, Follower follower) {
        this.node = node;
        this.peers = peers;
        this.follower = follower;
        certifier = follower.certifier();
    }

    /** For a replica that has witnesses ahead of it. */
    void poll(long nowNanos, boolean ringHalfFull, long stalledNanos) {
        long applied = follower.applied();
        boolean askedBefore = askedAtCertified == certifier.certified();
        if (certifier.certified() >= applied
                || !(ringHalfFull || stalledNanos > ASK_AFTER_NANOS)
                || (askedBefore && nowNanos - askedNanos < PATIENCE_NANOS)) {
            return;
        }
        firstAskedNanos = askedBefore ? firstAskedNanos : nowNanos;
        askedAtCertified = certifier.certified();
        askedNanos = nowNanos;
        for (int id : certifier.witnesses()) {
            if (id != node.config().id()) {
                node.cluster()
                        .node(id)
                        .ifPresent(witness -> peers.chains(witness, applied, applied)
                                .thenAccept(chains -> {
                                    if (chains.length == 1) {
                                        certifier.onAttestation(id, applied, chains[0]);
                                    }
                                }));
            }
        }
    }

    /** Whether asking has brought nothing in time. */
    boolean hasFailed(long nowNanos) {
        return askedAtCertified == certifier.certified() && nowNanos - firstAskedNanos > PATIENCE_NANOS;
    }
}
