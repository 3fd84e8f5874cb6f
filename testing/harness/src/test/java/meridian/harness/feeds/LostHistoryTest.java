package meridian.harness.feeds;

import static meridian.harness.feeds.Listings.MID;
import static meridian.harness.feeds.Listings.PASSWORD;
import static org.assertj.core.api.Assertions.assertThat;

import meridian.protocol.fix.Fix;
import meridian.protocol.fix.Tag;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A timeline begins after the firm's second message, so an engine that expects more than 3 has heard of lost records (U13). */
class LostHistoryTest extends DropCopyScene {
    private static final String CAUSE =
            "cannot resume: the venue has lost history that your numbers count. It has the firm's"
                    + " reports only through number 2: void any later ones, and then expect MsgSeqNum 3";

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
        firm.expectOnlyReports("2 8 again 2-2", "3 8 again 3-1-000000AB00");
        venue.restartFrontEnds();

        firm = new Firm(FIRM, PASSWORD, logon -> {});
        firm.expect("13 A");
        trade(1);
        firm.expect("14 8 4-1-000000AB00");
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
