package meridian.sequencer.intake;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class VenueClockTest {
    private static final long HOUR = 3_600_000_000_000L;
    private static final long RIGHT = 1_000;

    @Test
    void aWildClockIsOutvotedEvenAtAColdStart() {
        VenueClock clock = new VenueClock(RIGHT + HOUR);
        clock.adjust(RIGHT + HOUR, new long[] {RIGHT, RIGHT}, 3);
        assertThat(clock.timeNanos(5)).isEqualTo(RIGHT + 5);
    }

    @Test
    void withOneWordAgainstAnotherTimeRunsOn() {
        VenueClock clock = new VenueClock(RIGHT);
        clock.adjust(RIGHT - HOUR, new long[] {RIGHT + HOUR}, 3);
        assertThat(clock.timeNanos(5)).isEqualTo(RIGHT + 5);
    }

    @Test
    void timeJumpsWhenAMajoritySaysThatItHas() {
        VenueClock clock = new VenueClock(RIGHT);
        clock.adjust(RIGHT + HOUR, new long[] {RIGHT + HOUR + 9}, 3);
        assertThat(clock.timeNanos(5)).isEqualTo(RIGHT + HOUR + 5);
    }
}
