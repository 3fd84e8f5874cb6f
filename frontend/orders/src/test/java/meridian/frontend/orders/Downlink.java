package meridian.frontend.orders;

import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import meridian.platform.Clock;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.Network;
import meridian.platform.net.Wire;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The way from all the replicas to one front end. What cannot get through waits, as it does in TCP. */
final class Downlink {
    private static final InetSocketAddress NOWHERE = new InetSocketAddress("10.9.9.9", 9);

    boolean cut;
    boolean partedFromFrontEnds;
    /** The host of front ends from which it is never parted. */
    String stillReached;

    int dialsToFrontEnds;
    long delayMillis;
    long bytesPerMilli = Long.MAX_VALUE;

    private record Arrival(long dueNanos, Runnable delivery) {}

    private final Clock clock;
    private final boolean tls;
    private long busyUntilNanos;

    Downlink(SteppedVenue venue) {
        clock = venue;
        tls = venue.tls;
    }

    /** Links to clients and to other front ends are left as they are, unless it is {@link #partedFromFrontEnds}. */
    Network before(Network sockets) {
        return new Network() {
            private final Queue<Arrival> arrivals = new ArrayDeque<>();

            @Override
            public Link connect(InetSocketAddress address, Wire wire, LinkHandler handler) {
                if (wire == Wire.PEER) {
                    return sockets.connect(address, wire, heldUp(handler, arrivals));
                }
                dialsToFrontEnds++;
                return sockets.connect(reaches(address) ? address : NOWHERE, wire, handler);
            }

            @Override
            public boolean isEncrypted() {
                return tls;
            }

            @Override
            public int poll(long maxWaitNanos) {
                int work = sockets.poll(0);
                while (!cut && !arrivals.isEmpty() && arrivals.element().dueNanos() <= clock.nanoTime()) {
                    arrivals.remove().delivery().run();
                }
                return work;
            }

            @Override
            public AutoCloseable listen(InetSocketAddress address, Wire wire, LinkHandler handler) {
                return sockets.listen(address, wire, handler);
            }

            @Override
            public AutoCloseable listenWithOthers(InetSocketAddress address, Wire wire, LinkHandler handler) {
                return sockets.listenWithOthers(address, wire, handler);
            }

            @Override
            public void wakeUp() {}

            @Override
            public void close() {
                sockets.close();
            }
        };
    }

    private boolean reaches(InetSocketAddress frontEnd) {
        return !partedFromFrontEnds || frontEnd.getHostString().equals(stillReached);
    }

    private LinkHandler heldUp(LinkHandler handler, Queue<Arrival> arrivals) {
        return new LinkHandler() {
            @Override
            public void onOpen(Link link) {
                handler.onOpen(link);
            }

            @Override
            public void onFrame(Link link, DirectBuffer frame, int offset, int length) {
                byte[] copy = new byte[length];
                frame.getBytes(offset, copy);
                arrivals.add(new Arrival(dueNanos(length), () -> {
                    if (link.isOpen()) {
                        handler.onFrame(link, new UnsafeBuffer(copy), 0, length);
                    }
                }));
            }

            @Override
            public void onClose(Link link, String reason) {
                arrivals.add(new Arrival(dueNanos(0), () -> handler.onClose(link, reason)));
            }
        };
    }

    private long dueNanos(int bytes) {
        busyUntilNanos = Math.max(busyUntilNanos, clock.nanoTime()) + bytes * 1_000_000L / bytesPerMilli;
        return busyUntilNanos + TimeUnit.MILLISECONDS.toNanos(delayMillis);
    }
}
