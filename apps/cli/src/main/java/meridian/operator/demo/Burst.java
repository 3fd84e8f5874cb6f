package meridian.operator.demo;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import meridian.client.Order;
import meridian.client.RejectedException;
import meridian.client.TraderClient;
import meridian.operator.cluster.Await;
import meridian.operator.venue.ExampleVenue;
import meridian.operator.venue.Venue;
import meridian.protocol.sbe.Side;

/** Alice sells and Bob buys the same small amount at one price, over and over, and wait for outcomes only when those are far behind. */
final class Burst {
    static final int ORDERS_EACH = 5_000;

    private static final int ORDERS_PER_STEP = 10;
    /** A stall can have all of these rejected, so it must not take the whole burst. */
    private static final int MOST_UNANSWERED = 500;

    private static final Duration STEP = Duration.ofMillis(10);
    private static final Duration OUTCOME_TIMEOUT = Duration.ofSeconds(60);

    final Tally seller = new Tally();
    final Tally buyer = new Tally();
    private final Semaphore room = new Semaphore(MOST_UNANSWERED);
    private final AtomicBoolean sawRefusal = new AtomicBoolean();
    private final AtomicLong worstWaitNanos = new AtomicLong();

    /** Returns the sequence number by which all is over: every order answered, and any left over cancelled. */
    long run(Venue venue, int instrumentId, long price, long quantity, Runnable halfway) {
        try (TraderClient alice = venue.as(ExampleVenue.ALICE).trader(seller);
                TraderClient bob = venue.as(ExampleVenue.BOB).trader(buyer)) {
            for (int sent = 1; sent <= ORDERS_EACH; sent++) {
                place(alice, seller, Order.limit(instrumentId, Side.Sell, price, quantity));
                place(bob, buyer, Order.limit(instrumentId, Side.Buy, price, quantity));
                if (sawRefusal.getAndSet(false)) {
                    alice.awaitOutcomes(OUTCOME_TIMEOUT);
                    bob.awaitOutcomes(OUTCOME_TIMEOUT);
                }
                if (sent == ORDERS_EACH / 2) {
                    halfway.run();
                } else if (sent % ORDERS_PER_STEP == 0) {
                    Await.pause(STEP);
                }
            }
            alice.awaitOutcomes(OUTCOME_TIMEOUT);
            bob.awaitOutcomes(OUTCOME_TIMEOUT);
            Venue.outcome(alice.massCancel(instrumentId));
            return Venue.outcome(bob.massCancel(instrumentId)).sequence();
        }
    }

    Duration worstWait() {
        return Duration.ofNanos(worstWaitNanos.get());
    }

    private void place(TraderClient trader, Tally tally, Order order) {
        Await.until("an outcome", OUTCOME_TIMEOUT, () -> Await.unless(room.tryAcquire(), "none has come"));
        long sentNanos = System.nanoTime();
        trader.place(order).whenComplete((accepted, rejected) -> {
            worstWaitNanos.accumulateAndGet(System.nanoTime() - sentNanos, Math::max);
            if (RejectedException.isRefusal(rejected)) {
                tally.countRefusal();
                sawRefusal.set(true);
            }
            room.release();
        });
    }
}
