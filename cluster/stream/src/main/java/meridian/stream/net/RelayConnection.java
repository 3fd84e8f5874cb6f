package meridian.stream.net;

import java.util.concurrent.TimeUnit;
import meridian.platform.Clock;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.net.LinkMessages;
import meridian.platform.net.Network;
import meridian.protocol.links.AttestationEncoder;
import meridian.protocol.links.Feed;
import meridian.protocol.links.StreamDamageEncoder;
import meridian.protocol.links.StreamNoticeDecoder;
import meridian.protocol.links.StreamSubscriptionEncoder;
import meridian.stream.StreamTail;
import org.agrona.DirectBuffer;

/** What a replica has to tell a relay, and the notices by which the relay wakes it. Only the newest attestation matters, so none is ever queued. */
public final class RelayConnection extends Connection {
    /** No order waits for a standby, so a witness spends little on telling it. */
    private static final long OTHER_SITE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final LinkMessages messages = new LinkMessages();
    private final AttestationEncoder attestation = new AttestationEncoder();
    private final int nodeId;
    private final Clock clock;
    private final long intervalNanos;
    private long attestedNanos;
    private long attestedSequence;
    private long attestedChain;
    private boolean attestationUnsent;
    private long damagedSequence;
    /** Null unless notices are wanted. */
    private Feed notices;

    private boolean notified;

    public RelayConnection(Node node, Network network, NodeConfig relay) {
        super(node.clock(), network, relay.peerAddress());
        this.clock = node.clock();
        this.intervalNanos = relay.sharesASiteWith(node.config()) ? 0 : OTHER_SITE_NANOS;
        this.attestedNanos = clock.nanoTime() - intervalNanos;
        this.nodeId = node.config().id();
    }

    public void attest(long sequence, long chain) {
        attestedSequence = sequence;
        attestedChain = chain;
        attestationUnsent = true;
        sendNews();
    }

    public void reportDamage(long sequence) {
        damagedSequence = sequence;
        sendNews();
    }

    public void askForNotices(Feed feed) {
        notices = feed;
    }

    /** Whether the relay wakes this thread for each new block. */
    public boolean isNotified() {
        return notified;
    }

    /** It connects only if there is something to say or to hear. */
    public void upkeep(long nowNanos) {
        if (isOpen() || notices != null || attestationUnsent || damagedSequence != 0) {
            keepOpen(nowNanos);
            sendNews();
        }
    }

    private void sendNews() {
        if (!isOpen() || link().queuedBytes() > 0) {
            return;
        }
        if (attestationUnsent && isAttestationDue()) {
            attestationUnsent = false;
            messages.begin(attestation)
                    .witnessId(nodeId)
                    .sequence(attestedSequence)
                    .chain(attestedChain);
            messages.sendAndFlush(link());
        }
        if (damagedSequence != 0) {
            messages.begin(new StreamDamageEncoder()).sequence(damagedSequence);
            messages.sendAndFlush(link());
            damagedSequence = 0;
        }
    }

    private boolean isAttestationDue() {
        if (intervalNanos == 0 || attestedSequence % StreamTail.ATTESTED_BY_ALL == 0) {
            return true;
        }
        long nowNanos = clock.nanoTime();
        boolean due = nowNanos - attestedNanos >= intervalNanos;
        attestedNanos = due ? nowNanos : attestedNanos;
        return due;
    }

    @Override
    protected void opened(long nowNanos) {
        if (notices != null) {
            messages.begin(new StreamSubscriptionEncoder()).feed(notices);
            messages.sendAndFlush(link());
        }
        sendNews();
    }

    @Override
    protected void received(DirectBuffer frame, int offset, int length, long nowNanos) {
        notified = notified || messages.read(frame, offset, length) == StreamNoticeDecoder.TEMPLATE_ID;
    }

    @Override
    protected void lost() {
        notified = false;
        attestationUnsent = attestedSequence != 0;
    }
}
