package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import meridian.client.Order;
import meridian.client.RejectedException;
import meridian.client.Response;
import meridian.client.TraderClient;
import meridian.operator.cluster.Await;
import meridian.operator.local.LocalCluster;
import meridian.operator.venue.ExampleVenue;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;

final class SteadyTrading {
    private SteadyTrading() {}

    /** Every order that Bob sends meanwhile must have exactly one outcome, in order. */
    static void whileBobTrades(LocalCluster cluster, Runnable work) {
        List<Long> answered = new ArrayList<>();
        AtomicBoolean done = new AtomicBoolean();
        List<CompletableFuture<?>> placed = new ArrayList<>();
        int sent;
        try (TraderClient bob = cluster.venue().as(ExampleVenue.BOB).trader(response -> note(response, answered))) {
            CompletableFuture<Integer> orders = CompletableFuture.supplyAsync(() -> {
                int count = 0;
                for (; !done.get(); count++) {
                    placed.add(bob.place(
                            Order.limit(1, Side.Buy, 5_900_000, 100_000).timeInForce(TimeInForce.ImmediateOrCancel)));
                    Await.pause(Duration.ofMillis(5));
                }
                return count;
            });
            try {
                work.run();
            } finally {
                done.set(true);
            }
            sent = orders.join();
            bob.awaitOutcomes(Duration.ofMinutes(1));
        }
        int refused = (int) placed.stream()
                .filter(order -> order.handle((accepted, failure) -> RejectedException.isRefusal(failure))
                        .join())
                .count();
        assertThat(answered).hasSize(sent - refused).doesNotHaveDuplicates().isSorted();
    }

    private static void note(Response response, List<Long> answered) {
        if (response.clientOrderId() != 0) {
            answered.add(response.clientOrderId());
        }
    }
}
