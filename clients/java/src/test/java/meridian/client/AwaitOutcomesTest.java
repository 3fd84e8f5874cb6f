package meridian.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import meridian.protocol.sbe.Side;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class AwaitOutcomesTest extends SilentVenue {
    @Test
    void aCallerWhoGivesUpOnItsFutureHasNotGivenTheRequestAnOutcome() {
        var config = new SessionConfig(List.of(InetSocketAddress.createUnresolved("orders", 1)), 7, "password");
        try (TraderClient trader = TraderClient.connect(config.over(() -> this), Duration.ofMinutes(1))) {
            trader.cancel(1).complete(null);
            assertThatThrownBy(() -> trader.awaitOutcomes(Duration.ofMillis(10)))
                    .hasMessageContaining("still has requests without an outcome");

            trader.cancel(2).completeExceptionally(new TimeoutException());
            assertThatThrownBy(() -> trader.awaitOutcomes(Duration.ofMillis(10)))
                    .hasMessageContaining("still has requests without an outcome");
        }
    }

    @Test
    @Timeout(60)
    void norHasAnOrderThatWasRefusedBehindIt() throws InterruptedException {
        var config = new SessionConfig(List.of(InetSocketAddress.createUnresolved("orders", 1)), 7, "password");
        try (TraderClient trader = TraderClient.connect(config.over(() -> this), Duration.ofMinutes(1))) {
            CompletableFuture<?> newest;
            do {
                newest = trader.place(Order.limit(1, Side.Buy, 100, 1));
                Thread.sleep(100);
            } while (!newest.isDone());

            assertThatThrownBy(newest::join)
                    .hasCauseInstanceOf(RejectedException.class)
                    .hasMessageContaining("was not sent: Overloaded")
                    .matches(RejectedException::isRefusal);
            assertThatThrownBy(() -> trader.awaitOutcomes(Duration.ofMillis(10)))
                    .hasMessageContaining("still has requests without an outcome");
            assertThat(trader.cancel(1))
                    .failsWithin(Duration.ofMillis(100))
                    .withThrowableOfType(TimeoutException.class);
        }
    }

    @Test
    @Timeout(60)
    void anOrderThatIsRefusedTakesItsStopsWithIt() throws InterruptedException {
        var config = new SessionConfig(List.of(InetSocketAddress.createUnresolved("orders", 1)), 7, "password");
        try (TraderClient trader = TraderClient.connect(config.over(() -> this), Duration.ofMinutes(1))) {
            Order buy = Order.limit(1, Side.Buy, 100, 1);
            for (CompletableFuture<?> newest = trader.place(buy); !newest.isDone(); Thread.sleep(100)) {
                newest = trader.place(buy);
            }

            // A stop that had been sent would never have its outcome here.
            CompletableFuture<?> both =
                    trader.placeWithStops(buy, Order.market(1, Side.Sell, 1).when(Trigger.stop(90)));

            assertThatThrownBy(both::get).hasMessageContaining("was not sent: Overloaded");
        }
    }
}
