package meridian.operator;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import meridian.client.OperatorClient;
import meridian.client.query.ReferenceData;
import meridian.operator.venue.Venue;

/** Three price feeds that repeat whatever marks a test has set, since a perpetual takes no opening order without them. */
final class SteadyFeeds implements AutoCloseable {
    /** Those of the example venue, which are free unless {@code meridian up} has started it. */
    static final List<Integer> OF_THE_EXAMPLE = List.of(2, 4, 5);

    private final Venue venue;
    private final List<Integer> sessions;
    private final List<OperatorClient> feeds;
    private final Map<Integer, Long> marks = new HashMap<>();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

    @SuppressWarnings("FutureReturnValueIgnored") // It repeats until it is shut down.
    SteadyFeeds(Venue venue, List<Integer> sessions) {
        this.venue = venue;
        this.sessions = sessions;
        feeds = sessions.stream().map(id -> venue.as(id).operator()).toList();
        timer.scheduleWithFixedDelay(this::repeat, 1, 1, TimeUnit.SECONDS);
    }

    /** Returns once that is the book's mark. The first call for a book makes these its feeds. */
    synchronized void set(String symbol, String price) {
        ReferenceData.Instrument book =
                venue.query(client -> client.reference()).instrument(symbol).orElseThrow();
        long units = new BigDecimal(price).movePointRight(book.priceDecimals()).longValueExact();
        if (marks.put(book.id(), units) == null) {
            venue.request(operator -> operator.setFeeds(book.id(), sessions, 0));
        }
        send(book.id(), units);
    }

    private synchronized void repeat() {
        marks.forEach(this::send);
    }

    /** The first to report a jump is refused, and the second confirms it. */
    private void send(int book, long price) {
        for (OperatorClient feed : feeds) {
            CompletableFuture<Boolean> answered = feed.indexPrice(book, price).handle((done, refusal) -> true);
            answered.completeOnTimeout(false, 1, TimeUnit.MINUTES).join();
        }
    }

    @Override
    public synchronized void close() {
        marks.clear();
        timer.shutdown();
        feeds.forEach(OperatorClient::close);
    }
}
