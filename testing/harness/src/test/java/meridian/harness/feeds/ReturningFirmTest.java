package meridian.harness.feeds;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static meridian.harness.feeds.Listings.MID;
import static meridian.harness.feeds.Listings.PASSWORD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import meridian.protocol.Channel;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.Tag;
import org.junit.jupiter.api.Test;

/** The cases of {@link DropCopyTest} for a firm whose Logon has number 41, which is therefore also sent a ResendRequest. */
class ReturningFirmTest extends DropCopyScene {
    ReturningFirmTest() {
        firmsLastNumber = 40;
    }

    @Test
    void replicasThatFreezeOrAreRebuiltInTurnDisconnectNobody() {
        Firm firm = new Firm(FIRM, PASSWORD, logon -> {});
        firm.expect("3 A", "4 2 1 40");
        venue.replicas.get(0).frozen = true;
        venue.list(3);
        venue.trade(10, 11, 3, MID, 1);
        firm.expect("5 8 3-1");

        venue.replicas.get(0).fence();
        venue.run(5);
        venue.replicas.get(0).frozen = false;
        venue.replicas.get(0).open();
        venue.run(200);
        venue.replicas.get(1).fence();
        venue.trade(10, 11, 1, MID, 1);
        firm.expect("6 8 4-1");
        firm.resend(2, 2);
        firm.expect("2 8 again 2-2");
    }

    @Test
    void aFillThatComesBeforeANewReplicaHasSeenThePasswordIsNotLost() {
        Firm firm = new Firm(FIRM, PASSWORD, logon -> {});
        firm.expect("3 A", "4 2 1 40");
        venue.replicas.get(0).fence();
        venue.run(5);
        venue.replicas.get(0).lookSteps = 300;
        venue.replicas.get(0).open();
        venue.run(150);
        venue.replicas.get(1).fence();
        venue.trade(10, 11, 1, MID, 1);
        venue.run(20);
        venue.replicas.get(0).lookSteps = 1;

        firm.expectOnlyReports("5 8 3-1");
    }

    @Test
    void aFirmGoesOnAfterAChangeThatLeavesItsPasswordAsItWas() {
        Firm firm = new Firm(FIRM, PASSWORD, logon -> {});
        firm.expect("3 A", "4 2 1 40");
        venue.changePassword(FIRM, PASSWORD);
        venue.trade(10, 11, 1, MID, 1);
        firm.expect("5 8 3-1");

        for (int replica = 0; replica < 2; replica++) {
            venue.replicas.get(replica).frozen = true;
            venue.trade(10, 11, 1, MID, 1);
            venue.run(10);
            assertThat(firm.heard).hasSize(replica + 1);
            venue.replicas.get(replica).frozen = false;
            venue.run(10);
        }
    }

    @Test
    void aResendRepeatsReportsAndGapFillsSessionMessages() {
        Firm firm = new Firm(FIRM, PASSWORD, logon -> {});
        firm.expect("3 A", "4 2 1 40");
        firm.send(Fix.TEST_REQUEST, body -> body.text(Tag.TEST_REQ_ID, "ping"));
        firm.expect("5 0 ping");
        firm.resend(2, 3);
        firm.expect("2 8 again 2-2", "3 4 again 4");
        venue.trade(10, 11, 1, MID, 1);
        firm.expect("6 8 3-1");
        firm.resend(4, 0);
        firm.expect("4 4 again 5", "5 4 again 6", "6 8 again 3-1");
        firm.send(Fix.LOGOUT, body -> {});
        firm.expect("7 1 RECEIPT-7", "8 5 as requested", "closed");
    }

    @Test
    void aLogonEndsTheConnectionBeforeIt() {
        Firm primary = new Firm(FIRM, PASSWORD, logon -> {});
        primary.expect("3 A", "4 2 1 40");
        new Firm(FIRM, PASSWORD, logon -> {}).expect("5 A", "6 2 1 40");
        primary.expect("0 3 the session has logged on through another connection", "closed");
    }

    @Test
    void aSilentFirmIsSentHeartbeatsThenTestedThenLoggedOut() {
        Firm firm = new Firm(FIRM, PASSWORD, logon -> {});
        firm.expect("3 A", "4 2 1 40");
        firm.send(Fix.HEARTBEAT, body -> {});
        firm.expect("5 1 RECEIPT-5", "6 1 ALIVE", "7 0", "8 5 no heartbeat", "closed");
    }

    @Test
    void aFirmThatMayYetAskForAResendIsSentNoLogoutToCount() {
        new Firm(FIRM, PASSWORD, logon -> {})
                .expect("3 A", "4 2 1 40", "5 1 RECEIPT-5", "6 1 ALIVE", "7 0", "0 3 no heartbeat", "closed");
    }

