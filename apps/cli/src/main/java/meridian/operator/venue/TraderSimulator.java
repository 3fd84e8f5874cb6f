package meridian.operator.venue;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import meridian.client.Order;
import meridian.client.Response.OrderAccepted;
import meridian.client.SessionException;
import meridian.client.TraderClient;
import meridian.client.query.QueryException;
import meridian.client.query.ReferenceData;
import meridian.client.query.ReferenceData.Instrument;
import meridian.operator.cluster.Await;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the example venue something to show: one trader quotes about a wandering price, and another takes. They keep close
 * to where they started, so the market maker's orders are still there for a person. For load, there is the harness.
 */
public final class TraderSimulator {
    private static final Logger LOG = LoggerFactory.getLogger(TraderSimulator.class);
    private static final Duration PAUSE = Duration.ofMillis(10);
    private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);
    private static final Duration OUTCOME_TIMEOUT = Duration.ofSeconds(10);
    /** A step is about this fraction of the price. */
    private static final int STEPS_IN_PRICE = 120_000;

    private static final int MAX_WANDER_STEPS = 20;
    private static final int QUOTED_STEPS = 14;
    private static final int QUOTES_KEPT = 60;
    private static final int ROUNDS_PER_LOOK = 200;
    /** Orders are worth between these amounts of the quote asset. */
    private static final int SMALLEST_ORDER = 50;

    private static final int LARGEST_ORDER = 10_000;

    private final Venue venue;
    private final Random random = new Random();

    public TraderSimulator(Venue venue) {
        this.venue = venue;
    }

    /** Runs until interrupted, and outlasts any trouble in the cluster. */
    public void run() {
        while (true) {
            try (TraderClient maker = connect(0);
                    TraderClient taker = connect(1)) {
                maker.massCancel(0);
                List<Market> markets = Catalogue.of(venue).reference().instruments().stream()
                        .map(Market::new)
                        .toList();
                for (int round = 1; ; round++) {
                    if (round % ROUNDS_PER_LOOK == 0) {
                        ReferenceData reference = Catalogue.of(venue).reference();
                        markets.forEach(market -> market.follow(reference));
                    }
                    markets.forEach(market -> market.step(maker, taker));
                    maker.awaitOutcomes(OUTCOME_TIMEOUT);
                    taker.awaitOutcomes(OUTCOME_TIMEOUT);
                    Await.pause(PAUSE);
                }
            } catch (SessionException | QueryException e) {
                LOG.warn("no simulated trading for now: {}", e.getMessage());
                Await.pause(RETRY_PAUSE);
            }
        }
    }

    private TraderClient connect(int trader) {
        return venue.as(ExampleVenue.SIMULATED_TRADERS.get(trader)).trader(response -> {});
    }

    private final class Market {
        private final Instrument instrument;
        private final Queue<CompletableFuture<OrderAccepted>> quotes = new ArrayDeque<>();
        private double midSteps;
        private Instrument amended;

        Market(Instrument instrument) {
            this.instrument = instrument;
            this.amended = instrument;
        }

        void follow(ReferenceData reference) {
            amended = reference.instrument(instrument.id()).orElseThrow();
        }

        void step(TraderClient maker, TraderClient taker) {
            midSteps = Math.max(-MAX_WANDER_STEPS, Math.min(MAX_WANDER_STEPS, midSteps + random.nextGaussian() / 5));
            if (random.nextInt(8) == 0) {
                taker.place(order(-QUOTED_STEPS).timeInForce(TimeInForce.ImmediateOrCancel));
            } else if (quotes.size() < QUOTES_KEPT) {
                quotes.add(maker.place(order(1 + random.nextInt(QUOTED_STEPS))));
            } else {
                // If it has been filled meanwhile, the cancel is rejected, as a real trader's often is.
                quotes.remove().thenAccept(quote -> maker.cancel(quote.orderRef()));
            }
        }

        /** On either side, this far from the middle: negative to cross it. */
        private Order order(int distanceSteps) {
            Side side = random.nextBoolean() ? Side.Buy : Side.Sell;
            long steps = Math.round(midSteps) + (side == Side.Buy ? -distanceSteps : distanceSteps);
            long referenceTicks = instrument.referencePrice() / amended.tickSize();
            long ticks = referenceTicks + steps * Math.max(1, referenceTicks / STEPS_IN_PRICE);
            double lotValue = (double) instrument.referencePrice()
                    * amended.lotSize()
                    / Math.pow(10, instrument.priceDecimals() + instrument.quantityDecimals());
            long lots = (long) Math.ceil(random.nextInt(SMALLEST_ORDER, LARGEST_ORDER) / lotValue);
            return Order.limit(instrument.id(), side, ticks * amended.tickSize(), lots * amended.lotSize());
        }
    }
}
