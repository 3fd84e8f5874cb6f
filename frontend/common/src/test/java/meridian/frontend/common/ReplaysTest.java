package meridian.frontend.common;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import meridian.delivery.Replay;
import org.agrona.DirectBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplaysTest implements Replay.Reader {
    @ParameterizedTest
    @ValueSource(ints = {1, 20, 100})
    void aboutTwoThousandShortOnesGoInASecondHoweverLongTheCyclesAre(int cycleMillis) {
        Replays replays = new Replays((wanted, reader) -> reader.onEnd(), new AtomicLong(), 0);
        long startNanos = SECONDS.toNanos(60);
        for (int session = 1; session <= 5_000; session++) {
            replays.new Turns().ask(new Replay(session, 1, 2), this);
        }

        int asked = 0;
        for (int millis = 0; millis <= 1_000; millis += cycleMillis) {
            asked += replays.poll(startNanos + MILLISECONDS.toNanos(millis));
        }

        assertThat(asked).isBetween(1_900, 2_000);
    }

    @Override
    public void onMessage(int key, long number, DirectBuffer message, int offset, int length) {}

    @Override
    public void onEnd() {}

    @Override
    public void onGone(long oldestRetained) {}
}
