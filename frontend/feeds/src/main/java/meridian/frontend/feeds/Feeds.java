package meridian.frontend.feeds;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import meridian.delivery.DeliveryStatus;
import meridian.frontend.common.ClientConnection;
import meridian.frontend.common.ClientPort;
import meridian.frontend.common.FrontEnd;
import meridian.frontend.common.SoupConnection;
import meridian.frontend.feeds.snapshot.BookCopies;
import meridian.frontend.feeds.snapshot.Snapshots;
import meridian.platform.Miniature;
import meridian.platform.Node;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.net.Link;
import meridian.platform.net.Network;
import meridian.platform.net.Wire;
import org.agrona.DirectBuffer;

/** One thread of the front end for market data: each instrument's feed, in three views. See docs/market-data.md. */
public final class Feeds extends FrontEnd {
    static final int MAX_INSTRUMENT_ID = 1_023;

    private static final int PROCESSORS_PER_THREAD = 16;
    private static final int MOST_THREADS_BY_DEFAULT = 4;
    /** In a crash, one thread is nearly full with 1,700 subscribers (journal/521). */
    private static final int PROCESSORS_FOR_TWO_THREADS = 4;

    /** For snapshots that slow readers hold, and as much again for the feeds of readers that are behind. */
    private static final long THREADS_SHARE_BYTES = Runtime.getRuntime().maxMemory() / (4 * MOST_THREADS_BY_DEFAULT);

    private static final long RESERVE_BYTES = Miniature.ON ? 2 << 10 : THREADS_SHARE_BYTES;

    /**
     * A write to a socket costs about 8 µs however little it carries. So the more subscribers had news, the longer the next is
     * gathered, and writes take about a fifth of the thread.
     */
    private static final long GATHER_NANOS_PER_WRITE = MICROSECONDS.toNanos(40);

    private static final long LONGEST_GATHER_NANOS = MILLISECONDS.toNanos(20);

    private final List<Book> withNews = new ArrayList<>();
    private final BookCopies copies;
    private final Snapshots snapshots;
    private final Conflation conflation;
    private Books books;
    private long publishAtNanos;

    public Feeds(ClientPort port, Network network) {
        this(port, network, THREADS_SHARE_BYTES);
    }

    /** @param snapshotBudgetBytes how much slow readers may hold of snapshots that are no longer the newest */
    public Feeds(ClientPort port, Network network, long snapshotBudgetBytes) {
        super(port, network, SoupConnection.CLIENT_HEARTBEAT);
        books = new Books(RESERVE_BYTES, clock().nanoTime());
        copies = new BookCopies(replicas());
        snapshots = new Snapshots(copies, clock(), snapshotBudgetBytes);
        conflation = new Conflation(copies);
        publishAtNanos = clock().nanoTime();
    }

    /** Each thread has its own links to the replicas, and the kernel deals subscribers among them. */
    public static void start(Node node, DeliveryStatus delivery) {
        ClientPort port = port(node, delivery);
        long threads = node.cluster().get(Setting.FEEDS_THREADS);
        if (threads == 0) {
            int processors = Runtime.getRuntime().availableProcessors();
            int least = processors >= PROCESSORS_FOR_TWO_THREADS && hasItsOwnMachine(node) ? 2 : 1;
            threads = Math.max(least, Math.min(processors / PROCESSORS_PER_THREAD, MOST_THREADS_BY_DEFAULT));
        }
        for (int thread = 1; thread <= threads; thread++) {
            Network network = node.newNetwork();
            node.run("feeds-" + thread, network, new Feeds(port, network));
        }
    }

    private static boolean hasItsOwnMachine(Node node) {
        return node.cluster().nodes().stream()
                        .filter(other -> other.host().equals(node.config().host()))
                        .count()
                == 1;
    }

    public static ClientPort port(Node node, DeliveryStatus delivery) {
        int maxClients = (int) node.cluster().get(Setting.FEEDS_CONNECTIONS);
        int maxPerAccount = (int) node.cluster().get(Setting.FEEDS_CONNECTIONS_PER_ACCOUNT);
        return new ClientPort(node, NodeRole.FEEDS, Wire.SOUP, delivery, maxClients, maxPerAccount);
    }

    @Override
    protected ClientConnection accept(Link link) {
        return new Subscriber(this, link);
    }

    @Override
    protected void onOutput(int instrumentId, long number, DirectBuffer message, int offset, int length) {
        copies.onFeed(instrumentId, message, offset, length);
        conflation.onFeed(instrumentId, message, offset);
        Book book = book(instrumentId);
        if (book.onFeed(number, message, offset, length)) {
            withNews.add(book);
        }
    }

    @Override
    protected void onSkip() {
        books.onSkip();
        copies.onSkip();
        conflation.onSkip();
    }

    @Override
    protected void onGap() {
        books = new Books(RESERVE_BYTES, clock().nanoTime());
        copies.clear();
        snapshots.clear();
        conflation.clear();
    }

    @Override
    protected int poll(long nowNanos) {
        books.review(nowNanos, replicas().venueNanos());
        books.poll(replicas());
        snapshots.poll(nowNanos);
        return publish(nowNanos) + conflation.poll(nowNanos, replicas().venueNanos(), turns());
    }

    @Override
    protected boolean hasWorkLeft() {
        return !withNews.isEmpty();
    }

    Book book(int instrumentId) {
        return books.get(instrumentId);
    }

    Snapshots snapshots() {
        return snapshots;
    }

    Conflation conflation() {
        return conflation;
    }

    private int publish(long nowNanos) {
        if (withNews.isEmpty() || nowNanos - publishAtNanos < 0) {
            return 0;
        }
        int writes = 0;
        for (int index = 0; index < withNews.size(); index++) {
            writes += withNews.get(index).publish();
        }
        withNews.clear();
        publishAtNanos = nowNanos + Math.min(writes * GATHER_NANOS_PER_WRITE, LONGEST_GATHER_NANOS);
        return writes;
    }
}
