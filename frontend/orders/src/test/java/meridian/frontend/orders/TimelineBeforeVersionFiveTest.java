package meridian.frontend.orders;

import static org.assertj.core.api.Assertions.assertThat;

import meridian.client.Response;
import meridian.protocol.sbe.RejectReason;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Older rules reject every order that its front end doubts, and have one reason for all. */
class TimelineBeforeVersionFiveTest extends TimelineTest {
    @Override
    SteppedVenue newVenue() {
        return new SteppedVenue();
    }

    @Override
    RejectReason reasonForAnOldOrder() {
        return RejectReason.DeadlinePassed;
    }

    @Test
    @Override
    void soIsOneWithAnUnusualDeadline() {
        assertThat(((Response.Rejected) outcomeOfALongDeadline(0)).reason()).isEqualTo(reasonForAnOldOrder());
    }

    @Test
    @Override
    @ExpectedToFail(
            value = "UL24: its last response is looked for only once version 7 is final",
            withExceptions = AssertionError.class)
    void oneThatWasAwayWhileItsSessionWasUsedInFiveTimelinesHasLostNothing() {
        super.oneThatWasAwayWhileItsSessionWasUsedInFiveTimelinesHasLostNothing();
    }

    @Test
    @Override
    void notEvenALongDeadlineOutlivesItsTimeline() {
        super.notEvenALongDeadlineOutlivesItsTimeline();
    }
}
