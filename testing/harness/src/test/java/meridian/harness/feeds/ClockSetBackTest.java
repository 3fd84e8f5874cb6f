package meridian.harness.feeds;

import static java.util.concurrent.TimeUnit.SECONDS;
import static meridian.harness.feeds.Listings.PASSWORD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import meridian.protocol.Channel;
import meridian.protocol.Envelope;
import meridian.protocol.fix.Fix;
import meridian.protocol.sbe.ClearingLogonAnsweredDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The answer to a Logon tells the front end how much to add to the age of resent orders. */
class ClockSetBackTest extends DropCopyScene {
    private static final int TRADER = 10;

    ClockSetBackTest() {
        venue.deadDesks = 1;
        venue.stepVenueTimeToo();
        firmsTarget = Fix.ORDERS;
    }

    @BeforeEach
    void setTheClockBackWhileAnOrderIsUnsent() {
        logOnAndHangUp(1);
        venue.run(7_000);
        firmsClockErrorNanos = -SECONDS.toNanos(6);
    }

    @Test
    void theNextLogonShowsTheStep() {
        logOnAndHangUp(3);

        assertThat(setBackMillisOfEachLogon().get(1)).isBetween(5_750L, 6_250L);
    }

    @Test
    @ExpectedToFail(value = "KL5: each Logon is compared only with the last", withExceptions = AssertionError.class)
    void soDoesTheOneAfterIfNothingHasBeenResent() {
        logOnAndHangUp(3);
        logOnAndHangUp(4);

        assertThat(setBackMillisOfEachLogon().get(2)).isBetween(5_750L, 6_250L);
    }

    private void logOnAndHangUp(long msgSeqNum) {
        firmsLastNumber = msgSeqNum - 1;
        Firm trader = new Firm(TRADER, PASSWORD, logon -> {});
        venue.runUntil("the answer", () -> trader.heard.stream().anyMatch(line -> line.endsWith(" A")));
        trader.link.close();
    }

    private List<Long> setBackMillisOfEachLogon() {
        return venue.stream(Channel.CLEARING, TRADER).stream()
                .map(ScriptedVenue.Output::message)
                .filter(message -> Envelope.templateId(message, 0) == ClearingLogonAnsweredDecoder.TEMPLATE_ID)
                .map(message -> new ClearingLogonAnsweredDecoder()
                        .wrapAndApplyHeader(message, 0, new MessageHeaderDecoder())
                        .setBack())
                .toList();
    }
}
