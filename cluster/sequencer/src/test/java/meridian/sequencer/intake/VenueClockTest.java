package meridian.sequencer.intake;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VenueClockTest {
    private static final long HOUR = 3_600_000_000_000L;
    private static final long SECOND = HOUR / 3_600;
    private static final long DAY = 24 * HOUR;
    private static final long RIGHT = 1_000;

    @Test
    void aWildClockIsOutvotedEvenAtAColdStart() {
        VenueClock clock = new VenueClock(RIGHT + HOUR);
        clock.adjust(RIGHT + HOUR, new long[] {RIGHT, RIGHT}, 3, 0);
        assertThat(clock.timeNanos(5)).isEqualTo(RIGHT + 5);
    }

    @Test
    void withOneWordAgainstAnotherTimeRunsOn() {
        VenueClock clock = new VenueClock(RIGHT);
        clock.adjust(RIGHT - HOUR, new long[] {RIGHT + HOUR}, 3, 0);
        assertThat(clock.timeNanos(5)).isEqualTo(RIGHT + 5);
    }

    @Test
    void timeJumpsWhenAMajoritySaysThatItHas() {
        VenueClock clock = new VenueClock(RIGHT);
        clock.adjust(RIGHT + HOUR, new long[] {RIGHT + HOUR + 9}, 3, 0);
        assertThat(clock.timeNanos(5)).isEqualTo(RIGHT + HOUR + 5);
    }

    @Test
    void whenNoTwoClocksAgreeTimeRunsOn() {
        VenueClock clock = agreed();

        clock.adjust(RIGHT, new long[] {RIGHT + 5 * SECOND, RIGHT + 400 * DAY}, 3, 0);

        assertThat(clock.timeNanos(5)).isEqualTo(RIGHT + 5);
    }

    @Test
    void aMisledMajorityNeitherThrowsTimeAheadNorStopsIt() {
        VenueClock clock = agreed();

        for (long error : new long[] {30 * DAY, -30 * DAY, HOUR}) {
            clock.adjust(RIGHT, new long[] {RIGHT + error, RIGHT + error}, 3, 0);
            assertThat(clock.timeNanos(5)).isEqualTo(RIGHT + 5);
        }

        assertThat(clock.acceptStep()).isEqualTo(HOUR);
        assertThat(clock.timeNanos(5)).isEqualTo(RIGHT + HOUR + 5);
    }

    @Test
    void anOperatorCanEndTheDoubtAfterARestartOnClocksThatAreBehind() {
        VenueClock clock = new VenueClock(RIGHT - HOUR);
        clock.onStamped(RIGHT, 0, 0);
        clock.adjust(RIGHT - HOUR, new long[] {RIGHT - HOUR, RIGHT - HOUR}, 3, 0);
        assertThat(clock.read(0).missedNanos()).isPresent();

        assertThat(clock.acceptStep()).isZero();

        assertThat(clock.read(0).missedNanos()).isEmpty();
        assertThat(clock.timeNanos(0)).isEqualTo(RIGHT);
    }

    @Test
    void timeGoesOnWhenAMajorityOfTheClocksStepsBack() {
        VenueClock clock = agreed();
        long stampedNanos = clock.timeNanos(0);
        long behind = RIGHT - 9 * SECOND;

        clock.adjust(behind, new long[] {behind, RIGHT}, 3, 0);

        assertThat(clock.timeNanos(SECOND)).isGreaterThan(stampedNanos);
    }

    @Test
    void aRestartedMemberWithAWildClockGoesByTheLogAndThenByAPeer() {
        VenueClock clock = new VenueClock(RIGHT + 30 * DAY);

        clock.onStamped(RIGHT - HOUR, 0, 0);
        clock.adjust(RIGHT + 30 * DAY, new long[] {RIGHT}, 3, 0);
        assertThat(clock.timeNanos(0)).isEqualTo(RIGHT - HOUR);

        clock.onPeer(RIGHT, VenueClock.Basis.AGREEMENT, 0);
        clock.adjust(RIGHT + 30 * DAY, new long[] {RIGHT}, 3, 0);
        assertThat(clock.timeNanos(0)).isEqualTo(RIGHT);
    }

    @Test
    void afterAColdStartAnOutageOfHoursIsBelievedAndOneOfAMonthIsNot() {
        VenueClock clock = new VenueClock(RIGHT);
        clock.onStamped(RIGHT - 5 * HOUR, 0, 0);

        clock.adjust(RIGHT + 30 * DAY, new long[] {RIGHT + 30 * DAY}, 3, 0);
        assertThat(clock.timeNanos(0)).isEqualTo(RIGHT - 5 * HOUR);

        clock.adjust(RIGHT, new long[] {RIGHT}, 3, 0);
        assertThat(clock.timeNanos(0)).isEqualTo(RIGHT);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void whateverTheClocksDoTimeKeepsNinetyNinePercentOfItsPace(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        VenueClock clock = agreed();
        long[] offsets = {RIGHT, RIGHT, RIGHT};
        for (long now = 0, step; now < HOUR; now += step) {
            long before = clock.timeNanos(now);
            if (random.nextInt(20) == 0) {
                long wrong = offsets[0] + random.nextLong(-12, 10) * (random.nextInt(9) == 0 ? HOUR : SECOND);
                Arrays.fill(offsets, 0, random.nextInt(1, 4), wrong);
            }
            clock.adjust(offsets[2], Arrays.copyOf(offsets, 2), 3, now);
            step = random.nextLong(1_000, SECOND);

            assertThat(clock.timeNanos(now + step) - before).isGreaterThanOrEqualTo(step * 99 / 100);
        }
    }

    @Test
    void theClocksCatchUpEvenAfterStepsThatAddUpToALongOne() {
        VenueClock clock = agreed();
        for (long behind : new long[] {RIGHT - 9 * SECOND, RIGHT - 18 * SECOND}) {
            clock.adjust(behind, new long[] {behind, behind}, 3, 0);
        }

        assertThat(clock.timeNanos(3 * HOUR)).isEqualTo(RIGHT - 18 * SECOND + 3 * HOUR);
    }

    /** Clocks that were wrong before an outage still measure it. */
    @ParameterizedTest
    @ValueSource(longs = {9, 3_600, -3_600})
    void aColdStartResumesAtTheClocksPlusTheRecordedLead(long leadSeconds) {
        long clocks = RIGHT - leadSeconds * SECOND;
        VenueClock before = agreed();
        before.adjust(clocks, new long[] {clocks, clocks}, 3, 0);

        VenueClock after = new VenueClock(clocks);
        for (int review = 0; review < 3; review++) {
            after.onStamped(before.timeNanos(0), before.leadNanos(), 7 * SECOND);
            after.adjust(clocks, new long[] {clocks}, 3, 7 * SECOND);
        }

        assertThat(after.timeNanos(7 * SECOND) - before.timeNanos(0)).isEqualTo(7 * SECOND);
    }

    @Test
    void aWildLeadIsForgottenIfTheClocksWerePutRightDuringTheOutage() {
        VenueClock clock = new VenueClock(RIGHT);
        clock.onStamped(RIGHT - HOUR, 30 * DAY, 0);

        clock.adjust(RIGHT, new long[] {RIGHT}, 3, 0);

        assertThat(clock.timeNanos(0)).isEqualTo(RIGHT);
    }

    @Test
    void nothingIsStampedAfterARestartUntilAMajorityOfTheClocksHasBeenHeard() {
        VenueClock clock = new VenueClock(RIGHT);
        clock.onStamped(RIGHT - 2 * DAY, 0, 0);
        clock.adjust(RIGHT, new long[] {}, 3, 0);
        assertThat(clock.isSet()).isFalse();

        clock.adjust(RIGHT, new long[] {RIGHT + HOUR}, 3, 0);

        assertThat(clock.isSet()).isTrue();
    }

    private static VenueClock agreed() {
        VenueClock clock = new VenueClock(RIGHT);
        clock.adjust(RIGHT, new long[] {RIGHT, RIGHT}, 3, 0);
        return clock;
    }
}