    @Test
    void aWrongWallClockDoesNotShowInSendingTime() {
        Firm firm = new Firm(FIRM, PASSWORD, logon -> {});
        firm.expect("3 A", "4 2 1 40");
        long logonNanos = firm.sendingNanos;
        venue.frontEnds.get(0).wallClockErrorNanos = HOURS.toNanos(1);
        venue.trade(10, 11, 1, MID, 1);
        firm.expect("5 8 3-1");

        assertThat(firm.sendingNanos - logonNanos).isBetween(0L, MINUTES.toNanos(1));
    }

    @Test
    void aFirmWhoseClockIsFarFromVenueTimeIsAnsweredInItsOwn() {
        firmsClockErrorNanos = HOURS.toNanos(1);
        Firm firm = new Firm(FIRM, PASSWORD, logon -> {});
        firm.expect("3 A", "4 2 1 40");

        assertThat(Math.abs(firm.sendingNanos - venue.epochNanos() - firmsClockErrorNanos))
                .isLessThan(MINUTES.toNanos(1));
    }

    @Test
    void aRejectedReportComesAgainUnderANewNumberButNotForEver() {
        Firm firm = new Firm(FIRM, PASSWORD, logon -> {});
        firm.expect("3 A", "4 2 1 40");
        venue.trade(10, 11, 1, MID, 1);
        firm.expect("5 8 3-1");

        firm.reject(5, Fix.BAD_SENDING_TIME);
        firm.expect("6 8 repeat 3-1");
        firm.reject(6, Fix.BAD_SENDING_TIME);
        firm.expect("7 8 repeat 3-1");
        firm.reject(7, 99);
        venue.run(100);
        firm.expect();
        assertThat(venue.frontEnds.get(0).admin.status()).containsEntry("reports_rejected", 3L);
    }

    @Test
    void aRejectCountsThoughItComesLongAfterTheVenueHasGivenTheFirmUp() {
        Firm firm = new Firm(FIRM, PASSWORD, logon -> {});
        firm.expect("3 A", "4 2 1 40");
        firm.resend(1, 1);
        firm.expect("1 BA again Deposit", "5 1 RECEIPT-5", "6 1 ALIVE", "7 0", "8 5 no heartbeat");
        venue.run(30_000);
        firm.reject(1, Fix.BAD_SENDING_TIME);
        firm.link.close();
        venue.run(100);

        new Firm(FIRM, PASSWORD, logon -> logon.integer(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, 9))
                .expect("10 A", "9 BA again repeat Deposit", "10 4 again 11", "11 2 1 40");
        new Firm(FIRM, PASSWORD, logon -> logon.integer(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, 1))
                .expectOnlyReports("1 BA again Deposit", "2 8 again 2-2", "9 BA again repeat Deposit");
    }

    @Test
    void aShortResendOfAnEarlierReportDoesNotCancelARepeat() {
        Firm earlier = new Firm(FIRM, PASSWORD, logon -> logon.integer(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, 1));
        earlier.expect("3 A", "1 BA again Deposit", "2 8 again 2-2", "3 4 again 4", "4 2 1 40");
        Firm firm = new Firm(FIRM, PASSWORD, logon -> {});
        firm.expect("5 A", "6 2 1 40");
        firm.resend(1, 1);
        firm.expect("1 BA again Deposit");

        earlier.reject(2, Fix.BAD_SENDING_TIME);

        firm.expectOnlyReports("7 8 repeat 2-2");
    }

    @Test
    void aResendInPartsBringsTheSameRepeatAsAnyOther() {
        Firm earlier = new Firm(FIRM, PASSWORD, logon -> logon.integer(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, 1));
        earlier.expect("3 A", "1 BA again Deposit", "2 8 again 2-2", "3 4 again 4", "4 2 1 40");
        earlier.reject(2, Fix.BAD_SENDING_TIME);
        earlier.expect("5 8 repeat 2-2");
        Firm firm = new Firm(FIRM, PASSWORD, logon -> {});
        firm.expect("6 A", "7 2 1 40");

        firm.resend(1, 1);
        firm.expect("1 BA again Deposit");
        firm.resend(2, 3);
        firm.expect("2 8 again 2-2", "3 4 again 4");
        firm.resend(5, 5);
        firm.expect("5 8 again repeat 2-2");
    }

    @Test
    void aRejectOfTheLogonThatResetsBringsNoOldReport() {
        tradeAcrossTheReset();
        Firm firm = new Firm(LONG_LIVED_FIRM, PASSWORD, logon -> logon.integer(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, 1));
        firm.expect("3 A", "1 4 again 2", "2 8 again 5-1", "3 4 again 4", "4 2 1 40");

        firm.reject(1, Fix.BAD_SENDING_TIME);

        firm.expectOnlyReports();
    }

