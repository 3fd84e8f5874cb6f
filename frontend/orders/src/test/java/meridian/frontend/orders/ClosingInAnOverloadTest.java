package meridian.frontend.orders;

import static org.assertj.core.api.Assertions.assertThat;

import meridian.protocol.sbe.RejectReason;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The venue carries 20 requests a millisecond. A close that reaches its spot book is rejected with {@code InvalidField}. */
@Tag("slow")
class ClosingInAnOverloadTest {
    private final SteppedVenue venue = new SteppedVenue();

    /** The room that closes have must not undo the windows. */
    @ParameterizedTest
    @ValueSource(ints = {60, 1_500})
    void outcomesAreInTimeAtTwiceCapacityThoughEveryOrderIsAClose(int sessions) {
        Crowd crowd = new Crowd(venue, sessions);
        venue.sequence.recordsPerMilli = 20;
        crowd.trade(10, 1_000);
        crowd.order = Messages.close(0);
        crowd.trade(40, 6_000);

        assertThat(crowd.worstWaitMillis()).isLessThan(2_000);
    }

    @Test
    void theBusiestSessionLosesNoSliceOfItsPosition() {
        expectNoSliceLost(500, 10);
    }

    @Test
    @ExpectedToFail(value = "X40: the room for closes has a limit", withExceptions = AssertionError.class)
    void norDoesOneThatSendsAThousandASecond() {
        expectNoSliceLost(3_000, 1);
    }

    private void expectNoSliceLost(int slices, int millisApart) {
        Crowd crowd = new Crowd(venue, 600);
        LibraryClient busiest = crowd.traders.get(0);
        venue.sequence.recordsPerMilli = 20;
        for (int slice = 0; slice < slices; slice++) {
            busiest.offer(Messages.close(0));
            crowd.trade(30, millisApart);
        }
        venue.runMillis(2_000);

        assertThat(busiest.count(RejectReason.InvalidField)).isEqualTo(slices);
    }
}
