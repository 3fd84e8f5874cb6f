package meridian.harness.feeds;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static meridian.harness.feeds.Listings.MID;
import static meridian.harness.feeds.Listings.PASSWORD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.Tag;
import meridian.protocol.sbe.Flag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Logons that are checked against an old state, or sequenced long after they were checked (AC4, CL3). */
class LateLogonTest extends DropCopyScene {
    LateLogonTest() {
        venue.deadDesks = 1;
    }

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

    @ParameterizedTest
    @ValueSource(longs = {0, 2_000, 4_000})
    void twoResetsThatWereHeldUpResetNothing(long apartMillis) {
        firmsTarget = Fix.ORDERS;
        long sentNanos = venue.epochNanos();
        venue.run(4_000);
        resetSentAt(sentNanos + SECONDS.toNanos(4)).expect("1 A");

        for (long laterMillis : new long[] {0, apartMillis}) {
            Firm abandoned = resetSentAt(sentNanos + MILLISECONDS.toNanos(laterMillis));
            abandoned.send(Fix.LOGOUT, logout -> {});
            venue.run(100);
            abandoned.link.close();
        }
        venue.run(100);

        assertThat(logonsAccepted()).isOne();
    }

    @Test
    void norDoesOneFromBeforeAClockWasSetBack() {
        firmsTarget = Fix.ORDERS;
        long sentNanos = venue.epochNanos();
        venue.run(2_000);
        resetSentAt(venue.epochNanos() - SECONDS.toNanos(3));
        venue.run(1_000);

        resetSentAt(sentNanos).link.close();

        assertThat(logonsAccepted()).isOne();
    }

    @Test
    void anEngineWhoseClockHasBeenSetBackResetsOnceItHasShownThatItIsThere() {
        firmsTarget = Fix.ORDERS;
        resetSentAt(venue.epochNanos() + HOURS.toNanos(1));
        firmsFrontEnd = 1;

        Firm trader = resetSentAt(venue.epochNanos());
        trader.expect("1 A", "2 1 RESET");
        assertThat(logonsAccepted()).isOne();
        trader.send(Fix.HEARTBEAT, answer -> answer.text(Tag.TEST_REQ_ID, "RESET"));
        trader.send(Fix.TEST_REQUEST, test -> test.text(Tag.TEST_REQ_ID, "next"));

        trader.expect("3 0 next");
        assertThat(logonsAccepted()).isEqualTo(2);
    }

    @Test
    void ifItsFrontEndDiesFirstNothingHasChangedAndItResetsAgain() {
        firmsTarget = Fix.ORDERS;
        resetSentAt(venue.epochNanos() + HOURS.toNanos(1));
        Firm first = resetSentAt(venue.epochNanos());
        first.expect("1 A", "2 1 RESET");
        first.send(Fix.HEARTBEAT, answer -> answer.text(Tag.TEST_REQ_ID, "RESET"));
        venue.restartFrontEnds();
        first.expect("closed");
        assertThat(logonsAccepted()).isOne();

        Firm second = resetSentAt(venue.epochNanos());
        second.expect("1 A", "2 1 RESET");
        second.send(Fix.HEARTBEAT, answer -> answer.text(Tag.TEST_REQ_ID, "RESET"));
        second.send(Fix.TEST_REQUEST, test -> test.text(Tag.TEST_REQ_ID, "next"));
        second.expect("3 0 next");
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
    void recoveryConnectionsDoNotKeepTheirSessionsEngineOut() {
        firmsTarget = Fix.RECOVERY;
        for (int others = 0; others < 8; others++) {
            new Firm(FIRM, PASSWORD, logon -> logon.integer(Tag.HEART_BT_INT, 30)).expect("1 A");
        }

        firmsTarget = Fix.VENUE;
        new Firm(FIRM, PASSWORD, logon -> {}).expect("3 A");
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

    private Firm resetSentAt(long epochNanos) {
        Firm trader = new Firm();
        firmsClockErrorNanos = epochNanos - venue.epochNanos();
        trader.logOn(10, PASSWORD, logon -> logon.character(Tag.RESET_SEQ_NUM_FLAG, 'Y'));
        venue.runUntil("the answer", () -> !trader.heard.isEmpty());
        return trader;
    }

    private long logonsAccepted() {
        return logonAnswersOf(10)
                .filter(answer -> answer.accepted() == Flag.Yes)
                .count();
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
