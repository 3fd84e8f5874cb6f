package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.net.InetSocketAddress;
import java.util.List;
import meridian.platform.Clock;
import meridian.platform.Node;
import meridian.platform.NodeRole;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.Network;
import meridian.platform.net.Wire;
import meridian.protocol.soup.Notice;
import meridian.protocol.soup.OrderEntry;
import meridian.protocol.soup.Soup;
import org.agrona.DirectBuffer;

/**
 * What the other front ends say of themselves, while this desk has doubts. It scouts them as a client would, at their clients' addresses.
 * That network may be whole when the cluster's is not, and a front end that is full or draining does not answer there.
 * Under TLS its scouts stay. One that was opened in need would wait among the handshakes of a failover, and the silence would start more.
 */
final class OtherFrontEnds {
    private static final long ASK_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

    /** A front end that has frozen leaves its last answer standing, and its connection open. */
    private static final long STALE_NANOS = MILLISECONDS.toNanos(600);

    /** Only then is a connection given up that brings nothing, since a fresh one may find that the network has been mended. */
    private static final long DEAD_NANOS = MILLISECONDS.toNanos(5_000);

    private static final long LINGER_NANOS = MILLISECONDS.toNanos(1_000);
    private static final DirectBuffer HEARTBEAT = Soup.packet(Soup.CLIENT_HEARTBEAT);

    private final Network network;
    private final Clock clock;
    private final List<Scout> scouts;
    /** Those on other machines, or all if there are none. A neighbour's answer does not show that this machine hears the rest. */
    private final List<Scout> distant;

    private long nowNanos;
    private long doubtedNanos;
    private long askingSinceNanos;

    OtherFrontEnds(Node node, Network network) {
        this.network = network;
        clock = node.clock();
        nowNanos = clock.nanoTime();
        doubtedNanos = nowNanos - LINGER_NANOS;
        scouts = node.site().nodes(NodeRole.ORDERS).stream()
                .filter(other -> other.id() != node.config().id())
                .map(other -> new Scout(
                        other.serviceAddress(NodeRole.ORDERS),
                        other.host().equals(node.config().host())))
                .toList();
        List<Scout> elsewhere =
                scouts.stream().filter(scout -> !scout.neighbour).toList();
        distant = elsewhere.isEmpty() ? scouts : elsewhere;
    }

    void poll(long pollNanos, boolean inDoubt) {
        askingSinceNanos = nowNanos - doubtedNanos < LINGER_NANOS ? askingSinceNanos : pollNanos;
        nowNanos = pollNanos;
        doubtedNanos = inDoubt ? nowNanos : doubtedNanos;
        for (int i = 0; i < scouts.size(); i++) {
            if (nowNanos - doubtedNanos < LINGER_NANOS) {
                scouts.get(i).askEvery(ASK_INTERVAL_NANOS);
            } else if (network.isEncrypted()) {
                scouts.get(i).askEvery(OrderEntry.SPARSE_HEARTBEAT_NANOS);
            } else {
                scouts.get(i).hangUp();
            }
        }
    }

    boolean oneIsPrompt() {
        return scouts.stream().anyMatch(scout -> scout.answers() && scout.prompt);
    }

    /** Twice as quick, since two front ends that are equally slow never measure quite the same. */
    boolean oneIsMuchQuickerThan(long delayNanos, boolean mustBePrompt) {
        return scouts.stream()
                .anyMatch(scout -> scout.answers()
                        && scout.offeredNanos > 0
                        && (scout.prompt || !mustBePrompt)
                        && 2 * (scout.offeredNanos + nowNanos - scout.answeredNanos) < delayNanos);
    }

    boolean allAnswer() {
        return scouts.stream().allMatch(Scout::answers);
    }

    /** False if there are none. */
    boolean allAreSilent() {
        return !distant.isEmpty() && distant.stream().noneMatch(Scout::answers);
    }

    /** One alone may simply have died, together with the leader. */
    boolean severalAreAllSilent() {
        return distant.size() > 1 && allAreSilent();
    }

    /** They have also had time to answer, since this sets every client scouting. */
    boolean allStaySilent() {
        return nowNanos - askingSinceNanos > STALE_NANOS && allAreSilent();
    }

    void close() {
        scouts.forEach(Scout::hangUp);
    }

    private final class Scout implements LinkHandler {
        private final InetSocketAddress address;
        private final boolean neighbour;

        private Link link;
        private boolean awaitsAnswer;
        private long askedNanos = nowNanos - OrderEntry.SPARSE_HEARTBEAT_NANOS;
        private long answeredNanos = nowNanos - STALE_NANOS;
        private boolean prompt;
        private long offeredNanos;

        Scout(InetSocketAddress address, boolean neighbour) {
            this.neighbour = neighbour;
            this.address = address;
        }

        boolean answers() {
            return nowNanos - answeredNanos < STALE_NANOS;
        }

        void askEvery(long intervalNanos) {
            boolean inHandshake = link != null && !link.isOpen() && network.isEncrypted();
            if (awaitsAnswer && !inHandshake && nowNanos - askedNanos > DEAD_NANOS) {
                hangUp();
            }
            if (awaitsAnswer || nowNanos - askedNanos < intervalNanos) {
                return;
            }
            awaitsAnswer = true;
            askedNanos = nowNanos;
            if (link == null) {
                link = network.connect(address, Wire.SOUP, this);
            } else {
                onOpen(link);
            }
        }

        void hangUp() {
            if (link != null) {
                Link ended = link;
                link = null;
                awaitsAnswer = false;
                ended.close();
            }
        }

        @Override
        public void onOpen(Link opened) {
            askedNanos = nowNanos;
            opened.send(HEARTBEAT, 0, HEARTBEAT.capacity());
            opened.flush();
        }

        @Override
        public void onFrame(Link from, DirectBuffer packet, int offset, int length) {
            if (from != link || length == 0 || packet.getByte(offset) != Soup.DEBUG) {
                return;
            }
            Notice notice = Notice.decode(packet, offset, length);
            if (notice.code() == Notice.Code.AVAILABLE || notice.code() == Notice.Code.UNAVAILABLE) {
                awaitsAnswer = false;
                answeredNanos = clock.nanoTime();
                prompt = notice.code() == Notice.Code.AVAILABLE;
                offeredNanos = MILLISECONDS.toNanos(notice.number());
            }
        }

        /** It may only have timed the scout out, but it may also be leaving, so nobody is sent there until it has answered again. */
        @Override
        public void onClose(Link closed, String reason) {
            if (closed == link) {
                hangUp();
                prompt = false;
                offeredNanos = 0;
            }
        }
    }
}
