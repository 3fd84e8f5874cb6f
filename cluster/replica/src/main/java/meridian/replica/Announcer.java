package meridian.replica;

import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.TimeUnit;
import meridian.core.Core;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.Setting;
import meridian.protocol.Credential;
import meridian.protocol.sbe.FenceEncoder;
import meridian.protocol.sbe.GenesisEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.MoveWitnessesEncoder;
import meridian.protocol.sbe.NodeAliveEncoder;
import meridian.protocol.sbe.ProceedEncoder;
import meridian.protocol.sbe.RejectionVoteEncoder;
import meridian.protocol.sbe.SnapshotMarkerEncoder;
import meridian.protocol.version.KnownVersions;
import meridian.stream.ingress.Ingress;
import org.agrona.concurrent.UnsafeBuffer;

/** What a replica says in its own name in the sequence. */
final class Announcer {
    static final long ALIVE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long ALIVE_SPREAD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long PROPOSAL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final int HEAP_MEGABYTES =
            (int) Math.min(Integer.MAX_VALUE, Runtime.getRuntime().maxMemory() >> 20);

    private final Node node;
    private final Ingress ingress;
    private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[128]);
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private long nextAliveNanos;
    private long nextProposalNanos;

    Announcer(Node node, Ingress ingress) {
        this.node = node;
        this.ingress = ingress;
        nextAliveNanos = node.clock().nanoTime();
        nextProposalNanos = nextAliveNanos;
    }

    void stayAlive(long nowNanos) {
        if (nowNanos - nextAliveNanos < 0 || !ingress.available()) {
            return;
        }
        // Out of step with any twin, so that neither's announcements can keep hiding behind the other's.
        nextAliveNanos = nowNanos + ALIVE_INTERVAL_NANOS - node.incarnation() % ALIVE_SPREAD_NANOS;
        new NodeAliveEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .incarnation(node.incarnation())
                .oldestRules((short) 1)
                .newestRules((short) Core.newestRules())
                .heapMegabytes(node.standsBy() ? 0 : HEAP_MEGABYTES) // A standby's heap must not limit the venue.
                .sentAt(nowNanos)
                .newestVersion(KnownVersions.ALL.newest());
        send(NodeAliveEncoder.BLOCK_LENGTH);
    }

    /** Any matching replica that finds the venue unopened proposes this; the core takes the first. */
    void proposeGenesis(long nowNanos) {
        if (!mayPropose(nowNanos)) {
            return;
        }
        long rules = node.cluster().get(Setting.INITIAL_RULES);
        GenesisEncoder genesis = new GenesisEncoder().wrapAndApplyHeader(buffer, 0, header);
        genesis.clusterVersion(KnownVersions.ALL.newest());
        genesis.rules((short) (rules == 0 ? Core.newestRules() : rules));
        genesis.retentionSeconds((int) node.cluster().get(Setting.INITIAL_RETENTION_S));
        genesis.putCredential(HexFormat.of().parseHex(node.cluster().operatorCredential()), 0, Credential.LENGTH);
        List<NodeConfig> witnesses = node.cluster().firstSite().firstWitnesses();
        for (int i = 0; i < GenesisEncoder.witnessesLength(); i++) {
            genesis.witnesses(
                    i, (short) (i < witnesses.size() ? witnesses.get(i).id() : 0));
        }
        send(genesis.encodedLength());
    }

    void onStreamFollowed(long nowNanos) {
        ingress.onStreamFollowed(nowNanos);
    }

    void proposeWitnesses(List<NodeConfig> witnesses, long nowNanos) {
        if (!mayPropose(nowNanos)) {
            return;
        }
        MoveWitnessesEncoder move = new MoveWitnessesEncoder().wrapAndApplyHeader(buffer, 0, header);
        for (int i = 0; i < MoveWitnessesEncoder.witnessesLength(); i++) {
            move.witnesses(i, (short) (i < witnesses.size() ? witnesses.get(i).id() : 0));
        }
        send(move.encodedLength());
    }

    private boolean mayPropose(long nowNanos) {
        if (nowNanos - nextProposalNanos < 0 || !ingress.available()) {
            return false;
        }
        nextProposalNanos = nowNanos + PROPOSAL_INTERVAL_NANOS;
        return true;
    }

    void proceed() {
        send(new ProceedEncoder().wrapAndApplyHeader(buffer, 0, header).encodedLength());
    }

    void fence(long firstDivergentSequence) {
        send(new FenceEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .firstDivergentSequence(firstDivergentSequence)
                .encodedLength());
    }

    void voteToReject(long sequence, long timelineId) {
        send(new RejectionVoteEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .recordSequence(sequence)
                .timelineId(timelineId)
                .encodedLength());
    }

    void markSnapshot(long previousMarker) {
        send(new SnapshotMarkerEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .previousMarker(previousMarker)
                .encodedLength());
    }

    private void send(int blockLength) {
        ingress.service(buffer, 0, MessageHeaderEncoder.ENCODED_LENGTH + blockLength);
    }
}
