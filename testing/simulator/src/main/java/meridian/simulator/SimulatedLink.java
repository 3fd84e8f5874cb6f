package meridian.simulator;

import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Queue;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.Wire;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** One end of a connection. Frames keep their order, whatever their delays. */
final class SimulatedLink implements Link {

    private record Arrival(long dueNanos, byte[] frame) {}

    private final SimulatedNetwork network;
    private final Wire wire;
    private final LinkHandler handler;
    private final InetSocketAddress server;
    private final boolean accepted;
    private final int port;
    private final Queue<byte[]> queued = new ArrayDeque<>();
    private final Queue<Arrival> received = new ArrayDeque<>();

    private SimulatedLink peer;
    private int queuedBytes;
    private int receivedBytes;
    private int flushedFrames;
    private boolean opened;
    private boolean paused;
    private boolean closed;
    private boolean wasReset;
    private boolean closeReported;
    private Object attachment;
    private long frameSpacingNanos;
    private long lastDueNanos;

    private SimulatedLink(
            SimulatedNetwork network, Wire wire, LinkHandler handler, InetSocketAddress server, boolean accepted) {
        this.network = network;
        this.wire = wire;
        this.handler = handler;
        this.server = server;
        this.accepted = accepted;
        port = accepted ? server.getPort() : network.fabric.nextEphemeralPort();
    }

    static SimulatedLink dialling(SimulatedNetwork network, Wire wire, LinkHandler handler, InetSocketAddress server) {
        return new SimulatedLink(network, wire, handler, server, false);
    }

    /** Tells the handler what it has not heard yet, and returns the number of frames. */
    int report() {
        if (peer == null && !closed && !dial()) {
            return 0;
        }
        if (!opened && (accepted || !closed)) {
            opened = true;
            handler.onOpen(this);
        }
        transmit();
        int frames = received.isEmpty() ? 0 : deliver();
        if (closed || (peer.closed && received.isEmpty() && peer.reaches(this))) {
            String reason = closed || peer.wasReset ? "closed" : LinkHandler.HUNG_UP;
            closed = closeReported = true;
            handler.onClose(this, reason);
        }
        return frames;
    }

    boolean isOver() {
        return closeReported;
    }

    /** False while the server is out of reach. */
    private boolean dial() {
        Fabric.Listener listener = network.fabric.whoAnswers(server);
        if (network.host.isIsolated() || (listener != null && !network.host.talksWith(listener.network().host))) {
            return false;
        }
        closed = listener == null;
        if (listener != null) {
            peer = new SimulatedLink(listener.network(), wire, listener.handler(), server, true);
            peer.peer = this;
            listener.backlog().add(peer);
            listener.network().wakeUp();
        }
        return true;
    }

    private int deliver() {
        int frames = 0;
        for (; !closed && !paused && !received.isEmpty() && peer.reaches(this); frames++) {
            if (received.element().dueNanos() > network.fabric.clock.nanoTime()) {
                network.wakeAt(received.element().dueNanos());
                break;
            }
            byte[] frame = received.remove().frame();
            receivedBytes -= frame.length;
            if (accepted) {
                network.fabric.readWatcher.onRead(server, this, frame);
            }
            handler.onFrame(this, new UnsafeBuffer(frame), 0, frame.length);
        }
        if (frames > 0 && peer.flushedFrames > 0) {
            peer.network.wakeUp();
        }
        return frames;
    }

    private void transmit() {
        if (flushedFrames == 0 || closed || peer.receivedBytes >= network.fabric.socketBytes) {
            return;
        }
        long dueNanos = network.fabric.clock.nanoTime()
                + network.host.latencyNanos()
                + peer.network.host.arrivalDelayNanos(network.host);
        for (; flushedFrames > 0 && peer.receivedBytes < network.fabric.socketBytes; flushedFrames--) {
            queuedBytes -= queued.element().length;
            byte[] frame = network.fabric.tap.onFrame(wire, server, accepted, queued.remove());
            peer.receivedBytes += frame.length;
            lastDueNanos = frameSpacingNanos == 0 ? dueNanos : Math.max(dueNanos, lastDueNanos) + frameSpacingNanos;
            peer.received.add(new Arrival(lastDueNanos, frame));
        }
        peer.network.wakeAt(dueNanos);
    }

    private boolean reaches(SimulatedLink other) {
        return network.host.reaches(other.network.host);
    }

    void spaceFrames(long nanos) {
        frameSpacingNanos = nanos;
    }

    /** Closes without flushing. */
    void shut() {
        closed = true;
        network.wakeUp();
        if (peer != null) {
            peer.network.wakeUp();
        }
    }

    void reset() {
        wasReset = true;
        shut();
        if (peer != null) {
            peer.received.clear();
        }
    }

    @Override
    public void send(DirectBuffer frame, int offset, int length) {
        if (isOpen()) {
            byte[] copy = new byte[length];
            frame.getBytes(offset, copy);
            queued.add(copy);
            queuedBytes += length;
        }
    }

    @Override
    public void flush() {
        flushedFrames = queued.size();
        transmit();
    }

    @Override
    public long queuedBytes() {
        return queuedBytes;
    }

    @Override
    public long unreadBytes() {
        return receivedBytes;
    }

    @Override
    public void pauseReading(boolean pause) {
        if (paused && !pause) {
            network.wakeUp();
        }
        paused = pause;
    }

    @Override
    public boolean isOpen() {
        return opened && !closed;
    }

    @Override
    public InetSocketAddress remoteAddress() {
        return accepted ? new InetSocketAddress(peer.network.host.ipAddress(), peer.port) : server;
    }

    @Override
    public void close() {
        flush();
        shut();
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
