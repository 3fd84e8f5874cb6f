package meridian.client.shared;

import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import meridian.platform.Clock;
import meridian.platform.net.ClientNetwork;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.Wire;
import meridian.platform.net.shared.SharedLinks;

/**
 * A network for sessions and followers, whose links to a front end for orders are channels of a few shared connections. Each session still
 * logs in, moves and ends by itself. At a front end that does not share, each gets a connection of its own.
 *
 * <p>Nothing is written before the next {@link #poll} or {@link #doWork}.
 */
public final class SharingNetwork implements ClientNetwork {
    final ClientNetwork sockets;
    final Clock clock;
    final SharedLinks links = new SharedLinks();

    private final Map<InetSocketAddress, FrontEndConnections> frontEnds = new HashMap<>();
    private final Queue<Runnable> due = new ArrayDeque<>();
    private int frontEndsThatDoNotShare;

    /** @param sockets is polled and closed through this */
    public SharingNetwork(ClientNetwork sockets, Clock clock) {
        this.sockets = sockets;
        this.clock = clock;
    }

    @Override
    public Link connect(InetSocketAddress address, Wire wire, LinkHandler handler) {
        return connect(address, wire, handler, false);
    }

    @Override
    public Link connectAsScout(InetSocketAddress address, Wire wire, LinkHandler handler) {
        return connect(address, wire, handler, true);
    }

    private Link connect(InetSocketAddress address, Wire wire, LinkHandler handler, boolean isScout) {
        if (wire != Wire.SOUP) {
            return sockets.connect(address, wire, handler);
        }
        DialledLink link = new DialledLink(this, address, handler, isScout);
        frontEnds
                .computeIfAbsent(address, first -> new FrontEndConnections(this, address))
                .place(link);
        return link;
    }

    @Override
    public int poll(long maxWaitNanos) {
        int work = doWork();
        work += sockets.poll(work > 0 ? 0 : maxWaitNanos);
        return work + report();
    }

    /** In place of {@link #poll}, for a thread that polls the sockets itself. It must not wait while this finds work. */
    public int doWork() {
        try {
            return report();
        } finally {
            links.flush();
        }
    }

    private int report() {
        int work = due.size();
        for (int left = work; left > 0; left--) {
            due.remove().run();
        }
        return work + links.report();
    }

    /** For whatever calls a handler, which must not happen inside a call on its link. */
    void soon(Runnable task) {
        due.add(task);
    }

    void countFrontEndThatDoesNotShare(int change) {
        frontEndsThatDoNotShare += change;
    }

    /** A channel needs no handshake, so sessions keep standbys only while some front end does not share. */
    @Override
    public boolean isEncrypted() {
        return frontEndsThatDoNotShare > 0 && sockets.isEncrypted();
    }

    @Override
    public boolean isBusyWithHandshakes() {
        return sockets.isBusyWithHandshakes();
    }

    @Override
    public void onSpareLinkCrowdedOut() {
        sockets.onSpareLinkCrowdedOut();
    }

    @Override
    public void requireSafe(InetSocketAddress server) {
        sockets.requireSafe(server);
    }

    @Override
    public void wakeUp() {
        sockets.wakeUp();
    }

    @Override
    public void close() {
        links.flush();
        sockets.close();
    }
}
