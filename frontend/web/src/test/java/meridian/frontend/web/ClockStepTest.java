package meridian.frontend.web;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import meridian.client.Response;
import org.junit.jupiter.api.Test;

/** A key's session hears of a step of venue time only in a response. */
class ClockStepTest {
    private static final long STEP_MILLIS = 8_000;

    private final SteppedKeySession key = new SteppedKeySession();

    @Test
    void anOrderThatAgreesWithTheNewTimeIsSent() {
        assertThat(orderSignedAt(key.venueMillis)).isCompleted();
        key.venueMillis += STEP_MILLIS;
        assertThat(orderSignedAt(key.venueMillis)).isCompleted();
        assertThat(key.ordersReceived).isEqualTo(2);
    }

    @Test
    void oneFromAServerThatAloneHasSteppedIsNot() {
        assertThat(orderSignedAt(key.venueMillis + STEP_MILLIS))
                .failsWithin(Duration.ZERO)
                .withThrowableThat()
                .withMessageContaining("far ahead");
        assertThat(key.ordersReceived).isZero();
    }

    private CompletableFuture<Response> orderSignedAt(long millis) {
        Keyring.Signed signed = new Keyring.Signed(null, "0123456789abcdef", millis);
        return key.settle(key.submit(OrderRequests.once(signed, WrongClockTest.order())));
    }
}
