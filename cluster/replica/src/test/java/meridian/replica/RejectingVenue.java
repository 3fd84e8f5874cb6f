package meridian.replica;

import java.io.IOException;
import meridian.platform.Duty;
import meridian.platform.Node;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.LinkMessages;
import meridian.platform.net.Network;
import meridian.platform.net.Wire;
import meridian.protocol.Envelope;
import meridian.protocol.RecordKind;
import meridian.protocol.links.AttestationDecoder;
import meridian.protocol.sbe.GenesisEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.NewOrderEncoder;
import meridian.stream.block.Block;
import meridian.stream.block.BlockBuilder;
import meridian.stream.relay.ScratchRelay;
import org.agrona.CloseHelper;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A relay whose stream is a genesis with one witness, and then orders that are each rejected: response N comes from record N + 1.
 * It passes that witness's attestations back, and makes no more orders while too many are unattested.
 */
final class RejectingVenue implements Duty, LinkHandler {
    static final int SESSION = 1;

    private static final int ORDERS_PER_BLOCK = 300;
    private static final int MOST_UNATTESTED = 3_000;

    private final ScratchRelay relay;
    private final LinkMessages messages = new LinkMessages();
    private final AttestationDecoder attestation = new AttestationDecoder();
    private final UnsafeBuffer payload = new UnsafeBuffer(new byte[128]);
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final BlockBuilder block = new BlockBuilder().begin(1, Block.INITIAL_DIGEST);
    private long sequence;
    private volatile long attested;
    private volatile boolean passesAttestations = true;

    RejectingVenue(Node node, int witnessId) throws IOException {
        relay = new ScratchRelay(node.config().directory());
        Envelope.begin(new GenesisEncoder(), header, payload, 0)
                .rules((short) 1)
                .witnesses(0, (short) witnessId);
        add(RecordKind.SERVICE, witnessId);
        Network network = node.newNetwork();
        network.listen(node.config().peerAddress(), Wire.PEER, this);
        node.run("venue", network, this);
    }

    long attested() {
        return attested;
    }

    /** If not, the block's other records were waiting for any core that stood at this one. */
    static boolean endsABlock(long sequence) {
        return sequence <= 1 || (sequence - 1) % ORDERS_PER_BLOCK == 0;
    }

    void passAttestations(boolean passes) {
        passesAttestations = passes;
    }

    @Override
    public int doWork(long nowNanos) {
        relay.beat();
        if (sequence - attested < MOST_UNATTESTED) {
            for (int order = 0; order < ORDERS_PER_BLOCK; order++) {
                Envelope.begin(new NewOrderEncoder(), header, payload, 0).clientOrderId(sequence);
                add(RecordKind.REQUEST, SESSION);
            }
            Block finished = block.finish(sequence, 1);
            relay.append(finished);
            block.begin(sequence + 1, finished.digest());
        }
        return 0;
    }

    private void add(RecordKind kind, int writerId) {
        block.add(kind, writerId, payload, 0, Envelope.HEADER_BYTES + payload.getShort(0));
        sequence++;
    }

    @Override
    public void onOpen(Link link) {}

    @Override
    public void onFrame(Link link, DirectBuffer frame, int offset, int length) {
        if (messages.read(frame, offset, length) == AttestationDecoder.TEMPLATE_ID) {
            attested = messages.as(attestation).sequence();
            if (passesAttestations) {
                relay.attest(attestation.witnessId(), attested, attestation.chain());
            }
            link.send(frame, offset, 1); // As a heartbeat.
            link.flush();
        }
    }

    @Override
    public void onClose(Link link, String reason) {}

    @Override
    public void close() {
        CloseHelper.close(relay);
    }
}
