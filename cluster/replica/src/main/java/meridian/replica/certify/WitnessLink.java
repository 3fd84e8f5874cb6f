package meridian.replica.certify;

import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.net.LinkMessages;
import meridian.platform.net.Network;
import meridian.protocol.links.AttestationDecoder;
import meridian.protocol.links.AttestationsWantedEncoder;
import meridian.stream.StreamTail;
import meridian.stream.net.Connection;
import org.agrona.DirectBuffer;

/** A gateway replica's link to one matching replica, whose attestations it so has a hop sooner than through a relay. They also wake its thread. */
public final class WitnessLink extends Connection {
    private final int witnessId;
    private final StreamTail.AttestationHandler handler;
    private final LinkMessages messages = new LinkMessages();
    private final AttestationDecoder attestation = new AttestationDecoder();

    public WitnessLink(Node node, Network network, NodeConfig witness, StreamTail.AttestationHandler handler) {
        super(node.clock(), network, witness.peerAddress());
        this.witnessId = witness.id();
        this.handler = handler;
    }

    @Override
    protected void opened(long nowNanos) {
        messages.begin(new AttestationsWantedEncoder());
        messages.sendAndFlush(link());
    }

    @Override
    protected void received(DirectBuffer frame, int offset, int length, long nowNanos) {
        if (messages.read(frame, offset, length) == AttestationDecoder.TEMPLATE_ID
                && messages.as(attestation).witnessId() == witnessId
                && link().maySpeakFor(witnessId)) {
            handler.onAttestation(witnessId, attestation.sequence(), attestation.chain());
        }
    }

    @Override
    protected void lost() {}
}
