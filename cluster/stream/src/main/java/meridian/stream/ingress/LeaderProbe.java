package meridian.stream.ingress;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.LinkMessages;
import meridian.platform.net.Network;
import meridian.platform.net.Wire;
import meridian.protocol.links.IntakeStatusDecoder;
import org.agrona.DirectBuffer;

/** Tells a node whenever one sequencer says that it leads. While that is silent it is dialled again and again, since TCP waits a second. */
final class LeaderProbe implements LinkHandler {
    /** An answer counts for this long. A promotion takes longer. */
    static final long NEWS_LASTS_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long REDIAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** The longest round trip between two sites. */
    private static final long CONNECT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final long SILENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record Attempt(Link link, long startNanos) {}

    private final Node node;
    private final Network network;
    private final NodeConfig sequencer;
    private final LinkMessages messages = new LinkMessages();
    private final IntakeStatusDecoder status = new IntakeStatusDecoder();

    /** Oldest first. The first to be answered is the only one that stays. */
    private final List<Attempt> attempts = new ArrayList<>();

    private long dialledNanos;
    private long newsNanos;
    private long inTouchSinceNanos;
    private long triedNanos;

    /** The start of the last attempt to which TCP itself had no answer. */
    private long unreachableNanos;

    LeaderProbe(Node node, Network network, NodeConfig sequencer) {
        this.node = node;
        this.network = network;
        this.sequencer = sequencer;
        unreachableNanos = node.clock().nanoTime();
        dialledNanos = newsNanos = triedNanos = unreachableNanos - SILENCE_NANOS;
    }

    boolean isOfOtherSite() {
        return !sequencer.sharesASiteWith(node.config());
    }

    /** For so long that a leader among its neighbours has been heard too. */
    boolean hasLongBeenInTouch(long nowNanos) {
        return hasNews(nowNanos) && nowNanos - inTouchSinceNanos > SILENCE_NANOS;
    }

    boolean hasBeenTriedSince(long nanos) {
        return hasNews(nanos) || triedNanos - nanos >= 0;
    }

    private boolean hasNews(long nanos) {
        return nanos - newsNanos < NEWS_LASTS_NANOS;
    }

    void poll(long nowNanos, boolean clientsWait) {
        for (int i = 0; i < attempts.size(); i++) {
            review(attempts.get(i), nowNanos);
        }
        // One that takes connections and is merely slow must not be given a handshake every moment.
        boolean isUrgent = isOfOtherSite() && (clientsWait || nowNanos - unreachableNanos < NEWS_LASTS_NANOS);
        if (nowNanos - dialledNanos >= REDIAL_NANOS && (attempts.isEmpty() || (isUrgent && !hasNews(nowNanos)))) {
            dialledNanos = nowNanos;
            attempts.add(new Attempt(network.connect(sequencer.serviceAddress(), Wire.PEER, this), nowNanos));
        }
    }

    /** A machine that has just come back within reach is given time for its handshakes. */
    private void review(Attempt attempt, long nowNanos) {
        long ageNanos = nowNanos - attempt.startNanos;
        if (ageNanos >= CONNECT_NANOS && attempt.startNanos - triedNanos > 0) {
            if (!attempt.link.isOpen() && !attempt.link.isHandshaking()) {
                unreachableNanos = triedNanos = attempt.startNanos;
            } else if (nowNanos - unreachableNanos > SILENCE_NANOS) {
                triedNanos = attempt.startNanos;
            }
        }
        if (attempt.link.isOverdue(Math.min(ageNanos, nowNanos - newsNanos), SILENCE_NANOS)) {
            attempt.link.close();
        }
    }

    @Override
    public void onOpen(Link link) {}

    @Override
    public void onFrame(Link link, DirectBuffer frame, int offset, int length) {
        if (messages.read(frame, offset, length) != IntakeStatusDecoder.TEMPLATE_ID) {
            return;
        }
        if (messages.as(status).reign() != IngressFrames.NO_REIGN) {
            node.onLeaderHeard(sequencer, status.term());
        }
        onNews();
        if (attempts.size() > 1) {
            attempts.stream().map(Attempt::link).filter(other -> other != link).forEach(Link::close);
            attempts.removeIf(other -> other.link != link);
        }
    }

    @Override
    public void onClose(Link link, String reason) {
        for (Attempt attempt : attempts) {
            if (attempt.link == link && attempt.startNanos - triedNanos > 0) {
                triedNanos = attempt.startNanos;
            }
        }
        attempts.removeIf(each -> each.link == link);
    }

    private void onNews() {
        long nowNanos = node.clock().nanoTime();
        inTouchSinceNanos = hasNews(nowNanos) ? inTouchSinceNanos : nowNanos;
        newsNanos = nowNanos;
    }

    void close() {
        attempts.forEach(attempt -> attempt.link.close());
    }
}
