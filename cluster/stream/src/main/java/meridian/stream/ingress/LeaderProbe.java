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

/** Tells a node whenever one sequencer says that it leads, and finds out whether that sequencer's machine is within reach. */
final class LeaderProbe implements LinkHandler {
    /** No site is promoted within a shorter partition, since 'meridian promote' first waits this long for the stream to stop. */
    private static final long PARTITION_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long SILENCE_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** TCP would wait a second before it tried again. */
    private static final long REDIAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long REDIAL_FOR_A_CLIENT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long LONGEST_ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long JITTER_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long BETWEEN_TIMINGS_NANOS = TimeUnit.SECONDS.toNanos(30);
    /** A thread that has been paused must look at its sockets before it takes them for silent. */
    private static final int LOOKS_AT_AN_ATTEMPT = 4;

    private static final class Attempt {
        final Link link;
        final long startNanos;
        boolean connected;
        /** Its start, until it has connected. TCP may do that with a second try, just before the attempt would be given up. */
        long movedNanos;

        int looks;

        Attempt(Link link, long startNanos) {
            this.link = link;
            this.startNanos = startNanos;
            movedNanos = startNanos;
        }
    }

    private final Node node;
    private final Network network;
    private final NodeConfig sequencer;
    private final LinkMessages messages = new LinkMessages();
    private final IntakeStatusDecoder status = new IntakeStatusDecoder();
    /** Oldest first. One that is answered ends all before it. */
    private final List<Attempt> attempts = new ArrayList<>();

    private long dialledNanos;
    private long newsNanos;
    private long ledNanos;
    private long reachedNanos;
    private long inReachSinceNanos;
    /** The start of the last attempt that did not connect. */
    private long failedNanos;

    private boolean wasCutOff;
    private long connectNanos = LONGEST_ROUND_TRIP_NANOS;

    LeaderProbe(Node node, Network network, NodeConfig sequencer) {
        this.node = node;
        this.network = network;
        this.sequencer = sequencer;
        dialledNanos =
                newsNanos = ledNanos = reachedNanos = failedNanos = node.clock().nanoTime() - PARTITION_NANOS;
    }

    boolean isOfOtherSite() {
        return !sequencer.sharesASiteWith(node.config());
    }

    boolean leads(long nowNanos) {
        return nowNanos - ledNanos < SILENCE_NANOS;
    }

    boolean speaks(long nowNanos) {
        return nowNanos - newsNanos < SILENCE_NANOS;
    }

    /** For so long that a leader among its neighbours has been heard. A frozen process is within reach, and leads nobody. */
    boolean hasLongBeenInReach(long nowNanos) {
        return isInReach(nowNanos) && nowNanos - inReachSinceNanos > SILENCE_NANOS;
    }

    /** Whether it has said what it can say to a node that a client reached at that time. */
    boolean hasHadItsSay(long cameNanos, long nowNanos) {
        return isInReach(nowNanos)
                ? newsNanos - inReachSinceNanos >= 0 || hasLongBeenInReach(nowNanos)
                : failedNanos - cameNanos >= 0;
    }

    /** Whether a partition has just ended, and it has yet to speak. One that had refused connections was merely not running. */
    boolean isComingBack(long nowNanos) {
        return wasCutOff && isInReach(nowNanos) && !hasHadItsSay(nowNanos, nowNanos);
    }

    private boolean isInReach(long nowNanos) {
        return nowNanos - reachedNanos < PARTITION_NANOS;
    }

    void poll(long nowNanos, boolean clientsWait) {
        for (int i = 0; i < attempts.size(); i++) {
            review(attempts.get(i), nowNanos);
        }
        if (nowNanos - dialledNanos >= betweenDialsNanos(nowNanos, clientsWait)) {
            dialledNanos = nowNanos;
            attempts.add(new Attempt(network.connect(sequencer.serviceAddress(), Wire.PEER, this), nowNanos));
        }
    }

    private long betweenDialsNanos(long nowNanos, boolean clientsWait) {
        if (isOfOtherSite() && nowNanos - reachedNanos > SILENCE_NANOS) {
            return clientsWait ? REDIAL_FOR_A_CLIENT_NANOS : REDIAL_NANOS;
        } else if (attempts.isEmpty() || isComingBack(nowNanos)) {
            return REDIAL_NANOS;
        }
        // Each new link times the round trip. The first few come sooner, since a process that starts is slow.
        long timingNanos = Math.max(SILENCE_NANOS, dialledNanos - inReachSinceNanos);
        return isOfOtherSite() ? Math.min(timingNanos, BETWEEN_TIMINGS_NANOS) : Long.MAX_VALUE;
    }

    private void review(Attempt attempt, long nowNanos) {
        long ageNanos = nowNanos - attempt.startNanos;
        if (!attempt.connected && (attempt.link.isOpen() || attempt.link.isHandshaking())) {
            attempt.connected = true;
            attempt.movedNanos = nowNanos;
            connectNanos = Math.min(ageNanos + ageNanos / 2 + JITTER_NANOS, LONGEST_ROUND_TRIP_NANOS);
            onReached(nowNanos);
        } else if (!attempt.connected && ++attempt.looks >= LOOKS_AT_AN_ATTEMPT && ageNanos >= connectNanos) {
            onFailed(attempt, true, nowNanos);
        }
        if (attempt.link.isOverdue(Math.min(nowNanos - attempt.movedNanos, nowNanos - newsNanos), SILENCE_NANOS)) {
            attempt.link.close();
        }
    }

    private void onReached(long nowNanos) {
        inReachSinceNanos = isInReach(nowNanos) ? inReachSinceNanos : nowNanos;
        reachedNanos = nowNanos;
    }

    private void onFailed(Attempt attempt, boolean inSilence, long nowNanos) {
        if (attempt.startNanos - failedNanos > 0 && !isInReach(nowNanos)) {
            failedNanos = attempt.startNanos;
            wasCutOff = inSilence;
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
            ledNanos = node.clock().nanoTime();
        }
        newsNanos = node.clock().nanoTime();
        onReached(newsNanos);
        for (int older = indexOf(link); older > 0; older--) {
            attempts.remove(0).link.close();
        }
    }

    @Override
    public void onClose(Link link, String reason) {
        int index = indexOf(link);
        if (index >= 0) {
            Attempt attempt = attempts.remove(index);
            if (!attempt.connected) {
                onFailed(attempt, false, node.clock().nanoTime());
            }
        }
    }

    private int indexOf(Link link) {
        int index = attempts.size() - 1;
        while (index >= 0 && attempts.get(index).link != link) {
            index--;
        }
        return index;
    }

    void close() {
        attempts.forEach(attempt -> attempt.link.close());
    }
}
