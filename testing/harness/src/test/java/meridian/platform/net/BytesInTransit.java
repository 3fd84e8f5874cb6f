package meridian.platform.net;

import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Lets a simulated clock stand still while TCP holds bytes back from a reader that has nothing else to read. TCP's timers are real, so
 * a wait of 200 ms for a window would pass for many seconds of silence. It sees the connections that have both ends in one network, on Linux.
 */
public final class BytesInTransit {
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(60);
    private static final long LOOK_NANOS = 200_000;

    private final Set<?> links;
    private final Set<SocketLink> known = new HashSet<>();
    private final Map<List<InetSocketAddress>, End> unpaired = new HashMap<>();
    private final List<Connection> connections = new ArrayList<>();

    public BytesInTransit(NettyNetwork network) {
        links = (Set<?>) field(NettyClientNetwork.class, "links", network);
    }

    /** Returns once every reader that has been sent something has something to read. */
    public void awaitArrival() {
        pairNewLinks();
        connections.removeIf(connection -> !connection.one.socket.isOpen() || !connection.other.socket.isOpen());
        for (Connection connection : connections) {
            for (long startNanos = System.nanoTime(); connection.isHeldUp(); LockSupport.parkNanos(LOOK_NANOS)) {
                if (System.nanoTime() - startNanos > PATIENCE_NANOS) {
                    throw new AssertionError("TCP delivers nothing to or from " + connection.one.socket.localAddress());
                }
            }
        }
    }

    private void pairNewLinks() {
        for (Object each : links) {
            if (each instanceof SocketLink link && link.isOpen() && known.add(link)) {
                Socket socket = (Socket) field(SocketLink.class, "socket", link);
                InetSocketAddress local = socket.localAddress();
                InetSocketAddress remote = socket.remoteAddress();
                if (local != null && remote != null) {
                    pair(new End(socket), local, remote);
                }
            }
        }
    }

    private void pair(End end, InetSocketAddress local, InetSocketAddress remote) {
        End other = unpaired.remove(List.of(remote, local));
        if (other == null) {
            unpaired.put(List.of(local, remote), end);
        } else {
            connections.add(new Connection(end, other));
        }
    }

    private static Object field(Class<?> type, String name, Object owner) {
        try {
            Field field = type.getDeclaredField(name);
            field.setAccessible(true);
            return field.get(owner);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(e.getMessage(), e);
        }
    }

    private record Connection(End one, End other) {
        boolean isHeldUp() {
            return one.isEstablished() && other.isEstablished() && (one.starves(other) || other.starves(one));
        }
    }

    /** The offsets are those of Linux's {@code struct tcp_info}. */
    private static final class End {
        private static final int IPPROTO_TCP = 6;
        private static final int TCP_INFO = 11;
        private static final int ESTABLISHED = 1;
        private static final int BYTES_RECEIVED = 128;
        private static final int BYTES_NOT_SENT = 144;
        private static final int BYTES_SENT = 200;
        private static final int BYTES_SENT_AGAIN = 208;

        private final Socket socket;
        private final ByteBuffer info =
                ByteBuffer.allocateDirect(BYTES_SENT_AGAIN + Long.BYTES).order(ByteOrder.nativeOrder());

        End(Socket socket) {
            this.socket = socket;
        }

        /** It also renews the counts. */
        boolean isEstablished() {
            try {
                socket.getRawOpt(IPPROTO_TCP, TCP_INFO, info.clear());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return info.get(0) == ESTABLISHED;
        }

        boolean starves(End reader) {
            long written = info.getLong(BYTES_SENT) - info.getLong(BYTES_SENT_AGAIN) + info.getInt(BYTES_NOT_SENT);
            return written > reader.info.getLong(BYTES_RECEIVED) && ReceiveQueue.bytes(reader.socket) == 0;
        }
    }
}
