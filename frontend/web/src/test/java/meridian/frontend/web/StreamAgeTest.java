package meridian.frontend.web;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class StreamAgeTest {
    private static final long VENUE_NANOS = DAYS.toNanos(20_000);

    private final StreamAge age = new StreamAge(0);

    @Test
    void aStreamThatKeepsComingEverLaterIsEnded() {
        assertThat(lagMillisWhenEnded()).isBetween(1_900L, 2_000L);
    }

    @Test
    @ExpectedToFail(
            value = "RR1: an account's stream that stops is ended only after 4 s",
            withExceptions = AssertionError.class)
    void soIsOneThatStopsForTwoSeconds() {
        age.onProgress(VENUE_NANOS, 0);

        assertThat(age.isLate(MILLISECONDS.toNanos(2_000))).isTrue();
    }

    @Test
    void butNotAQuietOneBecauseTheClocksDrift() {
        for (long nanos = 0; nanos < DAYS.toNanos(2); nanos += MILLISECONDS.toNanos(2_100)) {
            assertThat(age.isLate(nanos)).isFalse();
            age.onProgress(VENUE_NANOS + nanos - nanos / 400, nanos);
        }
    }

    @Test
    void norBecauseItMoves() {
        age.onProgress(VENUE_NANOS, 0);
        age.onMoving();
        long movedNanos = MILLISECONDS.toNanos(5_000);
        assertThat(age.isLate(movedNanos)).isFalse();

        age.onProgress(VENUE_NANOS + movedNanos, movedNanos);
        assertThat(age.isLate(movedNanos)).isFalse();
        assertThat(age.isLate(2 * movedNanos)).isTrue();
    }

    private long lagMillisWhenEnded() {
        long millis = 0;
        for (; millis < 600_000 && !age.isLate(MILLISECONDS.toNanos(millis)); millis += 100) {
            age.onProgress(VENUE_NANOS + MILLISECONDS.toNanos(millis - millis / 5), MILLISECONDS.toNanos(millis));
        }
        return millis / 5;
    }
}
