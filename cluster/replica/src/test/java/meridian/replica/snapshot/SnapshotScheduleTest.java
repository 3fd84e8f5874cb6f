package meridian.replica.snapshot;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SnapshotScheduleTest {
    private final SnapshotSchedule schedule = new SnapshotSchedule(10_000_000, SECONDS.toNanos(600));

    @ParameterizedTest(name = "{0} messages a second: every {1} s")
    @CsvSource({"10, 600", "10000, 100", "30000, 34", "300000, 30", "1000000, 10"})
    void theBusierTheVenueTheSoonerASnapshotIsDue(long rate, long seconds) {
        assertThat(schedule.isDue(rate * (seconds - 1), SECONDS.toNanos(seconds - 1)))
                .isFalse();
        assertThat(schedule.isDue(rate * seconds, SECONDS.toNanos(seconds))).isTrue();
    }
}
