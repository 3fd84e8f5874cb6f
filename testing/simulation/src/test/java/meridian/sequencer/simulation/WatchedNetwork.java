package meridian.sequencer.simulation;

import java.net.InetSocketAddress;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.Network;
import meridian.platform.net.Wire;
import org.agrona.CloseHelper;

/** A member's sockets, whose links are {@linkplain WatchedLink watched}. */
final class WatchedNetwork implements Network {
    private final Member member;
    private final Network sockets;
    private AutoCloseable listener;

    WatchedNetwork(Member member, Network sockets) {
        this.member = member;
        this.sockets = sockets;
    }

    /** The links that it has stay open. */
    void giveUpAddress() {
        CloseHelper.quietClose(listener);
    }

    @Override
    public AutoCloseable listen(InetSocketAddress address, Wire wire, LinkHandler handler) {
        listener = sockets.listen(address, wire, new WatchedLink.Handler(member, handler));
        return listener;
    }

    @Override
    public AutoCloseable listenWithOthers(InetSocketAddress address, Wire wire, LinkHandler handler) {
        return listen(address, wire, handler);
    }

    @Override
    public Link connect(InetSocketAddress address, Wire wire, LinkHandler handler) {
        WatchedLink.Handler watcher = new WatchedLink.Handler(member, handler);
        return watcher.watched(sockets.connect(address, wire, watcher));
    }

    @Override
    public int poll(long maxWaitNanos) {
        return sockets.poll(maxWaitNanos);
    }

    @Override
    public void wakeUp() {
        sockets.wakeUp();
    }

    @Override
    public void close() {
        sockets.close();
    }
}
