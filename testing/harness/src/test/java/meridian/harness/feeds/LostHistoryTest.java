package meridian.harness.feeds;

import static meridian.harness.feeds.Listings.MID;
import static meridian.harness.feeds.Listings.PASSWORD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.Tag;
import meridian.protocol.sbe.TimelineCause;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A timeline begins after the firm's second message, so an engine that expects more than 3 has heard of lost records (U13). */
class LostHistoryTest extends DropCopyScene {
    private static final String CAUSE =
            "cannot resume: the venue has lost history that your numbers count. It has the firm's"
                    + " reports only through number 2: void any later ones, and then expect MsgSeqNum 3";
    private static final String TRADERS_NOTICE =
            "the venue may have lost history. It has this session's earlier reports only"
                    + " through number 0: void any later ones, whose numbers are used again, and then log on again";

    private static final String REPEATED_NOTICE = TRADERS_NOTICE.replace(", and then log on again", "");

    LostHistoryTest() {
        venue.deadDesks = 1;
    }

    @BeforeEach
    void startATimeline() {
        venue.startTimelineWithPrice(0x7700_0000_00ABL << 8);
        venue.run(20); // Until the front ends have heard of it.
    }

    /** Some are below the answer to the first Logon, one fits it, and the answers climb past the rest. */
    @ParameterizedTest
    @ValueSource(longs = {4, 5, 6, 7, 8, 9, 12, 13})
    void anEngineThatRetriesWithoutAWordGetsNoReportAndInTheEndTheCause(long firstExpected) {
        trade(3);
        long expected = firstExpected;
        for (long answer = 7; ; answer += 2) {
            Firm firm = new Firm(FIRM, PASSWORD, logon -> {});
            firm.expect(answer + " A");
            if (answer > expected) {
                firm.resend(expected, 0);
                firm.expect("0 5 " + CAUSE, "closed");
                return;
            }
            expected += answer == expected ? 1 : 0;
            firm.send(Fix.HEARTBEAT, body -> {});
            venue.run(1_200);
            firm.expect();
            venue.restartFrontEnds();
        }
    }

    @Test
    void oneThatSaysThatTheAnswerIsTooLowHearsTheCauseNextTimeAndGoesOnOnceItIsPutRight() {
        trade(1);
        Firm firm = new Firm(FIRM, PASSWORD, logon -> {});
        firm.expect("5 A");
        firm.send(Fix.LOGOUT, body -> body.text(Tag.TEXT, "MsgSeqNum too low, expecting 900 but received 5"));
        firm.expect("0 5 " + CAUSE, "closed");
        firm = new Firm(FIRM, PASSWORD, logon -> {});
        firm.expect("902 A");
        firm.resend(900, 0);
        firm.expect("0 5 " + CAUSE, "closed");

        new Firm(FIRM, PASSWORD, logon -> logon.integer(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, 3))
                .expectOnlyReports("3 8 again 3-1-000000AB00");
    }

    @Test
    void oneThatNeverSaysWhereItIsIsToldToDoSo() {
        Firm firm = new Firm(FIRM, PASSWORD, logon -> logon.integer(Tag.HEART_BT_INT, 30));
        firm.expect("4 A");
        trade(1);

        firm.expect(
                "0 3 the venue may have lost history, so say which number you expect, with a ResendRequest or NextExpectedMsgSeqNum",
                "closed");
    }

    @Test
    void oneThatHasLostNothingGoesOnHoweverOftenItsFrontEndDiesFirst() {
        trade(1);
        for (long answer = 5; answer <= 9; answer += 2) {
            Firm firm = new Firm(FIRM, PASSWORD, logon -> {});
            firm.expect(answer + " A");
            venue.frontEnds.get(0).losesInput = true;
            firm.resend(2, 0);
            firm.expectOnlyReports();
            venue.restartFrontEnds();
        }
        Firm firm = new Firm(FIRM, PASSWORD, logon -> {});
        firm.expect("11 A");
        firm.resend(2, 0);
        firm.expectOnlyReports("2 8 again 2-2", "3 8 again 3-1-000000AB00", "13 BA repeat Deposit");
        venue.restartFrontEnds();

        firm = new Firm(FIRM, PASSWORD, logon -> {});
        firm.expect("14 A");
        trade(1);
        firm.expect("15 8 4-1-000000AB00");
    }

    /** If it stayed, it would pass the limit unchecked, and its next Logon would be told of a loss. */
    @Test
    void aConnectionDoesNotOutliveItsTimeline() {
        Firm firm = new Firm(FIRM, PASSWORD, logon -> logon.integer(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, 3));
        firm.expect("4 A", "3 4 again 4", "4 4 again 5", "5 4 6");

        venue.startTimelineWithPrice(9);
        trade(1);

        firm.expect("closed");
    }

    @Test
    void anotherTimelineDoesNotHideTheLoss() {
        trade(5);
        venue.startTimelineWithPrice(9);
        venue.run(20);

        new Firm(FIRM, PASSWORD, logon -> logon.integer(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, 4))
                .expect("0 5 " + CAUSE, "closed");
    }

    @Test
    void aLossAfterARestartVoidsNoReportThatStandsAndASecondDoesNotHideIt() {
        trade(3);
        for (int timeline = 9; timeline <= 10; timeline++) {
            venue.startTimeline(timeline, TimelineCause.Restored);
            venue.indexPrice(1, MID);
            trade(1);
        }
        venue.run(20);

        new Firm(FIRM, PASSWORD, logon -> logon.integer(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, 7))
                .expect("0 5 " + CAUSE.replace("number 2", "number 5").replace("MsgSeqNum 3", "MsgSeqNum 6"), "closed");
    }

