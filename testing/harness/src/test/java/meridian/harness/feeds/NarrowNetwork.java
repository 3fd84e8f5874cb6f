package meridian.harness.feeds;

import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Queue;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.Network;
import meridian.platform.net.Wire;
import org.agrona.DirectBuffer;

/** A front end's network, on which what comes from the replicas shares a link of limited speed. */
final class NarrowNetwork implements Network {
    int bytesPerStep = Integer.MAX_VALUE;

    private record Arrival(int bytes, Runnable delivery) {}

    private final Network network;
    private final Queue<Arrival> queued = new ArrayDeque<>();
    private long credit;

    NarrowNetwork(Network network) {
        this.network = network;
    }

    void step() {
        credit = queued.isEmpty() ? 0 : credit + bytesPerStep;
        while (!queued.isEmpty() && queued.element().bytes() <= credit) {
            credit -= queued.element().bytes();
            queued.remove().delivery().run();
        }
    }

    @Override
    public Link connect(InetSocketAddress address, Wire wire, LinkHandler handler) {
        if (wire != Wire.PEER) {
            return network.connect(address, wire, handler);
        }
        return network.connect(address, wire, new LinkHandler() {
            @Override
            public void onOpen(Link link) {
                handler.onOpen(link);
            }

            @Override
            public void onFrame(Link link, DirectBuffer frame, int offset, int length) {
                DirectBuffer copy = ScriptedVenue.copy(frame, offset, length);
                queued.add(new Arrival(length, () -> {
                    if (link.isOpen()) {
                        handler.onFrame(link, copy, 0, length);
                    }
                }));
            }

            @Override
            public void onClose(Link link, String reason) {
                handler.onClose(link, reason);
            }
        });
    }

    @Override
    public AutoCloseable listen(InetSocketAddress address, Wire wire, LinkHandler handler) {
        return network.listen(address, wire, handler);
    }

    @Override
    public AutoCloseable listenWithOthers(InetSocketAddress address, Wire wire, LinkHandler handler) {
        return network.listenWithOthers(address, wire, handler);
    }

    @Override
    public int poll(long maxWaitNanos) {
        throw new UnsupportedOperationException("the venue polls the sockets");
    }

    @Override
    public void wakeUp() {}

    @Override
    public void close() {}
}
