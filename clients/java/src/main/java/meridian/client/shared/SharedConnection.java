package meridian.client.shared;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.Wire;
import meridian.platform.net.shared.SharedLink;
import meridian.protocol.soup.Notice;
import meridian.protocol.soup.OrderEntry;
import meridian.protocol.soup.Soup;
import org.agrona.DirectBuffer;

/** One socket to a desk, with its channels and the links that wait for one. It ends with the last of them. */
final class SharedConnection implements LinkHandler, SharedLink.Owner {
    /** A socket reaches one of a front end's threads, so a crowd needs several to be spread over them. */
    private static final int MOST_CHANNELS = 1_024;

    private static final DirectBuffer SHARE = new Notice(Notice.Code.SHARE, 0, "?").encode();

    private final FrontEndConnections frontEnd;
    private final SharingNetwork network;
    private final Link link;
    private final SharedLink channels;
    private final Set<DialledLink> waiting = new LinkedHashSet<>();

    /** 0 until the front end has agreed. */
    private long granted;

    private boolean isOpeningSoon;
    private boolean hasEnded;
    private long openedNanos;
    private long heardNanos;

    /** Whether a channel has been opened since the desk was last heard. It always answers that. */
    private boolean isOwedAWord = true;

    private long owedSinceNanos;

    SharedConnection(FrontEndConnections frontEnd) {
        this.frontEnd = frontEnd;
        network = frontEnd.network;
        owedSinceNanos = network.clock.nanoTime();
        link = network.sockets.connect(frontEnd.address, Wire.SOUP, this);
        channels = new SharedLink(link, network.links, false, this);
    }

    /**
     * A silent one may have been lost on the way, or its thread may hang, so a scout gets a new one. That is waited for much longer, since
     * the next would only join the same queue.
     */
    boolean takesAnother(long nowNanos) {
        long patienceNanos = granted == 0 ? Soup.SILENCE_LIMIT_NANOS : OrderEntry.PATIENCE_NANOS;
        return channels.size() + waiting.size() < MOST_CHANNELS
                && !(isOwedAWord && nowNanos - owedSinceNanos > patienceNanos)
                && !link.hasRetiredKey();
    }

    /** Whatever has silenced the scout's own session may have silenced this too, though nothing on it is owed an answer. */
    boolean suitsAScout(long nowNanos) {
        return granted == 0 || nowNanos - heardNanos < OrderEntry.PATIENCE_NANOS / 2;
    }

    void add(DialledLink dialled) {
        waiting.add(dialled);
        dialled.waitFor(this);
        if (granted > 0 && !isOpeningSoon) {
            isOpeningSoon = true;
            network.soon(this::openChannels);
        }
    }

    void remove(DialledLink dialled) {
        waiting.remove(dialled);
        if (waiting.isEmpty() && channels.size() == 0) {
            close();
        }
    }

    boolean hasReachedItsMachine() {
        return link.isOpen() || link.isHandshaking();
    }

    boolean hasMovedUpWithin(long nanos) {
        return granted == 0 ? link.hasMovedUpWithin(nanos) : network.clock.nanoTime() - openedNanos < nanos;
    }

    private void openChannels() {
        isOpeningSoon = false;
        while (!hasEnded && !waiting.isEmpty() && channels.highestNumber() < granted) {
            DialledLink next = waiting.iterator().next();
            waiting.remove(next);
            openedNanos = network.clock.nanoTime();
            owedSinceNanos = isOwedAWord ? owedSinceNanos : openedNanos;
            isOwedAWord = true;
            channels.open(next);
        }
    }

    @Override
    public void onOpen(Link opened) {
        link.send(SHARE, 0, SHARE.capacity());
        link.flush();
    }

    @Override
    public void onFrame(Link from, DirectBuffer packet, int offset, int length) {
        isOwedAWord = false;
        heardNanos = network.clock.nanoTime();
        if (granted > 0) {
            channels.onFrame(packet, offset, length);
        } else if (SharedLink.isGrant(packet, offset, length)) {
            frontEnd.onAnswer(true);
            channels.onFrame(packet, offset, length);
        } else {
            onDeclined(
                    length > 0 && packet.getByte(offset) == Soup.DEBUG ? Notice.decode(packet, offset, length) : null);
        }
    }

    /** A front end of release 0.5.0 takes the question for a scout's. */
    private void onDeclined(Notice notice) {
        if (notice != null && notice.code().closes()) {
            close();
            onClose(link, notice.text());
        } else {
            frontEnd.onAnswer(false);
            close();
            placeWaitingElsewhere();
        }
    }

    @Override
    public void onGrant(long highestNumber) {
        if (highestNumber > 0) {
            granted = highestNumber;
            openChannels();
        } else {
            frontEnd.remove(this);
            placeWaitingElsewhere();
        }
    }

    private void placeWaitingElsewhere() {
        takeWaiting().forEach(frontEnd::place);
    }

    private List<DialledLink> takeWaiting() {
        List<DialledLink> taken = List.copyOf(waiting);
        waiting.clear();
        return taken;
    }

    /** The desk closes it now too. */
    @Override
    public void onLastChannelClosed() {
        close();
        placeWaitingElsewhere();
    }

    @Override
    public void onViolation(String rule) {
        close();
    }

    private void close() {
        hasEnded = true;
        frontEnd.remove(this);
        link.close();
    }

    @Override
    public void onClose(Link closed, String reason) {
        hasEnded = true;
        frontEnd.remove(this);
        takeWaiting().forEach(dialled -> dialled.fail(reason));
        channels.onClose(reason);
    }
}
