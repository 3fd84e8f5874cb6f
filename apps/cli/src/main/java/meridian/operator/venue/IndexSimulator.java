package meridian.operator.venue;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import meridian.client.OperatorClient;
import meridian.client.SessionException;
import meridian.client.query.QueryException;
import meridian.client.query.ReferenceData.Instrument;
import meridian.operator.cluster.Await;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.InstrumentStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stands in for a real price feed: the price of each perpetual that has declared it wanders about the mark. */
public final class IndexSimulator {
    private static final Logger LOG = LoggerFactory.getLogger(IndexSimulator.class);
    private static final Duration INTERVAL = Duration.ofSeconds(1);
    private static final Duration OUTCOME_TIMEOUT = Duration.ofSeconds(10);
    private static final double STEP_DEVIATION = 0.0001;
    private static final double PULL_TO_REFERENCE = 0.1;

    private final Venue venue;
    private final Random random = new Random();
    private final Map<Integer, Double> deviations = new HashMap<>();

    public IndexSimulator(Venue venue) {
        this.venue = venue;
    }

    /** Runs until interrupted, and outlasts any trouble in the cluster. */
    public void run() {
        while (true) {
            try (OperatorClient feed = venue.operator()) {
                while (true) {
                    perpetuals().forEach(perpetual -> feed.indexPrice(perpetual.id(), nextPrice(perpetual)));
                    feed.awaitOutcomes(OUTCOME_TIMEOUT);
                    Await.pause(INTERVAL);
                }
            } catch (SessionException | QueryException e) {
                LOG.warn("no index prices for now: {}", e.getMessage());
                Await.pause(INTERVAL);
            }
        }
    }

    private List<Instrument> perpetuals() {
        return Catalogue.of(venue).reference().instruments().stream()
                .filter(listed ->
                        listed.kind() == InstrumentKind.Perpetual && listed.status() != InstrumentStatus.Delisted)
                .filter(listed -> listed.feeds().stream().anyMatch(feed -> feed.sessionId() == venue.sessionId()))
                .toList();
    }

    private long nextPrice(Instrument perpetual) {
        double deviation = deviations.getOrDefault(perpetual.id(), 0.0) * (1 - PULL_TO_REFERENCE)
                + random.nextGaussian() * STEP_DEVIATION;
        deviations.put(perpetual.id(), deviation);
        long price = Math.round(perpetual.referencePrice() * (1 + deviation));
        return Math.max(perpetual.tickSize(), Math.min(perpetual.maxPrice(), price));
    }
}
