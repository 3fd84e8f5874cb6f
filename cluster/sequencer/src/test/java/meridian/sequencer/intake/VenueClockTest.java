package meridian.sequencer.intake;

import static org.assertj.core.api.Assertions.assertThat;

import meridian.protocol.soup.OrderEntry;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class VenueClockTest {
    private static final long HOUR = 3_600_000_000_000L;
    private static final long SECOND = HOUR / 3_600;
    private static final long DAY = 24 * HOUR;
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

    @Test
    void whenNoTwoClocksAgreeTimeRunsOn() {
        VenueClock clock = agreed();

        clock.adjust(RIGHT, new long[] {RIGHT + 5 * SECOND, RIGHT + 400 * DAY}, 3);

        assertThat(clock.timeNanos(5)).isEqualTo(RIGHT + 5);
    }

    @Test
    void aMisledMajorityNeitherThrowsTimeAheadNorStopsIt() {
        VenueClock clock = agreed();

        for (long error : new long[] {30 * DAY, -30 * DAY, HOUR}) {
            clock.adjust(RIGHT, new long[] {RIGHT + error, RIGHT + error}, 3);
            assertThat(clock.timeNanos(5)).isEqualTo(RIGHT + 5);
        }

        assertThat(clock.acceptStep()).isEqualTo(HOUR);
        assertThat(clock.timeNanos(5)).isEqualTo(RIGHT + HOUR + 5);
    }

    @Test
    @ExpectedToFail(value = "D28: a short step back is taken at once", withExceptions = AssertionError.class)
    void timeGoesOnWhenAMajorityOfTheClocksStepsBack() {
        VenueClock clock = agreed();
        long stampedNanos = clock.timeNanos(0);
        long behind = RIGHT - 9 * SECOND;

        clock.adjust(behind, new long[] {behind, RIGHT}, 3);

        assertThat(clock.timeNanos(SECOND)).isGreaterThan(stampedNanos);
    }

    @Test
    void aRestartedMemberWithAWildClockGoesByTheLogAndThenByAPeer() {
        VenueClock clock = new VenueClock(RIGHT + 30 * DAY);

        clock.onStamped(RIGHT - HOUR);
        clock.adjust(RIGHT + 30 * DAY, new long[] {RIGHT}, 3);
        assertThat(clock.timeNanos(0)).isEqualTo(RIGHT - HOUR + VenueClock.UNMEASURED_OUTAGE_NANOS);

        clock.onPeer(RIGHT, VenueClock.Basis.AGREEMENT, false);
        clock.adjust(RIGHT + 30 * DAY, new long[] {RIGHT}, 3);
        assertThat(clock.timeNanos(0)).isEqualTo(RIGHT);
    }

    @Test
    void afterAColdStartAnOutageOfHoursIsBelievedAndOneOfAMonthIsNot() {
        VenueClock clock = new VenueClock(RIGHT);
        clock.onStamped(RIGHT - 5 * HOUR);

        clock.adjust(RIGHT + 30 * DAY, new long[] {RIGHT + 30 * DAY}, 3);
        assertThat(clock.timeNanos(0)).isEqualTo(RIGHT - 5 * HOUR + VenueClock.UNMEASURED_OUTAGE_NANOS);

        clock.adjust(RIGHT, new long[] {RIGHT}, 3);
        assertThat(clock.timeNanos(0)).isEqualTo(RIGHT);
    }

    /** Index prices age in venue time, and time out after 30 s by default. */
    @Test
    void anOutageTooLongToBelieveStillOutlastsAnIndexPrice() {
        VenueClock clock = new VenueClock(RIGHT);
        clock.onStamped(RIGHT - 2 * DAY);

        clock.adjust(RIGHT, new long[] {RIGHT, RIGHT}, 3);

        assertThat(clock.timeNanos(0)).isGreaterThan(RIGHT - 2 * DAY + 30 * SECOND);
    }

    @Test
    void suchAnOutageIsAllowedForOnceAndNotByEachMemberThatStarts() {
        VenueClock first = new VenueClock(RIGHT);
        first.onStamped(RIGHT - 2 * DAY);
        first.adjust(RIGHT, new long[] {RIGHT, RIGHT}, 3);
        VenueClock later = new VenueClock(RIGHT);
        later.onStamped(RIGHT - 2 * DAY);

        later.onPeer(first.timeNanos(0), first.basis(), first.hasAllowedForOutage());
        later.adjust(RIGHT, new long[] {RIGHT, RIGHT}, 3);

        assertThat(later.timeNanos(0))
                .isEqualTo(first.timeNanos(0))
                .isEqualTo(RIGHT - 2 * DAY + VenueClock.UNMEASURED_OUTAGE_NANOS);
    }

    @Test
    void nothingIsStampedAfterARestartUntilTheOutageHasBeenAllowedFor() {
        VenueClock clock = new VenueClock(RIGHT);
        clock.onStamped(RIGHT - 2 * DAY);
        clock.adjust(RIGHT, new long[] {}, 3);
        assertThat(clock.isSet()).isFalse();

        clock.adjust(RIGHT, new long[] {RIGHT + HOUR}, 3);

        assertThat(clock.isSet()).isTrue();
    }

    private static VenueClock agreed() {
        VenueClock clock = new VenueClock(RIGHT);
        clock.adjust(RIGHT, new long[] {RIGHT, RIGHT}, 3);
        return clock;
    }
}
