package meridian.frontend.web;

import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import meridian.client.marketdata.MarketDataClient;
import meridian.client.marketdata.MarketDataListener;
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

    /** No book has this ID, so a front end refuses a subscription to it at once, behind the data. Release 0.4.0 gives no other proof. */
    private static final int PROBE = 0;

    private final WebSettings.Login login;
    private final Markets markets;
    private final Map<Integer, LiveBook> books = new ConcurrentHashMap<>();

    /** A front end says so once it has had nothing new for 1.5 s. */
    private volatile boolean isUnavailable;

    private volatile long servedNanos = System.nanoTime() - OUTAGE_NANOS;
    private volatile long timeline;
    private boolean isProbing;
    private long probeNanos;
    private long probedNanos = servedNanos;
    private long connectedNanos;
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
                        network, Clock.SYSTEM, login.feeds(), login.sessionId(), login.password(), this)) {
            while (failure == null && !Thread.currentThread().isInterrupted()) {
                timeline = feed.connectedTimeline();
                review(feed);
                feed.doWork(System.nanoTime());
                long provenNanos = feed.upToDateAsOfNanos();
                servedNanos = feed.isToldItsLag() || provenNanos - probedNanos > 0 ? provenNanos : probedNanos;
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
    public void onRefused(int instrumentId, RefusalReason reason, long oldestNumber) {
        if (instrumentId != PROBE) {
            books.remove(instrumentId);
            return;
        }
        isProbing = false;
        if (!isUnavailable && probeNanos - connectedNanos > 0) {
            probedNanos = probeNanos;
        }
    }

    @Override
    public void onConnected(InetSocketAddress frontEnd) {
        connectedNanos = System.nanoTime();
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
        if (!isProbing
                && feed.connected()
                && !feed.isToldItsLag()
                && System.nanoTime() - connectedNanos > REVIEW_NANOS) {
            isProbing = true;
            probeNanos = System.nanoTime();
            feed.subscribe(PROBE, BookView.Orders, MarketDataClient.FROM_SNAPSHOT);
        }
    }
}
