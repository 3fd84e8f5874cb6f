package meridian.harness.web;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.HdrHistogram.Recorder;

/** Many WebSockets on one thread. All read all that they are sent, but only some look at it, or the clients would be what is measured. */
final class Audience implements Runnable {
    private static final String UPGRADE = """
            GET %s HTTP/1.1\r
            Host: venue\r
            Upgrade: websocket\r
            Connection: Upgrade\r
            Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r
            Sec-WebSocket-Version: 13\r
            \r
            """;
    private static final String TRADE_TIME = "\"T\":";
    private static final int TIME_DIGITS = 13;
    private static final int FINAL_FRAME = 0x80;
    private static final int LONG_FRAME = 126;

    private static final long PING_NANOS = TimeUnit.SECONDS.toNanos(20);

    private record Ping(SocketChannel socket, long lastNanos) {}

    static final class Listener {
        final AtomicLong trades = new AtomicLong();
        final AtomicLong newOrders = new AtomicLong();
        final AtomicLong successes = new AtomicLong();

        private final ByteBuffer received = ByteBuffer.allocate(1 << 18);
        private final StringBuilder message = new StringBuilder();
    }

    final AtomicLong closed = new AtomicLong();
    final AtomicLong bytes = new AtomicLong();

    private final InetSocketAddress server;
    private final Recorder tradeMillis;
    private final Queue<Ping> pings = new ConcurrentLinkedQueue<>();
    private final Selector selector = Selector.open();
    private final ByteBuffer unseen = ByteBuffer.allocateDirect(1 << 18);

    Audience(InetSocketAddress server, Recorder tradeMillis) throws IOException {
        this.server = server;
        this.tradeMillis = tradeMillis;
    }

    /** @param listener null for one that does not look */
    void join(String path, List<String> requests, Listener listener) throws IOException {
        SocketChannel socket = SocketChannel.open(server);
        socket.write(StandardCharsets.US_ASCII.encode(UPGRADE.formatted(path)));
        ByteBuffer answer = ByteBuffer.allocate(1 << 10);
        socket.read(answer);
        String status = StandardCharsets.US_ASCII.decode(answer.flip()).toString();
        if (!status.startsWith("HTTP/1.1 101")) {
            throw new IOException("a subscriber is refused: " + status);
        }
        for (String request : requests) {
            send(socket, request);
        }
        socket.configureBlocking(false).register(selector, SelectionKey.OP_READ, listener);
        pings.add(new Ping(socket, System.nanoTime()));
    }

    private static void send(SocketChannel socket, String request) throws IOException {
        ByteBuffer frame = ByteBuffer.allocate(request.length() + Long.BYTES).put((byte) (FINAL_FRAME | 1));
        frame.put((byte) (0x80 | Math.min(request.length(), LONG_FRAME)));
        if (request.length() >= LONG_FRAME) {
            frame.putShort((short) request.length());
        }
        socket.write(
                frame.putInt(0).put(request.getBytes(StandardCharsets.US_ASCII)).flip()); // Its mask is 0.
    }

    @Override
    public void run() {
        try {
            while (!Thread.currentThread().isInterrupted()) {
                // A thread that waited in the selector would have to be woken by the server's writes, as no distant
                // client has.
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
                selector.selectNow();
                for (SelectionKey ready : selector.selectedKeys()) {
                    read((SocketChannel) ready.channel(), (Listener) ready.attachment());
                }
                selector.selectedKeys().clear();
                if (!pings.isEmpty() && System.nanoTime() - pings.element().lastNanos() > PING_NANOS) {
                    SocketChannel socket = pings.remove().socket();
                    send(socket, "{\"op\":\"ping\"}");
                    pings.add(new Ping(socket, System.nanoTime()));
                }
            }
        } catch (IOException e) {
            closed.incrementAndGet();
            throw new UncheckedIOException(e);
        }
    }

    private void read(SocketChannel socket, Listener listener) throws IOException {
        int count = socket.read(listener == null ? unseen.clear() : listener.received);
        bytes.addAndGet(Math.max(0, count));
        if (count < 0) {
            closed.incrementAndGet();
            socket.close();
        } else if (listener != null) {
            listener.received.flip();
            while (readFrame(listener)) {
                Thread.onSpinWait();
            }
            listener.received.compact();
        }
    }

    private boolean readFrame(Listener listener) {
        ByteBuffer frames = listener.received;
        int start = frames.position();
        int length = frames.remaining() < 2 ? 0 : frames.get(start + 1);
        int header = length < LONG_FRAME ? 2 : length == LONG_FRAME ? 4 : 10;
        if (frames.remaining() >= header && header > 2) {
            length = header == 4 ? frames.getChar(start + 2) : (int) frames.getLong(start + 2);
        }
        if (frames.remaining() < header + length) {
            return false;
        }
        listener.message.append(
                new String(frames.array(), frames.arrayOffset() + start + header, length, StandardCharsets.ISO_8859_1));
        frames.position(start + header + length);
        if ((frames.get(start) & FINAL_FRAME) != 0) {
            onMessage(listener, listener.message.toString());
            listener.message.setLength(0);
        }
        return true;
    }

    private void onMessage(Listener listener, String message) {
        listener.successes.addAndGet(places(message, "\"success\":true").count());
        listener.newOrders.addAndGet(places(message, "\"orderStatus\":\"New\"").count());
        places(message, TRADE_TIME).map(at -> at + TRADE_TIME.length()).forEach(at -> {
            listener.trades.incrementAndGet();
            tradeMillis.recordValue(
                    Math.max(0, System.currentTimeMillis() - Long.parseLong(message, at, at + TIME_DIGITS, 10)));
        });
    }

    private static IntStream places(String text, String part) {
        return IntStream.iterate(text.indexOf(part), at -> at >= 0, at -> text.indexOf(part, at + 1));
    }
}
