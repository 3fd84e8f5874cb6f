package meridian.gateway;

import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.Network;
import meridian.platform.net.Wire;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Sockets without a kernel, but with its habits: small buffers, and a backlog that fills while a process is frozen. */
final class MemoryNetwork implements Network {
    private static final int SOCKET_BYTES = 16 << 10;

    record Listener(MemoryNetwork network, LinkHandler handler, List<End> backlog) {}

    private final Map<InetSocketAddress, Listener> listeners;
    private final String host;
    private final List<End> ends = new ArrayList<>();
    private int nextPort = 40_000;

    MemoryNetwork(Map<InetSocketAddress, Listener> listeners, String host) {
        this.listeners = listeners;
        this.host = host;
    }

    @Override
    public AutoCloseable listen(InetSocketAddress address, Wire wire, LinkHandler handler) {
        Listener listener = new Listener(this, handler, new ArrayList<>());
        listeners.put(address, listener);
        return () -> {
            listeners.remove(address);
            listener.backlog().forEach(end -> end.closed = end.closeReported = true);
        };
    }

    @Override
    public Link connect(InetSocketAddress address, Wire wire, LinkHandler handler) {
        End near = new End(handler, address);
        ends.add(near);
        Listener listener = listeners.get(address);
        if (listener == null) {
            near.closed = true;
        } else {
            near.peer = new End(listener.handler(), new InetSocketAddress(host, nextPort++));
            near.peer.peer = near;
            listener.backlog().add(near.peer);
        }
        return near;
    }

    @Override
    public int poll(long maxWaitNanos) {
        for (Listener listener : listeners.values()) {
            if (listener.network() == this) {
                ends.addAll(listener.backlog());
                listener.backlog().clear();
            }
        }
        List.copyOf(ends).forEach(End::report);
        ends.removeIf(end -> end.closeReported);
        return 0;
    }

    @Override
    public void wakeUp() {}

    /** As when the process is killed. */
    @Override
    public void close() {
        listeners.values().removeIf(listener -> listener.network() == this);
        ends.forEach(end -> end.closed = true);
    }

    static final class End implements Link {
        private final LinkHandler handler;
        private final InetSocketAddress remoteAddress;
        private final Queue<byte[]> queued = new ArrayDeque<>();
        private final Queue<byte[]> received = new ArrayDeque<>();
        private End peer;
        private int queuedBytes;
        private int receivedBytes;
        private int flushedFrames;
        private boolean opened;
        private boolean paused;
        private boolean closed;
        private boolean closeReported;
        private Object attachment;

        End(LinkHandler handler, InetSocketAddress remoteAddress) {
            this.handler = handler;
            this.remoteAddress = remoteAddress;
        }

        void report() {
            if (!opened && !closed) {
                opened = true;
                handler.onOpen(this);
            }
            transmit();
            while (!closed && !paused && !received.isEmpty()) {
                byte[] frame = received.remove();
                receivedBytes -= frame.length;
                handler.onFrame(this, new UnsafeBuffer(frame), 0, frame.length);
            }
            if (!closeReported && (closed || (peer.closed && received.isEmpty()))) {
                closed = closeReported = true;
                handler.onClose(this, "closed");
            }
        }

        private void transmit() {
            for (; !closed && flushedFrames > 0 && peer.receivedBytes < SOCKET_BYTES; flushedFrames--) {
                byte[] frame = queued.remove();
                queuedBytes -= frame.length;
                peer.receivedBytes += frame.length;
                peer.received.add(frame);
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
        public void pauseReading(boolean pause) {
            paused = pause;
        }

        @Override
        public boolean isOpen() {
            return opened && !closed;
        }

        @Override
        public InetSocketAddress remoteAddress() {
            return remoteAddress;
        }

        @Override
        public void close() {
            flush();
            closed = true;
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
}