    @Test
    void aResendThatIsUnderWayDoesNotCancelARepeat() {
        Firm firm = new Firm(FIRM, PASSWORD, logon -> {});
        firm.expect("3 A", "4 2 1 40");
        venue.trade(10, 11, 1, MID, 1);
        firm.expect("5 8 3-1");

        // The engine keeps 5 until its gap is filled, rejects it then, and ignores the copy that ends the resend.
        venue.replicas.forEach(replica -> replica.replaySteps = 50);
        firm.resend(1, 0);
        firm.reject(5, 99);

        firm.expectOnlyReports("1 BA again Deposit", "2 8 again 2-2", "5 8 again 3-1", "6 8 repeat 3-1");
    }

    @Test
    void aRepeatOfWhatIsNoLongerRetainedIsAGapFill() {
        Firm firm = new Firm(FIRM, PASSWORD, logon -> {});
        firm.expect("3 A", "4 2 1 40");
        firm.reject(1, 99);
        firm.expect("5 BA repeat Deposit");
        venue.trade(10, 11, 1, MID, 1);
        venue.replicas.forEach(replica -> replica.oldestRetained = 2);
        venue.restartFrontEnds();

        Firm back = new Firm(FIRM, PASSWORD, logon -> logon.integer(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, 5));
        back.expect("7 A", "5 4 again 6", "6 8 again 3-1", "7 4 again 8");
        new Firm(FIRM, PASSWORD, logon -> logon.integer(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, 6))
                .expectOnlyReports("6 8 again 3-1");
    }

    @Test
    void aFirmThatWasResetButDidNotCountTheLogonGetsNoReportTwice() {
        tradeAcrossTheReset();
        Firm firm = new Firm(LONG_LIVED_FIRM, PASSWORD, logon -> {});
        firm.expect("3 A", "4 2 1 40");
        firm.resend(1, 0);

        firm.expect("1 4 again 2", "2 8 again 5-1", "3 4 again 4", "4 4 again 5");
    }

    @Test
    void aResetThatAFailoverCutsShortIsMadeAgain() {
        tradeAcrossTheReset();
        Firm firm = new Firm(LONG_LIVED_FIRM, PASSWORD, logon -> logon.integer(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, LAST));
        firm.expect(LAST + 1 + " A", LAST + " 8 again 4-1", LAST + 2 + " 2 1 40", LAST + 3 + " 1 RESET");
        venue.restartFrontEnds();

        firm = new Firm(LONG_LIVED_FIRM, PASSWORD, logon -> {});
        firm.expect("4 A", "5 2 1 40");
        firm.send(Fix.LOGOUT, body -> body.text(Tag.TEXT, "MsgSeqNum too low, expecting " + (LAST + 4) + " but"));
        firm.expect("closed");
        firm = new Firm(LONG_LIVED_FIRM, PASSWORD, logon -> {});
        firm.expect(LAST + 4 + " A", LAST + 5 + " 2 1 40", LAST + 6 + " 1 RESET");
        firm.send(Fix.HEARTBEAT, body -> body.text(Tag.TEST_REQ_ID, "RESET"));
        firm.expect("1 A", "2 8 5-1", "3 4 4", "4 4 5", "5 4 6", "6 4 7", "7 0");
    }

    @Test
    void aReportThatIsRejectedJustBeforeTheResetIsRepeatedAfterIt() {
        tradeAcrossTheReset();
        Firm firm = new Firm(LONG_LIVED_FIRM, PASSWORD, logon -> logon.integer(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, LAST));
        firm.expect(LAST + 1 + " A", LAST + " 8 again 4-1", LAST + 2 + " 2 1 40", LAST + 3 + " 1 RESET");
        firm.reject(LAST, 99);
        firm.send(Fix.HEARTBEAT, body -> body.text(Tag.TEST_REQ_ID, "RESET"));

        firm.expect("1 A", "2 8 5-1", "3 4 4", "4 8 repeat 4-1", "5 0");
    }

