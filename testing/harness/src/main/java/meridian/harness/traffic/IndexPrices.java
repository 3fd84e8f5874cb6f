package meridian.harness.traffic;

import java.util.List;
import meridian.client.OperatorRequests;
import meridian.harness.workload.Workload;

/** Every instrument's mid as its index price, twice a second, a few instruments at each beat. */
public final class IndexPrices {
    public static final long BEAT_MILLIS = 20;
    private static final int BEATS_PER_ROUND = 25;

    private final Market market;
    private final int instruments;
    private final List<? extends OperatorRequests> feeds;
    private int beat;

    public IndexPrices(Workload workload, List<? extends OperatorRequests> feeds) {
        this.feeds = feeds;
        market = new Market(workload);
        instruments = workload.instruments();
    }

    public void publishAll(double priceFactor) {
        for (int each = 0; each < BEATS_PER_ROUND; each++) {
            publishNext(priceFactor);
        }
    }

    public void publishNext(double priceFactor) {
        for (int instrumentId = beat + 1; instrumentId <= instruments; instrumentId += BEATS_PER_ROUND) {
            for (OperatorRequests feed : feeds) {
                feed.indexPrice(instrumentId, market.mid(instrumentId, priceFactor));
            }
        }
        beat = (beat + 1) % BEATS_PER_ROUND;
    }
}
