package meridian.frontend.web;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import meridian.protocol.sbe.ExtendedOrderEncoder;
import meridian.protocol.sbe.Flag;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class BacklogTest {
    private static final DirectBuffer ORDER = new UnsafeBuffer(WrongClockTest.order());

    private final SteppedKeySession clock = new SteppedKeySession();
    private final Backlog backlog = new Backlog(clock);

    @Test
    void aThreadThatCannotKeepUpRefusesOrdersButNoCancelOrClose() {
        long joinedNanos = join(2 * Backlog.LEAST_REQUESTS);
        assertThat(backlog.leave(joinedNanos, ORDER)).isFalse();

        clock.nowNanos += Backlog.LONGEST_WAIT_NANOS + 1;

        assertThat(backlog.leave(joinedNanos, ORDER)).isTrue();
        assertThat(backlog.leave(joinedNanos, OrderRequests.cancelAll(1))).isFalse();
        DirectBuffer close = OrderRequests.encode(new ExtendedOrderEncoder(), order -> order.reduceOnly(Flag.Yes));
        assertThat(backlog.leave(joinedNanos, close)).isFalse();
    }

    @Test
    void oneThatHasOnlyBeenHeldUpRefusesNothing() {
        long joinedNanos = join(Backlog.LEAST_REQUESTS);

        clock.nowNanos += 4 * Backlog.LONGEST_WAIT_NANOS;

        assertThat(backlog.leave(joinedNanos, ORDER)).isFalse();
    }

    private long join(int requests) {
        return IntStream.range(0, requests)
                .mapToLong(each -> backlog.join())
                .max()
                .orElseThrow();
    }
}
