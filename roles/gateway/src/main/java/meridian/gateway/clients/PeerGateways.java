package meridian.gateway.clients;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import meridian.gateway.clients.Health.Condition;
import meridian.platform.Node;
import meridian.platform.NodeRole;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.Network;
import meridian.platform.net.Wire;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Gateways tell each other how they are doing, since from inside, being cut off looks just like an outage. Each hears one desk of every other, whichever takes its call. */
final class PeerGateways {
    private static final long REPORT_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
    private static final long HEARD_LATELY_NANOS = MILLISECONDS.toNanos(400);
    private static final long OUT_OF_REACH_NANOS = MILLISECONDS.toNanos(900);
    private static final long REDIAL_NANOS = SECONDS.toNanos(2);
    private static final int MAX_QUEUED_BYTES = 4_096;

    private static final int CONDITION = 0;
    private static final int VENUE_TIME = 1;
    private static final int HAS_SLACK = VENUE_TIME + Long.BYTES;
    private static final int SESSIONS = HAS_SLACK + 1;
    private static final int AWAITED_TIME = SESSIONS + Integer.BYTES;
    private static final int REPORT_BYTES = AWAITED_TIME + Long.BYTES;
    /** An older binary's report ends here. */
    private static final int SHORTEST_REPORT_BYTES = HAS_SLACK;

    private final Node node;
    private final Network network;
    private final List<Peer> peers;
    private final List<Link> listeners = new ArrayList<>();
    private final UnsafeBuffer report = new UnsafeBuffer(new byte[REPORT_BYTES]);
    private final long[] sortedVenueNanos;
    private final int deskCount;
    private long reportedNanos;

    PeerGateways(Reception reception, Network network) {
        node = reception.node();
        this.network = network;
        deskCount = reception.deskCount();
        reportedNanos = node.clock().nanoTime() - REPORT_INTERVAL_NANOS;
        peers = node.cluster().nodes(NodeRole.GATEWAY).stream()
                .filter(gateway -> gateway.id() != node.config().id())
                .map(gateway -> new Peer(gateway.extraAddress()))
                .toList();
        sortedVenueNanos = new long[peers.size()];
        reception.listen(network, node.config().extraAddress(), Wire.PEER, new Audience());
    }

    void poll(long nowNanos, Condition condition, long venueNanos, boolean hasSlack, int sessions, long awaitedNanos) {
        if (nowNanos - reportedNanos < REPORT_INTERVAL_NANOS) {
            return;
        }
        reportedNanos = nowNanos;
        report.putByte(CONDITION, (byte) condition.ordinal());
        report.putLong(VENUE_TIME, venueNanos, LITTLE_ENDIAN);
        report.putByte(HAS_SLACK, (byte) (hasSlack ? 1 : 0));
        report.putInt(SESSIONS, sessions, LITTLE_ENDIAN);
        report.putLong(AWAITED_TIME, awaitedNanos, LITTLE_ENDIAN);
        for (Link listener : listeners) {
            listener.send(report, 0, REPORT_BYTES);
            listener.flush();
            if (listener.queuedBytes() > MAX_QUEUED_BYTES) {
                listener.close();
            }
        }
        peers.forEach(peer -> peer.dial(nowNanos));
    }

    /** Of those heard from lately. */
    int count(Condition condition, long nowNanos) {
        int count = 0;
        for (Peer peer : peers) {
            count += peer.heardLately(nowNanos) && peer.condition == condition.ordinal() ? 1 : 0;
        }
        return count;
    }

    boolean anyIsBeyond(long venueNanos) {
        for (Peer peer : peers) {
            if (peer.venueNanos > venueNanos) {
                return true;
            }
        }
        return false;
    }

    /** How far this is behind the middle one of the peers that work; 0 if it is not. */
    long lagNanos(long venueNanos, long nowNanos) {
        int working = 0;
        for (Peer peer : peers) {
            if (peer.heardLately(nowNanos) && peer.venueNanos != 0) {
                sortedVenueNanos[working++] = peer.venueNanos;
            }
        }
        Arrays.sort(sortedVenueNanos, 0, working);
        return working == 0 ? 0 : Math.max(0, sortedVenueNanos[working / 2] - venueNanos);
    }

