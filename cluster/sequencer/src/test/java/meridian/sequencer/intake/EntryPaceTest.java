package meridian.sequencer.intake;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class EntryPaceTest {
    private static final int REQUEST_BYTES = 75;

    private long nowNanos;

    @Test
    void itGrowsWithTheLoadUpToTwoMillisecondsAndGoesWithIt() {
        EntryPace pace = new EntryPace(EntryPace.FITS_THE_LOAD);

        assertThat(after(pace, 40_000)).isZero();
        assertThat(after(pace, 110_000)).isBetween(600_000L, 800_000L);
        assertThat(after(pace, 300_000)).isEqualTo(2_000_000);
        assertThat(after(pace, 1_500_000)).isEqualTo(2_000_000);
        assertThat(after(pace, 50_000)).isZero();
    }

    @Test
    void aNewLeaderWaitsForNothing() {
        EntryPace pace = new EntryPace(EntryPace.FITS_THE_LOAD);
        after(pace, 600_000);

        pace.restart(nowNanos);
        pace.onEntry(1 << 20, nowNanos + 1_000_000);

        assertThat(pace.intervalNanos()).isZero();
    }

    @Test
    void aSettingHoldsAtAnyLoad() {
        EntryPace pace = new EntryPace(1_000);

        assertThat(after(pace, 1_000)).isEqualTo(1_000);
        assertThat(after(pace, 600_000)).isEqualTo(1_000);
    }

    private long after(EntryPace pace, int requestsPerSecond) {
        for (int millis = 0; millis < 200; millis++) {
            nowNanos += 1_000_000;
            pace.onEntry(requestsPerSecond / 1_000 * REQUEST_BYTES, nowNanos);
        }
        return pace.intervalNanos();
    }
}
