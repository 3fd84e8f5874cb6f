package meridian.replica.output;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import meridian.protocol.Channel;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** There is a record each millisecond, and the first ring holds between 3,000 and 4,000. */
class ReserveOutputTest {
    private final OutputRing ring = new OutputRing(Set.of(Channel.RESPONSE), 1 << 18, 0);
    private final RecentOutput recent = new RecentOutput(ring);
    private final ReserveOutput reserve = new ReserveOutput(ring, recent, 1 << 21, 0);
    private long applied;

    @Test
    void itKeepsWhatCameSinceJustBeforeTheArchivesLeftUntilTheyHaveCaughtUp() {
        for (int outage = 0; outage < 2; outage++) {
            run(10_000, true);
            long left = applied;
            assertThat(read(left - 100)).isEmpty();

            run(10_000, false);
            run(10_000, true);
            assertThat(read(left - 2_000)).containsExactly(left - 2_000, left - 1_999);

            run(51_000, true);
            assertThat(read(applied - 5_000)).isEmpty();
        }
    }

    private void run(int records, boolean anArchiveAnswers) {
        UnsafeBuffer message = new UnsafeBuffer(new byte[40]);
        for (int record = 0; record < records; record++) {
            message.putLong(8, ++applied);
            ring.onOutput(Channel.RESPONSE, 1, applied, message, 0, message.capacity());
            ring.publish();
            recent.skip(applied);
            reserve.poll(MILLISECONDS.toNanos(applied), applied, anArchiveAnswers);
        }
    }

    private List<Long> read(long from) {
        List<Long> numbers = new ArrayList<>();
        reserve.read(
                Channel.RESPONSE, 1, from, 2, (channel, key, number, message, offset, length) -> numbers.add(number));
        return numbers;
    }
}