    boolean mostAreOutOfReach(long nowNanos) {
        int inTouch = 1;
        for (Peer peer : peers) {
            inTouch += nowNanos - peer.heardNanos < OUT_OF_REACH_NANOS ? 1 : 0;
        }
        return 2 * inTouch <= peers.size() + 1;
    }

    /** Whether more than half of the peers in touch are prompt, and have records newer than this. */
    boolean mostArePromptBeyond(long venueNanos, long nowNanos) {
        return mostBeyond(venueNanos, nowNanos, Peer::isPrompt);
    }

    /** The same, counting also those that would be prompt if they were not waiting for anybody. */
    boolean mostCouldGoFasterBeyond(long venueNanos, long nowNanos) {
        return mostBeyond(venueNanos, nowNanos, peer -> peer.isPrompt() || peer.hasSlack);
    }

    private boolean mostBeyond(long venueNanos, long nowNanos, Predicate<Peer> quality) {
        int lead = 0;
        for (Peer peer : peers) {
            if (nowNanos - peer.heardNanos < OUT_OF_REACH_NANOS) {
                lead += quality.test(peer) && peer.venueNanos > venueNanos ? 1 : -1;
            }
        }
        return lead > 0;
    }

    long foremostVenueNanos(long nowNanos) {
        long foremost = 0;
        for (Peer peer : peers) {
            foremost = peer.heardLately(nowNanos) ? Math.max(foremost, peer.venueNanos) : foremost;
        }
        return foremost;
    }

    /** Each is taken to have kept moving since its report, so one that has frozen holds nobody up. */
    long lastAwaitedNanos(long nowNanos) {
        long last = Convoy.NOBODY;
        for (Peer peer : peers) {
            if (peer.heardLately(nowNanos) && peer.awaitedNanos != Convoy.NOBODY) {
                last = Math.min(last, peer.awaitedNanos + (nowNanos - peer.heardNanos));
            }
        }
        return last;
    }

    /** The desks of one gateway are taken to have about as many sessions as each other. */
    double shareOfSessions(int sessions, long nowNanos) {
        long all = sessions;
        for (Peer peer : peers) {
            all += nowNanos - peer.heardNanos < OUT_OF_REACH_NANOS ? peer.sessions : 0;
        }
        return (double) sessions / Math.max(1, all * deskCount);
    }

    private final class Peer implements LinkHandler {
        private final InetSocketAddress address;
        private Link link;
        private long dialledNanos;
        private long heardNanos = reportedNanos - HEARD_LATELY_NANOS;
        private int condition;
        private long venueNanos;
        private boolean hasSlack;
        private int sessions;
        private long awaitedNanos = Convoy.NOBODY;

        Peer(InetSocketAddress address) {
            this.address = address;
        }

        boolean heardLately(long nowNanos) {
            return nowNanos - heardNanos < HEARD_LATELY_NANOS;
        }

        boolean isPrompt() {
            return condition == Condition.PROMPT.ordinal();
        }

        void dial(long nowNanos) {
            if (link == null) {
                link = network.connect(address, Wire.PEER, this);
                dialledNanos = nowNanos;
            } else if (Math.min(nowNanos - dialledNanos, nowNanos - heardNanos) > REDIAL_NANOS) {
                link.close();
            }
        }

        @Override
        public void onOpen(Link opened) {}

        @Override
        public void onFrame(Link from, DirectBuffer frame, int offset, int length) {
            if (length >= SHORTEST_REPORT_BYTES) {
                heardNanos = node.clock().nanoTime();
                condition = frame.getByte(offset + CONDITION);
                venueNanos = frame.getLong(offset + VENUE_TIME, LITTLE_ENDIAN);
                boolean whole = length >= REPORT_BYTES;
                hasSlack = whole && frame.getByte(offset + HAS_SLACK) != 0;
                sessions = whole ? frame.getInt(offset + SESSIONS, LITTLE_ENDIAN) : 0;
                awaitedNanos = whole ? frame.getLong(offset + AWAITED_TIME, LITTLE_ENDIAN) : Convoy.NOBODY;
            }
        }

        @Override
        public void onClose(Link closed, String reason) {
            link = null;
        }
    }

    private final class Audience implements LinkHandler {
        @Override
        public void onOpen(Link link) {
            listeners.add(link);
        }

        @Override
        public void onFrame(Link link, DirectBuffer frame, int offset, int length) {}

        @Override
        public void onClose(Link link, String reason) {
            listeners.remove(link);
        }
    }
}
