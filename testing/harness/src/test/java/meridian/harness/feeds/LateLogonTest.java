package meridian.harness.feeds;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static meridian.harness.feeds.Listings.MID;
import static meridian.harness.feeds.Listings.PASSWORD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Logons that are checked against an old state, or sequenced long after they were checked (AC4, CL3). */
class LateLogonTest extends DropCopyScene {
    private static final String OVERTAKEN = "0 5 a Logon with a later SendingTime has been accepted";

    @Test
    void oneThatWasAbandonedDoesNotEndTheConnectionAfterIt() {
        logOnBehindACut().link.close();
        Firm firm = new Firm(FIRM, PASSWORD, logon -> logon.integer(Tag.HEART_BT_INT, 30));
        firm.expect("3 A");

        venue.frontEnds.get(0).releaseInput();
        venue.trade(10, 11, 1, MID, 1);

        firm.expect("4 4 5", "5 8 3-1");
    }

    @Test
    void oneThatWasHeldUpInTheNetworkDoesNotEndTheConnectionAfterIt() {
        Firm abandoned = new Firm();
        long sentNanos = venue.epochNanos();
        venue.run(2_000);
        firmsFrontEnd = 1;
        Firm firm = new Firm(FIRM, PASSWORD, logon -> logon.integer(Tag.HEART_BT_INT, 30));
        firm.expect("3 A");

        firmsClockErrorNanos = sentNanos - venue.epochNanos(); // It arrives now, with its old SendingTime.
        abandoned.logOn(FIRM, PASSWORD, logon -> {});
        venue.runUntil("the late Logon to be dealt with", () -> !abandoned.heard.isEmpty());
        abandoned.link.close();
        venue.trade(10, 11, 1, MID, 1);
        venue.runUntil(
                "the fill or the end",
                () -> firm.heard.stream().anyMatch(message -> message.matches("closed|.* 8 3-1")));

        assertThat(firm.heard).doesNotContain("closed");
    }

    @Test
    void twoResetsThatWereHeldUpTogetherResetNothing() {
        venue.stepVenueTimeToo();
        firmsTarget = Fix.ORDERS;
        long sentNanos = venue.epochNanos();
        venue.run(4_000);
        assertThat(answerToAReset()).isEqualTo("1 A");

        for (long laterNanos : new long[] {0, SECONDS.toNanos(2)}) {
            firmsClockErrorNanos = sentNanos + laterNanos - venue.epochNanos();
            assertThat(answerToAReset()).startsWith(OVERTAKEN);
        }
    }

    @Test
    @ExpectedToFail(
            value = "BC1: they look like the Logons of an engine whose clock has been set back",
            withExceptions = AssertionError.class)
    void norDoTwoThatWereHeldUpForEquallyLong() {
        venue.stepVenueTimeToo();
        firmsTarget = Fix.ORDERS;
        answerToAReset();

        firmsClockErrorNanos = -SECONDS.toNanos(4);
        answerToAReset();

        assertThat(answerToAReset()).startsWith(OVERTAKEN);
    }

    @Test
    void anEngineWhoseClockHasBeenSetBackIsRefusedOnlyOnce() {
        venue.stepVenueTimeToo();
        firmsTarget = Fix.ORDERS;
        firmsClockErrorNanos = HOURS.toNanos(1);
        assertThat(answerToAReset()).isEqualTo("1 A");

        firmsClockErrorNanos = 0;
        assertThat(answerToAReset()).startsWith(OVERTAKEN);
        venue.run(1_000);
        firmsFrontEnd = 1;
        assertThat(answerToAReset()).isEqualTo("1 A");
        assertThat(answerToAReset()).isEqualTo("1 A");
    }

    @Test
    void oneThatReplacesADeadConnectionNeedsNoPlaceOfItsOwn() {
        Firm dead = new Firm(FIRM, PASSWORD, logon -> logon.integer(Tag.HEART_BT_INT, 30));
        dead.expect("3 A");
        firmsTarget = Fix.RECOVERY;
        for (int others = 0; others < 7; others++) {
            new Firm(FIRM, PASSWORD, logon -> logon.integer(Tag.HEART_BT_INT, 30)).expect("1 A");
        }
        new Firm(FIRM, PASSWORD, logon -> {}).expect("0 3 this session has 8 connections here already", "closed");

        firmsTarget = Fix.VENUE;
        new Firm(FIRM, PASSWORD, logon -> {}).expect("4 A");

        dead.expect("0 3 the session has logged on through another connection", "closed");
    }

    @Test
    void oneThatIsStillAwaitedIsToldOfTheOther() {
        Firm late = logOnBehindACut();
        new Firm(FIRM, PASSWORD, logon -> {}).expect("3 A");

        venue.frontEnds.get(0).releaseInput();

        late.expect("0 3 the session has logged on through another connection", "closed");
    }

    @Test
    void oneThatIsSequencedAfterAChangeOfPasswordDoesNotNameTheSession() {
        firmsName = "THIEF";
        logOnBehindACut();
        venue.changePassword(FIRM, "brand.new");
        venue.frontEnds.get(0).releaseInput();

        firmsName = "OWNER";
        new Firm(FIRM, "brand.new", logon -> {}).expect("4 A");
    }

    /** Recovery, market data and queries share this check, and sequence nothing. */
    @Test
    void noneIsAdmittedOnTheWordOfReplicasThatMayHaveMissedAChange() {
        venue.replicas.forEach(replica -> replica.lagNanos = 5_000_000_000L);
        venue.run(20);
        firmsTarget = Fix.RECOVERY;
        Firm firm = new Firm(FIRM, PASSWORD, logon -> {});

        venue.runUntil("an answer", () -> !firm.heard.isEmpty());

        assertThat(firm.heard.get(0)).startsWith("0 3 this front end cannot check the password");
    }

    private String answerToAReset() {
        Firm trader = new Firm(10, PASSWORD, logon -> logon.character(Tag.RESET_SEQ_NUM_FLAG, 'Y'));
        venue.runUntil("the answer", () -> !trader.heard.isEmpty());
        return trader.heard.get(0);
    }

    /** The next firm goes to the other front end. */
    private Firm logOnBehindACut() {
        ScriptedFrontEnd cutOff = venue.frontEnds.get(0);
        cutOff.heldInput = new ArrayList<>();
        Firm firm = new Firm(FIRM, PASSWORD, logon -> {});
        venue.runUntil("the Logon to be offered", () -> !cutOff.heldInput.isEmpty());
        firmsFrontEnd = 1;
        return firm;
    }
}
