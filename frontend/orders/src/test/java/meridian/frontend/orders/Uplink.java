package meridian.frontend.orders;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import meridian.platform.Clock;
import meridian.platform.net.ClientNetwork;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.Wire;
import org.agrona.DirectBuffer;

/** A client's way to the front ends. It counts the dials, and can make each take as long as a distant or queued handshake does. */
final class Uplink implements ClientNetwork {
    long handshakeMillis;
    int dials;

    private record Handshake(long dueNanos, Link link, LinkHandler handler) {}

    private final ClientNetwork sockets;
    private final Clock clock;
    private final boolean tls;
    private final List<Handshake> handshakes = new ArrayList<>();

    Uplink(ClientNetwork sockets, SteppedVenue venue) {
        this.sockets = sockets;
        clock = venue;
        tls = venue.tls;
    }

    @Override
    public boolean isEncrypted() {
        return tls;
    }

    @Override
    public Link connect(InetSocketAddress address, Wire wire, LinkHandler handler) {
        dials++;
        if (handshakeMillis == 0) {
            return sockets.connect(address, wire, handler);
        }
        return sockets.connect(address, wire, new LinkHandler() {
            @Override
            public void onOpen(Link link) {
                long dueNanos = clock.nanoTime() + TimeUnit.MILLISECONDS.toNanos(handshakeMillis);
                handshakes.add(new Handshake(dueNanos, link, handler));
            }

            @Override
            public void onFrame(Link link, DirectBuffer frame, int offset, int length) {
                handler.onFrame(link, frame, offset, length);
            }

            @Override
            public void onClose(Link link, String reason) {
                handler.onClose(link, reason);
            }
        });
    }

    @Override
    public int poll(long maxWaitNanos) {
        while (!handshakes.isEmpty() && handshakes.get(0).dueNanos() <= clock.nanoTime()) {
            Handshake done = handshakes.remove(0);
            if (done.link().isOpen()) {
                done.handler().onOpen(done.link());
            }
        }
        return sockets.poll(0);
    }

    @Override
    public void wakeUp() {}

    @Override
    public void close() {
        sockets.close();
    }
}
