package meridian.harness.load;

import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import meridian.client.OperatorClient;
import meridian.harness.traffic.IndexPrices;
import meridian.harness.traffic.Timeline;
import meridian.harness.workload.Workload;

/** Publishes the {@link IndexPrices} by the clock, on a thread of its own. */
public final class IndexFeed implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofMinutes(5);

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    private final OperatorClient feed;
    private final IndexPrices prices;
    private final Timeline timeline;
    private volatile long startNanos = Long.MAX_VALUE;

    /** Takes over the client, which must be logged in as the price feed. Returns when every book has its first price, and so takes orders. */
    public IndexFeed(Workload workload, OperatorClient feed) {
        this.feed = feed;
        prices = new IndexPrices(workload, feed);
        timeline = new Timeline(workload.phases());
        prices.publishAll(1);
        feed.awaitOutcomes(PATIENCE);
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
        feed.close();
    }
}