    @Test
    void aTraderThatResetsIsToldOfALossThoughItHasAbandonedALogon() {
        loseHistoryBeforeATraderReturns();
        ScriptedFrontEnd frontEnd = venue.frontEnds.get(0);
        frontEnd.heldInput = new ArrayList<>();
        Firm abandoned = resettingTrader();
        venue.runUntil("the Logon to be offered", () -> !frontEnd.heldInput.isEmpty());
        venue.restartFrontEnds();
        abandoned.expect("closed");
        frontEnd.releaseInput();

        resettingTrader().expect("0 5 " + TRADERS_NOTICE, "closed");
        expectItsNextResetToBeAccepted();
    }

    /** The first connection stands for a proxy, which takes the notice and has lost its path to the engine. */
    @Test
    void aTraderThatResetsIsToldOfALossThoughTheFirstNoticeNeverReachedIt() {
        loseHistoryBeforeATraderReturns();
        resettingTrader().expect("0 5 " + TRADERS_NOTICE, "closed");

        firmsFrontEnd = 1;
        Firm trader = resettingTrader();
        venue.run(500);

        assertThat(trader.heard).anyMatch(message -> message.contains("lost history"));
    }

    @Test
    void theNoticeIsRepeatedUntilTheEngineHasAnsweredTheQuestionBehindIt() {
        loseHistoryBeforeATraderReturns();
        resettingTrader().expect("0 5 " + TRADERS_NOTICE, "closed");
        Firm deaf = resettingTrader();
        deaf.expect("1 A", "2 3 " + REPEATED_NOTICE, "3 1 HISTORY");
        deaf.link.close();

        Firm trader = resettingTrader();
        trader.expect("1 A", "2 1 RESET");
        trader.answer("RESET");
        trader.expect("3 3 " + REPEATED_NOTICE, "4 1 HISTORY");
        trade(1);
        confirmAndExpectNewReports(trader);

        Firm later = resettingTrader();
        later.expect("1 A", "2 1 RESET");
        later.answer("RESET");
        trade(1);
        venue.run(500);
        assertThat(later.heard).isNotEmpty().noneMatch(message -> message.contains("lost history"));
    }

    /** After them, it would have the engine void reports that stand. */
    @Test
    void itComesBeforeTheReportsThatWereMadeWhileTheEngineWasAway() {
        firmsTarget = Fix.ORDERS;
        expectItsNextResetToBeAccepted();
        loseHistoryBeforeATraderReturns();
        venue.indexPrice(1, MID);
        trade(1);
        firmsLastNumber = 5;
        new Firm(10, PASSWORD, logon -> logon.integer(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, 2))
                .expect("0 3 " + TRADERS_NOTICE, "closed");

        Firm trader = new Firm(10, PASSWORD, logon -> logon.integer(Tag.HEART_BT_INT, 30));
        trader.expect("10 A");
        trade(1);
        trader.expectOnlyReports();
        trader.resend(2, 2);
        trader.expect("2 3 " + REPEATED_NOTICE, "3 1 HISTORY");
        trader.expectOnlyReports();
        trader.resend(3, 0);
        confirmAndExpectNewReports(trader);
    }

    private void confirmAndExpectNewReports(Firm trader) {
        trader.expectOnlyReports();
        trader.send(Fix.HEARTBEAT, body -> body.text(Tag.TEST_REQ_ID, "HISTORY"));
        venue.runUntil("the reports", () -> trader.reportNumbers.size() >= 2);
        assertThat(trader.reportNumbers).startsWith(1L, 2L);
    }

    /** It may have reset its numbers in what was lost. */
    @Test
    void soIsOneWhoseNumbersAreWithinTheLimit() {
        loseHistoryBeforeATraderReturns();

        new Firm(10, PASSWORD, logon -> logon.integer(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, 1))
                .expect("0 5 " + TRADERS_NOTICE, "closed");

        expectItsNextResetToBeAccepted();
    }

    private void loseHistoryBeforeATraderReturns() {
        venue.startTimeline(9, TimelineCause.Restored);
        venue.run(20);
        firmsTarget = Fix.ORDERS;
    }

    private void expectItsNextResetToBeAccepted() {
        Firm trader = resettingTrader();
        venue.runUntil("the answer", () -> !trader.heard.isEmpty());
        assertThat(trader.heard).startsWith("1 A");
    }

    private Firm resettingTrader() {
        return new Firm(10, PASSWORD, logon -> logon.character(Tag.RESET_SEQ_NUM_FLAG, 'Y'));
    }

    @Test
    void norDoesOpeningALostSessionAgain() {
        venue.openClearingSession(5, FIRM, "");
        trade(5);

        new Firm(5, PASSWORD, logon -> logon.integer(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, 2))
                .expect("0 5 " + CAUSE.replace("MsgSeqNum 3", "MsgSeqNum 1"), "closed");
    }

    @Test
    void theLibraryGivesUpWithTheCauseOnlyIfItIsBeyondTheEnd() {
        trade(2);

        assertThat(newsOfAClientWith(PASSWORD, 4)).containsExactly(CAUSE);
        assertThat(newsOfAClientWith(PASSWORD, 400)).containsExactly(CAUSE);
        assertThat(newsOfAClientWith(PASSWORD, 3)).containsExactly("a fill", "a fill");
    }

    private void trade(int times) {
        for (int count = 0; count < times; count++) {
            venue.trade(10, 11, 1, MID, 1);
        }
    }
}
