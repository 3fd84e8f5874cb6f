package meridian.risk.liquidation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import meridian.core.Core;
import org.junit.jupiter.api.Test;

class PassScheduleTest {
    private long mark = 100_000;
    private final PassSchedule schedule = new PassSchedule(id -> id == Core.MAX_INSTRUMENT_ID ? mark : 0, 0);
    private long sequence;
    private boolean anyDistressed;

    @Test
    void aCalmVenueIsLookedAtOnceASecond() {
        assertThat(millisOfPasses(() -> sequence++)).containsExactly(250, 1_250);
    }

    @Test
    void aFallingMarkIsFollowedFourTimesASecond() {
        assertThat(millisOfPasses(() -> mark--)).containsExactly(250, 500, 750, 1_000, 1_250, 1_500);
    }

    @Test
    void smallMovesAddUp() {
        assertThat(millisOfPasses(() -> mark += ++sequence % 8 == 0 ? 1 : 0)).containsExactly(250, 750, 1_250);
    }

    @Test
    void aBusyVenueIsNotCalm() {
        assertThat(millisOfPasses(() -> sequence += 20)).hasSize(6);
    }

    @Test
    void aVenueWithAnAccountInDistressIsNotCalm() {
        assertThat(millisOfPasses(() -> anyDistressed = true)).hasSize(6);
    }

    private List<Integer> millisOfPasses(Runnable eachMilli) {
        List<Integer> passes = new ArrayList<>();
        for (int millis = 1; millis <= 1_500; millis++) {
            eachMilli.run();
            if (schedule.begins(MILLISECONDS.toNanos(millis), sequence, anyDistressed)) {
                passes.add(millis);
            }
        }
        return passes;
    }
}
