package meridian.harness.load;

import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import meridian.client.OperatorClient;
import meridian.harness.traffic.Market;
import meridian.harness.traffic.Timeline;
import meridian.harness.workload.Workload;

/** Publishes every instrument's mid as its index price, twice a second, a few instruments at a time. */
public final class IndexFeed implements AutoCloseable {
    private static final long BEAT_MILLIS = 20;
    private static final int BEATS_PER_ROUND = 25;

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    private final OperatorClient feed;
    private final Market market;
    private final Timeline timeline;
    private final int instruments;
    private volatile long startNanos = Long.MAX_VALUE;
    private int beat;

    /** Takes over the client, which must be logged in as the price feed. */
    public IndexFeed(Workload workload, OperatorClient feed) {
        this.feed = feed;
        market = new Market(workload);
        timeline = new Timeline(workload.phases());
        instruments = workload.instruments();
        timer.scheduleWithFixedDelay(this::publish, 0, BEAT_MILLIS, TimeUnit.MILLISECONDS);
    }

    public void startTimeline(long nanos) {
        startNanos = nanos;
    }

    private void publish() {
        double priceFactor = timeline.priceFactor(RunClock.now() - startNanos);
        for (int instrumentId = beat + 1; instrumentId <= instruments; instrumentId += BEATS_PER_ROUND) {
            feed.indexPrice(instrumentId, market.mid(instrumentId, priceFactor));
        }
        beat = (beat + 1) % BEATS_PER_ROUND;
    }

    @Override
    public void close() {
        timer.shutdownNow();
        feed.close();
    }
}
