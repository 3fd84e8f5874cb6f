package meridian.frontend.web;

import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import meridian.client.marketdata.FeedRecord;
import meridian.client.marketdata.MarketDataClient;
import meridian.client.marketdata.MarketDataListener;
import meridian.client.query.AccountStatement;
import meridian.platform.Clock;
import meridian.platform.net.ClientNetwork;
import meridian.protocol.sbe.BookView;
import meridian.protocol.sbe.RefusalReason;
import org.agrona.DirectBuffer;

/** Follows every book's market data, on a thread of its own. A quiet book looks like a dead or a slow link, so none is served without proof of its age. */
final class LiveBooks implements Runnable, MarketDataListener {
    /** A move to another front end loses nothing, and takes less than this. */
    private static final long OUTAGE_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long REVIEW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final WebSettings.Login login;
    private final Markets markets;
    private final Map<Integer, LiveBook> books = new ConcurrentHashMap<>();

    /** A front end says so once it has had nothing new for 1.5 s. */
    private volatile boolean isUnavailable;

    private volatile long servedNanos = System.nanoTime() - OUTAGE_NANOS;
    private volatile long timeline;

    private String failure;
    private long nextReviewNanos = System.nanoTime();

    LiveBooks(WebSettings.Login login, Markets markets) {
        this.login = login;
        this.markets = markets;
    }

    @Override
    public void run() {
        try (ClientNetwork network = login.networks().get();
                MarketDataClient feed = new MarketDataClient(
                                network, Clock.SYSTEM, login.feeds(), login.sessionId(), login.password(), this)
                        .byRecord()) {
            while (failure == null && !Thread.currentThread().isInterrupted()) {
                timeline = feed.connectedTimeline();
                review(feed);
                feed.doWork(System.nanoTime());
                servedNanos = feed.upToDateAsOfNanos();
                network.poll(feed.idleNanos());
            }
        }
        if (failure != null) {
            throw new IllegalArgumentException(login + " is refused: " + failure);
        }
    }

    /** Null unless it is whole and up to date. */
    LiveBook find(int instrumentId) {
        return isUnavailable ? null : followed(instrumentId);
    }

    /** The one at which the statement has valued the book, if it says so. Otherwise it is the newest that is known. */
    long markOf(Market market, AccountStatement account) {
        LiveBook book = find(market.id());
        return account.marks()
                .getOrDefault(
                        market.id(),
                        book == null
                                ? market.listing().markPrice()
                                : book.view(1).markPrice());
    }

    Markets markets() {
        return markets;
    }

    LiveBook of(Market market) {
        return Optional.ofNullable(find(market.id())).orElseThrow(LiveBooks::interrupted);
    }

    /** A stream's messages bear their own times, so it may wait a little for a front end that is in trouble. */
    LiveBook forStream(Market market) {
        return Optional.ofNullable(followed(market.id())).orElseThrow(LiveBooks::interrupted);
    }

    private LiveBook followed(int instrumentId) {
        LiveBook book = books.get(instrumentId);
        boolean isRecent = System.nanoTime() - servedNanos < OUTAGE_NANOS;
        return book != null && book.isComplete() && markets.areOf(timeline) && isRecent ? book : null;
    }

    private static Refusal interrupted() {
        return Refusal.unavailable("market data is interrupted just now");
    }

    Collection<LiveBook> all() {
        return books.values();
    }

    @Override
    public void onMessage(int instrumentId, DirectBuffer message, int offset, int length) {
        books.get(instrumentId).apply(message, offset, length);
    }

    @Override
    public void onRecord(int instrumentId, FeedRecord record) {
        books.get(instrumentId).apply(record);
    }

    @Override
    public void onRefused(int instrumentId, RefusalReason reason, long oldestNumber) {
        books.remove(instrumentId);
    }

    @Override
    public void onConnected(InetSocketAddress frontEnd) {

        isUnavailable = false;
    }

    @Override
    public void onAvailable(InetSocketAddress frontEnd) {
        isUnavailable = false;
    }

    @Override
    public void onUnavailable(InetSocketAddress frontEnd, String reason) {
        isUnavailable = true;
    }

    @Override
    public void onFailed(String reason) {
        failure = reason;
    }

    private void review(MarketDataClient feed) {
        if (System.nanoTime() - nextReviewNanos < 0) {
            return;
        }
        nextReviewNanos = System.nanoTime() + REVIEW_NANOS;
        for (Market market : markets.lastKnown()) {
            if (!books.containsKey(market.id())) {
                books.put(market.id(), new LiveBook());
                feed.subscribe(market.id(), BookView.Orders, MarketDataClient.FROM_SNAPSHOT);
            }
        }
    }
}
