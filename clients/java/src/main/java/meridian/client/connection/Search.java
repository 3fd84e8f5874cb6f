package meridian.client.connection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import meridian.platform.net.ClientNetwork;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.Wire;
import org.agrona.DirectBuffer;

/**
 * A reader's search for a better front end, while it stays at its own. A <em>scout</em> is a connection that sends a heartbeat in
 * place of a login, and is told whether that front end is available.
 */
final class Search {

    /** The next front end is then asked as well. The first is still waited for, since it may only be busy. */
    static final long HEAD_START_NANOS = MILLISECONDS.toNanos(250);

    private static final long GIVE_UP_NANOS = SECONDS.toNanos(5);

    interface Finder {
        /** Returns whether it has taken the link, whose events then go to the successor. */
        boolean onAnswer(InetSocketAddress frontEnd, Link link, boolean available);
    }

    private final ClientNetwork network;
    private final Wire wire;
    private final ServerRota rota;
    private final int frontEnds;
    private final Backoff backoff;
    private final Finder finder;
    private final LinkHandler successor;
    private final List<Scout> scouts = new ArrayList<>();
    private final Queue<InetSocketAddress> unasked = new ArrayDeque<>();
    private boolean searching;
    private long paceNanos;
    private long nextAtNanos;

    Search(
            ClientNetwork network,
            Wire wire,
            ServerRota rota,
            int frontEnds,
            Backoff backoff,
            Finder finder,
            LinkHandler successor) {
        this.network = network;
        this.wire = wire;
        this.rota = rota;
        this.frontEnds = frontEnds;
        this.backoff = backoff;
        this.finder = finder;
        this.successor = successor;
    }

    /** @param wantedPaceNanos about how long to leave before each round, so that a crowd does not ask all at once */
    void poll(long nowNanos, InetSocketAddress own, long wantedPaceNanos) {
        if (!searching || wantedPaceNanos != paceNanos) {
            searching = true;
            paceNanos = wantedPaceNanos;
            nextAtNanos = nowNanos + backoff.anyUpTo(paceNanos);
            backoff.reset();
        }
        for (int index = scouts.size() - 1; index >= 0; index--) {
            Scout scout = scouts.get(index);
            if (network.isEncrypted() && !scout.link.isOpen()) {
                scout.sentAtNanos = nowNanos; // Its handshake is not given up.
            } else if (nowNanos - scout.sentAtNanos > GIVE_UP_NANOS) {
                scout.dismiss();
            }
        }
        if (nowNanos - nextAtNanos < 0 && (unasked.isEmpty() || !scouts.isEmpty())) {
            return;
        }
        if (unasked.isEmpty()) {
            planRound(own);
        }
        if (!unasked.isEmpty()) {
            scouts.add(new Scout(unasked.remove(), nowNanos));
        }
        nextAtNanos = nowNanos + (unasked.isEmpty() ? paceNanos + backoff.next() : HEAD_START_NANOS);
    }

    void stop() {
        searching = false;
        unasked.clear();
        while (!scouts.isEmpty()) {
            scouts.get(0).dismiss();
        }
    }

    /** A lone front end is its own alternative, since another of its threads may answer. */
    private void planRound(InetSocketAddress own) {
        for (int left = frontEnds; left > 0; left--) {
            InetSocketAddress other = rota.next();
            if ((frontEnds == 1 || !other.equals(own)) && scouts.stream().noneMatch(scout -> scout.at.equals(other))) {
                unasked.add(other);
            }
        }
    }

    private final class Scout implements LinkHandler {
        final InetSocketAddress at;
        final Link link;
        final Probe probe = Probe.of(wire, this::onAnswer);
        long sentAtNanos;
        boolean taken;

        Scout(InetSocketAddress at, long nowNanos) {
            this.at = at;
            sentAtNanos = nowNanos;
            link = network.connectAsScout(at, wire, this);
        }

        void dismiss() {
            scouts.remove(this);
            link.close();
        }

        @Override
        public void onOpen(Link opened) {
            probe.ask(opened);
            opened.flush();
        }

        @Override
        public void onFrame(Link from, DirectBuffer packet, int offset, int length) {
            if (taken) {
                successor.onFrame(from, packet, offset, length);
            } else {
                probe.read(packet, offset, length);
            }
        }

        private void onAnswer(Probe.Answer answer) {
            if (scouts.remove(this)) {
                taken = true; // Already, in case the finder's listener throws.
                if (answer == Probe.Answer.OTHER || !finder.onAnswer(at, link, answer == Probe.Answer.AVAILABLE)) {
                    link.close();
                }
            }
        }

        @Override
        public void onClose(Link closed, String reason) {
            scouts.remove(this);
            if (taken) {
                successor.onClose(closed, reason);
            }
        }
    }
}
