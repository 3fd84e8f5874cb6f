package meridian.harness.web;

import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import meridian.client.Decimals;
import org.HdrHistogram.Histogram;

/**
 * Sends signed orders at random moments, whether or not the earlier ones have been answered, and times each from when it was due. Of a hundred,
 * 5 trade, 25 rest and are cancelled by requests of their own, and 70 find nothing at their price. The first keys send far more than the last.
 */
final class SignedOrders {
    private static final int CONNECTIONS = 1_000;
    private static final int MOST_RESTING = 400;
    private static final long NAP_NANOS = 20_000;
    private static final long LAST_ANSWERS_NANOS = TimeUnit.SECONDS.toNanos(10);

    record Book(String category, String symbol, int midCents, String quantity) {}

    private record Request(int key, String path, String body, String cancel, long dueNanos) {}

    private static final class Connection {
        final SocketChannel socket;
        final ByteBuffer received = ByteBuffer.allocate(1 << 10);
        Request request;

        Connection(SocketChannel socket) {
            this.socket = socket;
        }
    }

    /** By key, since the start. */
    final long[] accepted;

    /** Of the last run. */
    final Histogram nanos = new Histogram(3);

    /** Likewise, by what the server said. */
    final Map<String, Long> failures = new TreeMap<>();

    private final List<Signer> keys;
    private final List<Book> books;
    private final Selector selector = Selector.open();
    private final Queue<Connection> free = new ArrayDeque<>();
    private final Queue<Request> due = new ArrayDeque<>();
    private final Queue<Request> resting = new ArrayDeque<>();
    private final SplittableRandom random = new SplittableRandom();
    private long orders;

    SignedOrders(InetSocketAddress server, List<Signer> keys, List<Book> books) throws IOException {
        this.keys = keys;
        this.books = books;
        accepted = new long[keys.size()];
        while (free.size() < CONNECTIONS) {
            Connection connection =
                    new Connection(SocketChannel.open(server).setOption(StandardSocketOptions.TCP_NODELAY, true));
            connection.socket.configureBlocking(false).register(selector, SelectionKey.OP_READ, connection);
            free.add(connection);
        }
    }

    void run(int perSecond, int seconds) throws IOException {
        nanos.reset();
        failures.clear();
        long nextNanos = System.nanoTime();
        long endNanos = nextNanos + TimeUnit.SECONDS.toNanos(seconds);
        while (nextNanos - endNanos < 0 || free.size() < CONNECTIONS || !due.isEmpty()) {
            for (;
                    System.nanoTime() - nextNanos >= 0 && nextNanos - endNanos < 0;
                    nextNanos += (long) (random.nextExponential() * 1e9 / perSecond)) {
                due.add(order(nextNanos));
            }
            while (!due.isEmpty() && !free.isEmpty()) {
                Connection connection = free.remove();
                connection.request = due.remove();
                connection.socket.write(
                        keys.get(connection.request.key()).post(connection.request.path(), connection.request.body()));
            }
            if (selector.selectNow() == 0) {
                LockSupport.parkNanos(NAP_NANOS);
            }
            for (SelectionKey ready : selector.selectedKeys()) {
                read((Connection) ready.attachment());
            }
            selector.selectedKeys().clear();
            if (System.nanoTime() - endNanos > LAST_ANSWERS_NANOS) {
                throw new IOException("the server has fallen " + due.size() + " requests behind");
            }
        }
    }

    private Request order(long dueNanos) {
        int key = (int) Math.pow(keys.size() + 1.0, random.nextDouble()) - 1;
        Book book = books.get(random.nextInt(books.size()));
        boolean buys = random.nextBoolean();
        int draw = random.nextInt(100);
        boolean rests = draw >= 75;
        int behindCents = draw < 5 ? -50 : rests ? 1 + random.nextInt(50) : 0;
        String names = "{\"category\":\"" + book.category() + "\",\"symbol\":\"" + book.symbol()
                + "\",\"orderLinkId\":\"order-" + ++orders + "\"";
        String body = names + ",\"side\":\"" + (buys ? "Buy" : "Sell") + "\",\"orderType\":\"Limit\",\"timeInForce\":\""
                + (rests ? "GTC" : "IOC") + "\",\"qty\":\"" + book.quantity() + "\",\"price\":\""
                + Decimals.format(book.midCents() + (buys ? -behindCents : behindCents), 2) + "\"}";
        return new Request(key, "/v5/order/create", body, rests ? names + "}" : null, dueNanos);
    }

    private void read(Connection connection) throws IOException {
        if (connection.socket.read(connection.received) < 0) {
            throw new EOFException("the server has closed a connection, after " + failures);
        }
        String answer =
                new String(connection.received.array(), 0, connection.received.position(), StandardCharsets.US_ASCII);
        String body = answer.substring(Math.min(answer.length(), answer.indexOf("\r\n\r\n") + 4));
        if (answer.contains("content-length: " + body.length() + "\r\n")) {
            onAnswer(connection.request, body);
            connection.received.clear();
            free.add(connection);
        }
    }

    private void onAnswer(Request request, String body) {
        boolean isOrder = request.path().endsWith("create");
        nanos.recordValue(System.nanoTime() - request.dueNanos());
        if (body.startsWith("{\"retCode\":0,")) {
            accepted[request.key()] += isOrder ? 1 : 0;
        } else if (isOrder || !body.startsWith("{\"retCode\":110001,")) { // A cancel may find its order filled.
            failures.merge(body.replaceAll(",\"time\":\\d+", ""), 1L, Long::sum);
        }
        if (request.cancel() != null && resting.add(request) && resting.size() > MOST_RESTING) {
            Request oldest = resting.remove();
            due.add(new Request(oldest.key(), "/v5/order/cancel", oldest.cancel(), null, System.nanoTime()));
        }
    }
}
