package meridian.operator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import meridian.client.Order;
import meridian.client.Response;
import meridian.client.TraderClient;
import meridian.operator.cluster.Await;
import meridian.operator.local.LocalCluster;
import meridian.operator.venue.Venue;
import meridian.platform.Daemons;
import meridian.protocol.sbe.Side;

/** Traders of the example venue who trade with each other at a steady rate, and keep every response. The last of them sends nothing. */
final class RecordedTraders implements AutoCloseable {
    static final Order BUY = Order.limit(1, Side.Buy, 6_000_000, 100_000);
    private static final Order SELL = Order.limit(1, Side.Sell, 6_000_000, 100_000);
    private static final int FIRST_ID = 100;

    final List<Trader> all = new ArrayList<>();
    final Queue<Long> waitsNanos = new ConcurrentLinkedQueue<>();
    private final AtomicLong longestWaitNanos = new AtomicLong();
    private final ScheduledExecutorService pace = Executors.newSingleThreadScheduledExecutor(new Daemons("traders"));

    static final class Trader {
        final int id;
        final Queue<Response> responses = new ConcurrentLinkedQueue<>();
        final AtomicLong outcomes = new AtomicLong();
        final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
        final TraderClient client;

        private Trader(Venue venue, int id) {
            this.id = id;
            client = venue.as(id).trader(responses::add);
        }
    }

    RecordedTraders(LocalCluster cluster, int pairs) {
        for (int id = FIRST_ID; id <= FIRST_ID + 2 * pairs; id++) {
            for (String command : List.of(
                    "open-account %d --max-open-orders 100000",
                    "open-session %d --account %<d --orders-per-second 100000 --burst 100000",
                    "deposit %d 1000000000 USD --reference usd-%<d",
                    "deposit %d 10000 BTC --reference btc-%<d")) {
                Shell.succeed(cluster.directory(), command.formatted(id));
            }
            all.add(new Trader(cluster.venue(), id));
        }
    }

    ScheduledFuture<?> trade(int ordersPerSecond) {
        List<Trader> busy = all.subList(0, all.size() - 1);
        return pace.scheduleAtFixedRate(
                () -> busy.forEach(this::send),
                0,
                TimeUnit.SECONDS.toNanos(busy.size()) / ordersPerSecond,
                TimeUnit.NANOSECONDS);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The trader keeps the result.
    private void send(Trader trader) {
        long sentNanos = System.nanoTime();
        trader.client.place(trader.id % 2 == 0 ? BUY : SELL).whenComplete((accepted, failure) -> {
            long waitNanos = System.nanoTime() - sentNanos;
            waitsNanos.add(waitNanos);
            longestWaitNanos.accumulateAndGet(waitNanos, Math::max);
            trader.outcomes.incrementAndGet();
            if (failure != null) {
                trader.failures.add(failure instanceof CompletionException ? failure.getCause() : failure);
            }
        });
    }

    /** Returns when the first trader has had so many more outcomes. */
    void awaitOutcomes(long count) {
        AtomicLong outcomes = all.get(0).outcomes;
        long wanted = outcomes.get() + count;
        Await.until("trading", TwoSites.PATIENCE, () -> Await.unless(outcomes.get() >= wanted, "it has stopped"));
    }

    /** Since the last call. */
    Duration longestWait() {
        return Duration.ofNanos(longestWaitNanos.getAndSet(0));
    }

    @Override
    public void close() {
        pace.shutdownNow();
        all.forEach(trader -> trader.client.close());
    }
}
