package meridian.client.shared;

import java.net.InetSocketAddress;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.Wire;
import org.agrona.DirectBuffer;

/** A session's link, which waits to learn whether it will be a channel or a connection of its own, and then stands for that. */
final class DialledLink implements Link, LinkHandler {
    final boolean isScout;

    private final SharingNetwork network;
    private final InetSocketAddress address;
    private final LinkHandler handler;

    // At most one of these is set.
    private SharedConnection awaited;
    private Link actual;

    private boolean paused;
    private Object attachment;

    DialledLink(SharingNetwork network, InetSocketAddress address, LinkHandler handler, boolean isScout) {
        this.isScout = isScout;
        this.network = network;
        this.address = address;
        this.handler = handler;
    }

    void waitFor(SharedConnection connection) {
        awaited = connection;
    }

    void connectAlone() {
        become(network.sockets.connect(address, Wire.SOUP, this));
    }

    private void become(Link link) {
        awaited = null;
        actual = link;
        link.pauseReading(paused);
    }

    void fail(String reason) {
        awaited = null;
        network.soon(() -> handler.onClose(this, reason));
    }

    @Override
    public void onOpen(Link link) {
        become(link);
        handler.onOpen(this);
    }

    @Override
    public void onFrame(Link link, DirectBuffer frame, int offset, int length) {
        handler.onFrame(this, frame, offset, length);
    }

    @Override
    public void onClose(Link link, String reason) {
        handler.onClose(this, reason);
    }

    @Override
    public void send(DirectBuffer frame, int offset, int length) {
        if (actual != null) {
            actual.send(frame, offset, length);
        }
    }

    @Override
    public void flush() {
        if (actual != null) {
            actual.flush();
        }
    }

    @Override
    public long queuedBytes() {
        return actual == null ? 0 : actual.queuedBytes();
    }

    @Override
    public void pauseReading(boolean pause) {
        paused = pause;
        if (actual != null) {
            actual.pauseReading(pause);
        }
    }

    @Override
    public long unreadBytes() {
        return actual == null ? 0 : actual.unreadBytes();
    }

    @Override
    public boolean isOpen() {
        return actual != null && actual.isOpen();
    }

    /** To wait for a channel is like waiting for a handshake: the machine has answered, and a new attempt would start at the back. */
    @Override
    public boolean isHandshaking() {
        return actual != null ? actual.isHandshaking() : awaited != null && awaited.hasReachedItsMachine();
    }

    @Override
    public boolean hasMovedUpWithin(long nanos) {
        return actual != null ? actual.hasMovedUpWithin(nanos) : awaited != null && awaited.hasMovedUpWithin(nanos);
    }

    @Override
    public boolean isEnding() {
        return actual != null && actual.isEnding();
    }

    @Override
    public InetSocketAddress remoteAddress() {
        return address;
    }

    @Override
    public int peerId() {
        return actual == null ? UNPROVEN : actual.peerId();
    }

    @Override
    public boolean hasRetiredKey() {
        return actual != null && actual.hasRetiredKey();
    }

    @Override
    public void close() {
        if (actual != null) {
            actual.close();
        } else if (awaited != null) {
            awaited.remove(this);
            fail("closed by this side");
        }
    }

    @Override
    public void attach(Object newAttachment) {
        attachment = newAttachment;
    }

    @Override
    public Object attachment() {
        return attachment;
    }
}
