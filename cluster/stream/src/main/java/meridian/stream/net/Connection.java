package meridian.stream.net;

import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import meridian.platform.Clock;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.Network;
import meridian.platform.net.Wire;
import org.agrona.DirectBuffer;

/** A link to a server that sends heartbeats. It is made again whenever it closes or falls silent. */
public abstract class Connection implements LinkHandler, AutoCloseable {
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long SILENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Clock clock;
    private final Network network;
    private final InetSocketAddress address;
    private Link link;
    private boolean open;
    private boolean turnedAway;
    private long heardNanos;

    protected Connection(Clock clock, Network network, InetSocketAddress address) {
        this.clock = clock;
        this.network = network;
        this.address = address;
        this.heardNanos = clock.nanoTime() - RETRY_NANOS;
    }

    protected abstract void opened(long nowNanos);

    protected abstract void received(DirectBuffer frame, int offset, int length, long nowNanos);

    protected abstract void lost();

    public final void keepOpen(long nowNanos) {
        if (link == null) {
            if (nowNanos - heardNanos >= RETRY_NANOS) {
                heardNanos = nowNanos;
                link = network.connect(address, Wire.PEER, this);
            }
        } else if (link.isOverdue(nowNanos - heardNanos, SILENCE_NANOS)) {
            close();
        }
    }

    /** For a caller that has stopped reading, and so cannot expect heartbeats. */
    protected final void excuseSilence(long nowNanos) {
        heardNanos = nowNanos;
    }

    public final long heardNanos() {
        return heardNanos;
    }

    public final boolean isOpen() {
        return open;
    }

    /** Whether the last attempt was refused, as it is where nothing listens. */
    public final boolean wasTurnedAway() {
        return turnedAway;
    }

    /** Only while open. */
    protected final Link link() {
        return link;
    }

    @Override
    public final void onOpen(Link opened) {
        if (opened == link) {
            open = true;
            turnedAway = false;
            heardNanos = clock.nanoTime();
            opened(heardNanos);
        }
    }

    @Override
    public final void onFrame(Link from, DirectBuffer frame, int offset, int length) {
        if (from == link) {
            heardNanos = clock.nanoTime();
            received(frame, offset, length, heardNanos);
        }
    }

    @Override
    public final void onClose(Link closed, String reason) {
        if (closed == link) {
            turnedAway = !open;
            close();
        }
    }

    /** Until the next {@link #keepOpen}. */
    @Override
    public final void close() {
        if (link != null) {
            link.close();
            link = null;
            open = false;
            lost();
        }
    }
}
