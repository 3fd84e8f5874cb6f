package meridian.frontend.orders;

import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import meridian.platform.Clock;
import meridian.platform.net.ClientNetwork;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.Wire;
import meridian.protocol.soup.Soup;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A client's way to the front ends. It counts the dials, and can make each take as long as a distant or queued handshake does. */
final class Uplink implements ClientNetwork {
    long handshakeMillis;
    int dials;
    /** Each connection then sends a heartbeat before anything else. */
    boolean beginsAsAScout;

    private final LongSupplier narrowLink;

    private record Handshake(long dueNanos, Link link, LinkHandler handler) {}

    private record Arrival(long dueNanos, Link link, LinkHandler handler, byte[] frame) {}

    private final Queue<Arrival> arrivals = new ArrayDeque<>();
    private final List<Link> links = new ArrayList<>();
    private final ClientNetwork sockets;
    private final Clock clock;
    private final boolean tls;
    private final List<Handshake> handshakes = new ArrayList<>();

    Uplink(ClientNetwork sockets, SteppedVenue venue) {
        this.sockets = sockets;
        clock = venue;
        narrowLink = venue.clientsLink;
        tls = venue.tls;
    }

    @Override
    public boolean isEncrypted() {
        return tls;
    }

    @Override
    public Link connect(InetSocketAddress address, Wire wire, LinkHandler handler) {
        dials++;
        Link link = dial(address, wire, handler);
        links.add(link);
        return link;
    }

    /** Nothing comes any more on the connections that are open, as when a firewall has forgotten them. New ones work. */
    void forgetConnections() {
        links.forEach(link -> link.pauseReading(true));
    }

    private Link dial(InetSocketAddress address, Wire wire, LinkHandler handler) {
        if (handshakeMillis == 0 && narrowLink == null && !beginsAsAScout) {
            return sockets.connect(address, wire, handler);
        }
        return sockets.connect(address, wire, new LinkHandler() {
            @Override
            public void onOpen(Link link) {
                if (beginsAsAScout) {
                    link.send(Soup.packet(Soup.CLIENT_HEARTBEAT), 0, 1);
                }
                long dueNanos = clock.nanoTime() + TimeUnit.MILLISECONDS.toNanos(handshakeMillis);
                handshakes.add(new Handshake(dueNanos, link, handler));
            }

            @Override
            public void onFrame(Link link, DirectBuffer frame, int offset, int length) {
                if (narrowLink == null) {
                    handler.onFrame(link, frame, offset, length);
                } else {
                    byte[] copy = new byte[length];
                    frame.getBytes(offset, copy);
                    arrivals.add(new Arrival(narrowLink.getAsLong(), link, handler, copy));
                }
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
        int work = sockets.poll(0);
        while (!arrivals.isEmpty() && arrivals.element().dueNanos() <= clock.nanoTime()) {
            Arrival arrival = arrivals.remove();
            if (arrival.link().isOpen()) {
                arrival.handler().onFrame(arrival.link(), new UnsafeBuffer(arrival.frame()), 0, arrival.frame().length);
            }
        }
        return work;
    }

    @Override
    public void wakeUp() {}

    @Override
    public void close() {
        sockets.close();
    }
}
