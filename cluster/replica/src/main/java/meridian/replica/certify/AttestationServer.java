package meridian.replica.certify;

import java.util.ArrayList;
import java.util.List;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.LinkMessages;
import meridian.protocol.links.AttestationEncoder;
import meridian.protocol.links.AttestationsWantedDecoder;
import org.agrona.DirectBuffer;

/** Stands before the handler of a replica's peer port, and sends its attestations straight to the gateway replicas that ask. */
public final class AttestationServer implements LinkHandler {
    private final int nodeId;
    private final LinkHandler questions;
    private final List<Link> listeners = new ArrayList<>();
    private final LinkMessages messages = new LinkMessages();
    private final AttestationEncoder attestation = new AttestationEncoder();

    public AttestationServer(int nodeId, LinkHandler questions) {
        this.nodeId = nodeId;
        this.questions = questions;
    }

    /** One that does not read is passed over. The relays bring it a later attestation. */
    public void attest(long sequence, long chain) {
        messages.begin(attestation).witnessId(nodeId).sequence(sequence).chain(chain);
        for (int i = 0; i < listeners.size(); i++) {
            if (listeners.get(i).queuedBytes() == 0) {
                messages.sendAndFlush(listeners.get(i));
            }
        }
    }

    @Override
    public void onOpen(Link link) {
        questions.onOpen(link);
    }

    @Override
    public void onFrame(Link link, DirectBuffer frame, int offset, int length) {
        if (messages.read(frame, offset, length) != AttestationsWantedDecoder.TEMPLATE_ID || messages.bodyBytes() > 0) {
            questions.onFrame(link, frame, offset, length);
        } else if (!listeners.contains(link)) {
            listeners.add(link);
        }
    }

    @Override
    public void onClose(Link link, String reason) {
        listeners.remove(link);
        questions.onClose(link, reason);
    }
}
