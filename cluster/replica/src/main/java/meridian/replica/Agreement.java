package meridian.replica;

import java.util.List;
import java.util.concurrent.TimeUnit;
import meridian.platform.Node;
import meridian.platform.NodeRole;
import meridian.replica.certify.Attester;
import meridian.replica.certify.Certifier;
import meridian.replica.host.RoleLine;
import meridian.replica.host.Standing;
import meridian.replica.peer.PeerClient;
import meridian.stream.StreamTail;

/** The replica's thread's part in one core's output: attests it, hears the witnesses, and tells the roles what they may have. */
final class Agreement {
    private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Node node;
    private final StreamTail relays;
    private final Follower follower;
    private final Certifier certifier;
    private final Standing standing;
    private final RoleLine[] lines;
    private final Progress progress;
    private final ChainInquiry inquiry;
    private final Attester attester; // Matching replicas only.

    Agreement(Node node, StreamTail relays, PeerClient peers, Follower follower, List<RoleLine> lines) {
        this.node = node;
        this.relays = relays;
        this.follower = follower;
        this.lines = lines.toArray(RoleLine[]::new);
        certifier = follower.certifier();
        standing = follower.standing();
        progress = new Progress(node.clock().nanoTime(), follower);
        inquiry = new ChainInquiry(node, peers, follower);
        attester = node.config().has(NodeRole.MATCHING) ? new Attester(relays, follower.chains()) : null;
    }

    void poll(long nowNanos, long head, boolean ringHalfFull) {
        if (attester != null && progress.reachedHead()) {
            attester.poll(nowNanos, isWitness());
        }
        if (!standing.live()) {
            certifier.adoptNewestWitnesses();
        }
        relays.pollAttestations(certifier);
        boolean news = certifier.advance() > standing.certified();
        progress.update(nowNanos, follower, head);
        if (standing.live() && isBehindWitnesses()) {
            inquiry.poll(nowNanos, ringHalfFull, progress.stalledNanos(nowNanos));
        }
        standing.onCertified(certifier.certified(), progress.current(nowNanos) && !follower.isLentOut());
        if (news) {
            for (RoleLine line : lines) {
                line.onCertified();
            }
        }
        follower.chains().prepareMemory();
    }

    boolean isWitness() {
        return attester != null && certifier.isWitness(node.config().id());
    }

    /**
     * Stopping the core gives the witnesses time. If they are ahead, their next word lies further on, so it waits only while they
     * are being asked. Otherwise a witness stops only while it is the foremost, and has attested all that it has applied, so
     * nobody is waiting for it.
     */
    boolean mayWaitForWitnesses(long nowNanos) {
        return standing.live() && (!isBehindWitnesses() || awaitsAnswers(nowNanos));
    }

    boolean awaitsAnswers(long nowNanos) {
        return isBehindWitnesses() && !inquiry.hasFailed(nowNanos);
    }

    private boolean isBehindWitnesses() {
        return isWitness() ? certifier.anyWitnessIsAhead() : certifier.witnessesAreAhead();
    }

    boolean awaitsWitnesses() {
        return certifier.certified() < follower.applied();
    }

    boolean isStalled(long nowNanos) {
        return progress.stalledNanos(nowNanos) > STALL_NANOS;
    }

    /** A role that has lost output no longer counts, even if its thread is too stuck to close it. */
    boolean allRolesServe() {
        for (RoleLine line : lines) {
            if (!line.isServing()) {
                return false;
            }
        }
        return true;
    }

    Progress progress() {
        return progress;
    }
}