    @Test
    void soIsTheVeryLastIfTheFirmLogsOnAgainFirst() {
        tradeAcrossTheReset();
        Firm firm = new Firm(LONG_LIVED_FIRM, PASSWORD, logon -> logon.integer(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, LAST));
        firm.expect(LAST + 1 + " A", LAST + " 8 again 4-1", LAST + 2 + " 2 1 40", LAST + 3 + " 1 RESET");
        firm.reject(LAST, Fix.BAD_SENDING_TIME);
        venue.run(100);

        firm = new Firm(LONG_LIVED_FIRM, PASSWORD, logon -> logon.integer(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, LAST + 4));
        firm.expect(LAST + 4 + " A", LAST + 5 + " 2 1 40", LAST + 6 + " 1 RESET");
        firm.send(Fix.HEARTBEAT, body -> body.text(Tag.TEST_REQ_ID, "RESET"));
        firm.expectOnlyReports("2 8 5-1", "4 8 repeat 4-1");
    }

    @Test
    void thousandsOfRejectsAreReadThoughNothingCanBeSequenced() {
        int rejects = 10_000;
        for (int count = 0; count < rejects; count++) {
            venue.trade(10 + count % 2, 11 - count % 2, 1, MID, 1);
        }
        Firm firm = new Firm(FIRM, PASSWORD, logon -> logon.integer(Tag.HEART_BT_INT, 3_600));
        firm.expect(rejects + 3 + " A", rejects + 4 + " 2 1 40");
        ScriptedFrontEnd frontEnd = venue.frontEnds.get(0);
        frontEnd.uncommittedBytes = 1 << 20;
        LongStream.rangeClosed(1, rejects).forEach(number -> firm.reject(number, Fix.BAD_SENDING_TIME));
        venue.runUntil(
                "every Reject",
                () -> frontEnd.admin.status().get("reports_rejected").equals((long) rejects));
        firm.link.close();
        frontEnd.uncommittedBytes = 0;

        venue.runUntil(
                "every repeat", () -> venue.stream(Channel.CLEARING, FIRM).size() == 2 * rejects + 4);
    }

    @Test
    void aFirmIsSentAwayOnlyIfAnotherFrontEndMayBeBetter() {
        Firm firm = new Firm(FIRM, PASSWORD, logon -> logon.integer(Tag.HEART_BT_INT, 30));
        firm.expect("3 A", "4 2 1 40");
        venue.frontEnds.forEach(frontEnd -> frontEnd.network.bytesPerStep = 0);
        venue.run(4_000);
        firm.expect();

        venue.frontEnds.get(1).network.bytesPerStep = Integer.MAX_VALUE;
        venue.run(1_000);
        assertThat(firm.heard).containsExactly("closed");
    }

    @Test
    void aLogonThatExpectsMoreThanThereIsNeverClimbsThere() {
        for (int attempt = 0; attempt < 5; attempt++) {
            new Firm(FIRM, PASSWORD, logon -> logon.integer(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, 5))
                    .expect("0 5 " + NOT_REACHED, "closed");
        }
    }

    @Test
    void whatIsNoLongerRetainedIsNeverGapFilled() {
        venue.replicas.forEach(replica -> replica.oldestRetained = 2);
        Firm firm = new Firm(FIRM, PASSWORD, logon -> {});
        firm.expect("3 A", "4 2 1 40");
        firm.resend(1, 0);
        firm.expect("0 3 messages before 2 are no longer retained", "closed");
    }

    @Test
    void onlyAClearingSessionWithItsPasswordGetsAnything() {
        new Firm(OTHER_FIRM, "guess", logon -> {}).expect("0 3 wrong session or password", "closed");
        new Firm(10, PASSWORD, logon -> {})
                .expect("0 3 wrong session or password: a trader logs on to TargetCompID MERIDIAN-ORDERS", "closed");
        new Firm(FIRM, PASSWORD, logon -> logon.character(Tag.RESET_SEQ_NUM_FLAG, 'Y'))
                .expect("0 3 message numbers are for life: log on without ResetSeqNumFlag", "closed");
    }

    @Test
    void noFillFromAfterAChangeOfPasswordReachesTheOldOne() {
        Firm firm = new Firm(FIRM, PASSWORD, logon -> {});
        Firm other = new Firm(OTHER_FIRM, PASSWORD, logon -> {});
        firm.expect("3 A", "4 2 1 40");
        other.expect("3 A", "4 2 1 40");

        venue.changePassword(FIRM, "brand.new");
        venue.trade(10, 11, 1, MID, 1);

        firm.expect("closed");
        other.expect("5 8 3-2");
    }

    @Test
    void aDisabledSessionGetsNoMoreFillsAndCannotLogOn() {
        Firm firm = new Firm(FIRM, PASSWORD, logon -> {});
        firm.expect("3 A", "4 2 1 40");

        venue.disableSession(FIRM, true);
        venue.trade(10, 11, 1, MID, 1);

        firm.expect("closed");
        new Firm(FIRM, PASSWORD, logon -> {}).expect("0 3 the session is disabled", "closed");
    }
}
