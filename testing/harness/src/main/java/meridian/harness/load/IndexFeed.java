package meridian.harness.load;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import meridian.client.OperatorClient;
import meridian.harness.traffic.IndexPrices;
import meridian.harness.traffic.Market;
import meridian.harness.traffic.Timeline;
import meridian.harness.workload.Workload;

/** Publishes the {@link IndexPrices} by the clock, on a thread of its own. */
public final class IndexFeed implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofMinutes(5);

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    private final List<OperatorClient> feeds;
    private final IndexPrices prices;
    private final Timeline timeline;
    private volatile long startNanos = Long.MAX_VALUE;

    /** Returns when every book has its first price, and so takes orders. */
    public IndexFeed(Workload workload, IntFunction<OperatorClient> logIn) {
        feeds = Market.priceFeeds(workload).stream().map(logIn::apply).toList();
        prices = new IndexPrices(workload, feeds);
        timeline = new Timeline(workload.phases());
        prices.publishAll(1);
        feeds.forEach(feed -> feed.awaitOutcomes(PATIENCE));
        timer.scheduleWithFixedDelay(this::publish, 0, IndexPrices.BEAT_MILLIS, TimeUnit.MILLISECONDS);
    }

    public void startTimeline(long nanos) {
        startNanos = nanos;
    }

    private void publish() {
        prices.publishNext(timeline.priceFactor(RunClock.now() - startNanos));
    }

    @Override
    public void close() {
        timer.shutdownNow();
        feeds.forEach(OperatorClient::close);
    }
}
