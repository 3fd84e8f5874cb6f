package meridian.frontend.common;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A thread with a crowd that fills every turn, on a made-up clock. */
class CyclePaceTest {
    private static final long MILLISECOND = 1_000_000;
    private static final long MOST_READ_BYTES = 512 << 10;
    private static final long TURN_TAKES_NANOS = 2 * MILLISECOND;
    private static final long NANOS_PER_BYTE = 3;

    @ParameterizedTest
    @CsvSource({"0, 32", "2, 32", "20, 6", "60, 1", "120, 1"})
    void aCrowdGetsManyTurnsButNeverSoManyThatTheFeedOutrunsTheThread(int megabytesPerSecond, int leastTurns) {
        CyclePace pace = new CyclePace(0);
        long readBytes = 0;
        long longestBacklogBytes = 0;
        for (long nowNanos = 0; nowNanos < 10_000 * MILLISECOND; ) {
            long backlogBytes = nowNanos * megabytesPerSecond / 1_000 - readBytes;
            longestBacklogBytes = Math.max(longestBacklogBytes, backlogBytes);
            int bytes = (int) Math.min(backlogBytes, MOST_READ_BYTES);
            readBytes += bytes;
            pace.onIntake(bytes);
            nowNanos += bytes * NANOS_PER_BYTE;
            pace.beginCycle(nowNanos);
            nowNanos += pace.turns() * TURN_TAKES_NANOS;
        }

        assertThat(longestBacklogBytes).isLessThan(2 * MOST_READ_BYTES);
        assertThat(pace.turns()).isGreaterThanOrEqualTo(leastTurns);
    }
}
