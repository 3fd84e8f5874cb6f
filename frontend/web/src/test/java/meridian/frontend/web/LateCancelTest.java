package meridian.frontend.web;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import meridian.client.Response;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** The web server is short of processor time. */
class LateCancelTest {
    private final SteppedKeySession key = new SteppedKeySession();

    @Test
    void aCancelThatItGetsToLateIsStillSentAndAnOrderIsNot() {
        assertThat(key.settle(key.submit(OrderRequests.cancelAll(1)))).isCompleted();
        CompletableFuture<Response> order = key.submit(new UnsafeBuffer(WrongClockTest.order()));
        CompletableFuture<Response> cancel = key.submit(OrderRequests.cancelAll(1));

        key.nowNanos += KeySession.DEADLINE_NANOS + MILLISECONDS.toNanos(100);
        key.heartbeat();

        assertThat(key.settle(order)).isCompletedExceptionally();
        assertThat(key.settle(cancel)).isCompleted();
    }

    @Test
    void aLoginThatTakesLongerThanOneCancelMayWaitServesTheNext() {
        key.loginNanos = KeySession.DEADLINE_NANOS + MILLISECONDS.toNanos(300);

        assertThat(key.settle(key.submit(OrderRequests.cancelAll(1)))).isCompletedExceptionally();
        assertThat(key.settle(key.submit(OrderRequests.cancelAll(1)))).isCompleted();
    }
}
