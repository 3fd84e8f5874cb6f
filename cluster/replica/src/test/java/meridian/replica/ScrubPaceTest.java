package meridian.replica;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScrubPaceTest {
    private final ScrubPace pace = new ScrubPace();

    @ParameterizedTest
    @CsvSource({"1500000, 50", "1500000, 20000", "8000000, 50", "8000000, 1300", "8000000, 90000"})
    void everyRecordIsCheckedWithinTenSeconds(long records, long cycleMicros) {
        long checked = 0;
        for (long nowNanos = 0; nowNanos < SECONDS.toNanos(10); nowNanos += MICROSECONDS.toNanos(cycleMicros)) {
            checked += pace.isDue(nowNanos) ? pace.step(nowNanos, records) : 0;
        }
        assertThat(checked).isBetween(records, records * 21 / 10);
    }

    @Test
    void aPauseIsNotMadeUpForAtOnce() {
        assertThat(pace.step(SECONDS.toNanos(60), 1_000_000)).isLessThan(11_000);
    }
}
