package meridian.harness.feeds;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static meridian.harness.feeds.Listings.MID;
import static meridian.harness.feeds.Listings.PASSWORD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import meridian.client.dropcopy.DropCopyClient;
import meridian.client.dropcopy.ReportClient;
import meridian.protocol.Channel;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.Tag;
import meridian.protocol.sbe.SessionKind;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

class DropCopyTest extends DropCopyScene {
    @Test
    void aFirmGetsExactlyItsOwnFillsAcrossAFreezeAndARestartedFrontEnd() {
        List<DirectBuffer> fills = new ArrayList<>();
        DropCopyClient client = new DropCopyClient(
                venue,
                venue,
                frontEnds,
                FIRM,
                PASSWORD,
                1,
                (number, fill, offset, length) -> fills.add(ScriptedVenue.copy(fill, offset, length)));
        venue.clients.add(client);
        tradeFor(100);
        ScriptedFrontEnd first = venue.frontEndAt(client.replica());
        first.frozen = true;
        tradeFor(2_500);
        assertThat(client.replica()).isNotEqualTo(first.address());

        first.stop();
        venue.run(5);
        first.frozen = false;
        first.start();
        venue.frontEndAt(client.replica()).stop();
        tradeFor(300);

        List<DirectBuffer> expected = reportsOf(FIRM);
        expected.remove(0); // The deposit is no fill.
        venue.runUntil("every fill", () -> fills.size() >= expected.size());
        assertThat(fills).hasSizeGreaterThan(500).isEqualTo(expected);
    }

    @Test
    void aFirmWhoseLastFillIsOlderThanTheArchiveStartsAgainFromIt() {
        new Firm(FIRM, PASSWORD, logon -> {}).expect("3 A");
        venue.trade(10, 11, 1, MID, 1);
        venue.replicas.forEach(replica -> replica.oldestRetained = 4);
        venue.restartFrontEnds();

        assertThat(newsOfAClientWith(PASSWORD, 3)).containsExactly("a fill");
    }

    @Test
    void alsoWhileAnArchiveIsAway() {
        venue.replicas.forEach(replica -> replica.lacksAnArchive = true);

        aFirmWhoseLastFillIsOlderThanTheArchiveStartsAgainFromIt();
    }

    @Test
    void butAFillThatItMayHaveIsWaitedFor() {
        logOnThreeTimesAndRetainFrom(5);
        venue.replicas.forEach(replica -> replica.lacksAnArchive = true);
        Firm firm = new Firm(FIRM, PASSWORD, logon -> logon.integer(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, 2));
        venue.run(700);
        firm.expect("6 A");

        venue.replicas.forEach(replica -> replica.oldestRetained = 1);
        venue.run(300);
        assertThat(firm.heard).first().asString().startsWith("2 ").doesNotStartWith("2 4");
    }

    @Test
    void andSoIsARepeat() {
        Firm firm = new Firm(FIRM, PASSWORD, logon -> {});
        firm.expect("3 A");
        firm.reject(1, 99);
        firm.expect("4 BA repeat Deposit");
        venue.trade(10, 11, 1, MID, 1);
        venue.replicas.forEach(replica -> replica.oldestRetained = 5);
        venue.replicas.forEach(replica -> replica.lacksAnArchive = true);
        venue.restartFrontEnds();
        Firm returned = new Firm(FIRM, PASSWORD, logon -> logon.integer(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, 4));
        venue.run(700);

        venue.replicas.forEach(replica -> replica.oldestRetained = 1);
        venue.run(300);
        assertThat(returned.heard).contains("4 BA again repeat Deposit");
    }

    @Test
    void andSoDoesAnEngineButNeverPastAFill() {
        logOnThreeTimesAndRetainFrom(5);

        new Firm(FIRM, PASSWORD, logon -> logon.integer(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, 3))
                .expect("6 A", "3 4 again 5", "5 4 again 6", "6 4 again 7");
        new Firm(FIRM, PASSWORD, logon -> logon.integer(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, 2))
                .expect("7 A", "0 3 messages before 5 are no longer retained", "closed");
    }

    @Test
    void norPastTheEndOfTheResend() {
        logOnThreeTimesAndRetainFrom(5);
        Firm firm = new Firm(FIRM, PASSWORD, logon -> {});
        firm.expect("6 A");

        firm.resend(3, 3);
        firm.expect("3 4 again 4");
        venue.trade(10, 11, 1, MID, 1);
        firm.expect("7 8 3-1");
    }

    @Test
    void aRepeatThatHasExpiredWithItsReportStopsNoEngine() {
        Firm firm = new Firm(FIRM, PASSWORD, logon -> {});
        firm.expect("3 A");
        firm.reject(1, 99);
        firm.expect("4 BA repeat Deposit");
        venue.trade(10, 11, 1, MID, 1);
        venue.replicas.forEach(replica -> replica.oldestRetained = 5);
        venue.restartFrontEnds();

        new Firm(FIRM, PASSWORD, logon -> logon.integer(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, 3))
                .expect("6 A", "3 4 again 5", "5 8 again 3-1", "6 4 again 7");
    }

    @Test
    void norTheLibrary() {
        Firm firm = new Firm(FIRM, PASSWORD, logon -> {});
        firm.expect("3 A");
        firm.reject(1, 99);
        firm.expect("4 BA repeat Deposit");
        venue.trade(10, 11, 1, MID, 1);
        venue.replicas.forEach(replica -> replica.oldestRetained = 5);
        venue.restartFrontEnds();

        assertThat(newsOfAClientWith(PASSWORD, 3)).containsExactly("a fill");
    }

    @Test
    void evenIfMoreExpiresMeanwhile() {
        logOnThreeTimesAndRetainFrom(4);
        venue.replicas.forEach(replica -> replica.replaySteps = 20);
        Firm firm = new Firm(FIRM, PASSWORD, logon -> logon.integer(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, 3));
        venue.runUntil(
                "the question about number 4",
                () -> venue.replicas.stream().anyMatch(replica -> replica.lastReplayFrom == 4));
        venue.replicas.forEach(replica -> replica.oldestRetained = 5);

        firm.expect("6 A", "3 4 again 4", "4 4 again 5", "5 4 again 6", "6 4 again 7");
    }

    private void logOnThreeTimesAndRetainFrom(long number) {
        for (int logon = 3; logon <= 5; logon++) {
            new Firm(FIRM, PASSWORD, any -> {}).expect(logon + " A");
        }
        venue.replicas.forEach(replica -> replica.oldestRetained = number);
        venue.restartFrontEnds();
    }

    @Test
    void replicasThatFreezeOrAreRebuiltInTurnDisconnectNobody() {
        Firm firm = new Firm(FIRM, PASSWORD, logon -> {});
        firm.expect("3 A");
        venue.replicas.get(0).frozen = true;
        venue.list(3);
        venue.trade(10, 11, 3, MID, 1);
        firm.expect("4 8 3-1");

        venue.replicas.get(0).fence();
        venue.run(5);
        venue.replicas.get(0).frozen = false;
        venue.replicas.get(0).open();
        venue.run(200);
        venue.replicas.get(1).fence();
        venue.trade(10, 11, 1, MID, 1);
        firm.expect("5 8 4-1");
        firm.resend(2, 2);
        firm.expect("2 8 again 2-2");
    }

    /** The first replica is slow to check the password, and the other is frozen, so the fill is sent on neither link. */
    @Test
    void aFillThatComesBeforeANewReplicaHasSeenThePasswordIsNotLost() {
        Firm firm = new Firm(FIRM, PASSWORD, logon -> {});
        firm.expect("3 A");
        venue.replicas.get(0).fence();
        venue.run(5);
        venue.replicas.get(0).lookSteps = 300;
        venue.replicas.get(0).open();
        venue.run(150);
        venue.replicas.get(1).fence();
        venue.trade(10, 11, 1, MID, 1);
        venue.run(20);
        venue.replicas.get(0).lookSteps = 1;

        firm.expectOnlyReports("4 8 3-1");
    }

    @Test
    void aFirmGoesOnAfterAChangeThatLeavesItsPasswordAsItWas() {
        Firm firm = new Firm(FIRM, PASSWORD, logon -> {});
        firm.expect("3 A");
        venue.changePassword(FIRM, PASSWORD);
        venue.trade(10, 11, 1, MID, 1);
        firm.expect("4 8 3-1");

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
    void aFirmThatMeasuresItsLagMayAskAnyNumberOfTimes() {
        Firm firm = new Firm(FIRM, PASSWORD, logon -> {});
        firm.expect("3 A");
        for (int count = 0; count < 40; count++) {
            firm.send(Fix.TEST_REQUEST, body -> body.text(Tag.TEST_REQ_ID, Fix.AS_OF));
        }
        venue.run(900);

        assertThat(firm.heard).isNotEmpty().allMatch(message -> message.endsWith(" 0 AS_OF"));
    }

    @Test
    void aResendRepeatsReportsAndGapFillsSessionMessages() {
        Firm firm = new Firm(FIRM, PASSWORD, logon -> {});
        firm.expect("3 A");
        firm.send(Fix.TEST_REQUEST, body -> body.text(Tag.TEST_REQ_ID, "ping"));
        firm.expect("4 0 ping");
        firm.resend(2, 3);
        firm.expect("2 8 again 2-2", "3 4 again 4");
        venue.trade(10, 11, 1, MID, 1);
        firm.expect("5 8 3-1");
        firm.resend(4, 0);
        firm.expect("4 4 again 5", "5 8 again 3-1");
        firm.send(Fix.LOGOUT, body -> {});
        firm.expect("6 1 RECEIPT-6", "7 5 as requested", "closed");
    }

    @Test
    void aLogonEndsTheConnectionBeforeIt() {
        Firm primary = new Firm(FIRM, PASSWORD, logon -> {});
        primary.expect("3 A");
        new Firm(FIRM, PASSWORD, logon -> {}).expect("4 A");
        primary.expect("0 3 the session has logged on through another connection", "closed");
    }

    @Test
    void aSilentFirmIsSentHeartbeatsThenTestedThenLoggedOut() {
        Firm firm = new Firm(FIRM, PASSWORD, logon -> {});
        firm.expect("3 A");
        firm.send(Fix.HEARTBEAT, body -> {});
        firm.expect("4 1 RECEIPT-4", "5 1 ALIVE", "6 0", "7 5 no heartbeat", "closed");
    }

    @Test
    void aFirmThatMayYetAskForAResendIsSentNoLogoutToCount() {
        new Firm(FIRM, PASSWORD, logon -> {})
                .expect("3 A", "4 1 RECEIPT-4", "5 1 ALIVE", "6 0", "0 3 no heartbeat", "closed");
    }

    @Test
    void aWrongWallClockDoesNotShowInSendingTime() {
        Firm firm = new Firm(FIRM, PASSWORD, logon -> {});
        firm.expect("3 A");
        long logonNanos = firm.sendingNanos;
        venue.frontEnds.get(0).wallClockErrorNanos = HOURS.toNanos(1);
        venue.trade(10, 11, 1, MID, 1);
        firm.expect("4 8 3-1");

        assertThat(firm.sendingNanos - logonNanos).isBetween(0L, MINUTES.toNanos(1));
    }

    @Test
    void aFirmWhoseClockIsFarFromVenueTimeIsAnsweredInItsOwn() {
        firmsClockErrorNanos = HOURS.toNanos(1);
        Firm firm = new Firm(FIRM, PASSWORD, logon -> {});
        firm.expect("3 A");

        assertThat(Math.abs(firm.sendingNanos - venue.epochNanos() - firmsClockErrorNanos))
                .isLessThan(MINUTES.toNanos(1));
    }

    @Test
    void aRejectedReportComesAgainUnderANewNumberButNotForEver() {
        Firm firm = new Firm(FIRM, PASSWORD, logon -> {});
        firm.expect("3 A");
        venue.trade(10, 11, 1, MID, 1);
        firm.expect("4 8 3-1");

        firm.reject(4, Fix.BAD_SENDING_TIME);
        firm.expect("5 8 repeat 3-1");
        firm.reject(5, Fix.BAD_SENDING_TIME);
        firm.expect("6 8 repeat 3-1");
        firm.reject(6, 99);
        venue.run(100);
        firm.expect();
        assertThat(venue.frontEnds.get(0).admin.status()).containsEntry("reports_rejected", 3L);
    }

    @Test
    void aRejectCountsThoughItComesLongAfterTheVenueHasGivenTheFirmUp() {
        Firm firm = new Firm(FIRM, PASSWORD, logon -> {});
        firm.expect("3 A");
        firm.resend(1, 1);
        firm.expect("1 BA again Deposit", "4 1 RECEIPT-4", "5 1 ALIVE", "6 0", "7 5 no heartbeat");
        venue.run(30_000);
        firm.reject(1, Fix.BAD_SENDING_TIME);
        firm.link.close();
        venue.run(100);

        new Firm(FIRM, PASSWORD, logon -> logon.integer(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, 8))
                .expect("9 A", "8 BA again repeat Deposit", "9 4 again 10");
        new Firm(FIRM, PASSWORD, logon -> logon.integer(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, 1))
                .expectOnlyReports("1 BA again Deposit", "2 8 again 2-2", "8 BA again repeat Deposit");
    }

    @Test
    void aShortResendOfAnEarlierReportDoesNotCancelARepeat() {
        Firm earlier = new Firm(FIRM, PASSWORD, logon -> logon.integer(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, 1));
        earlier.expect("3 A", "1 BA again Deposit", "2 8 again 2-2", "3 4 again 4");
        Firm firm = new Firm(FIRM, PASSWORD, logon -> {});
        firm.expect("4 A");
        firm.resend(1, 1);
        firm.expect("1 BA again Deposit");

        earlier.reject(2, Fix.BAD_SENDING_TIME);

        firm.expectOnlyReports("5 8 repeat 2-2");
    }

    @Test
    void aResendInPartsBringsTheSameRepeatAsAnyOther() {
        Firm earlier = new Firm(FIRM, PASSWORD, logon -> logon.integer(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, 1));
        earlier.expect("3 A", "1 BA again Deposit", "2 8 again 2-2", "3 4 again 4");
        earlier.reject(2, Fix.BAD_SENDING_TIME);
        earlier.expect("4 8 repeat 2-2");
        Firm firm = new Firm(FIRM, PASSWORD, logon -> {});
        firm.expect("5 A");

        firm.resend(1, 1);
        firm.expect("1 BA again Deposit");
        firm.resend(2, 3);
        firm.expect("2 8 again 2-2", "3 4 again 4");
        firm.resend(4, 4);
        firm.expect("4 8 again repeat 2-2");
    }

    @Test
    void aRejectOfTheLogonThatResetsBringsNoOldReport() {
        tradeAcrossTheReset();
        Firm firm = new Firm(LONG_LIVED_FIRM, PASSWORD, logon -> logon.integer(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, 1));
        firm.expect("3 A", "1 4 again 2", "2 8 again 5-1", "3 4 again 4");

        firm.reject(1, Fix.BAD_SENDING_TIME);

        firm.expectOnlyReports();
    }

    @Test
    void aResendThatIsUnderWayDoesNotCancelARepeat() {
        Firm firm = new Firm(FIRM, PASSWORD, logon -> {});
        firm.expect("3 A");
        venue.trade(10, 11, 1, MID, 1);
        firm.expect("4 8 3-1");

        // The engine keeps 4 until its gap is filled, rejects it then, and ignores the copy that ends the resend.
        venue.replicas.forEach(replica -> replica.replaySteps = 50);
        firm.resend(1, 0);
        firm.reject(4, 99);

        firm.expectOnlyReports("1 BA again Deposit", "2 8 again 2-2", "4 8 again 3-1", "5 8 repeat 3-1");
    }

    @Test
    void aRepeatOfWhatIsNoLongerRetainedIsAGapFill() {
        Firm firm = new Firm(FIRM, PASSWORD, logon -> {});
        firm.expect("3 A");
        firm.reject(1, 99);
        firm.expect("4 BA repeat Deposit");
        venue.trade(10, 11, 1, MID, 1);
        venue.replicas.forEach(replica -> replica.oldestRetained = 2);
        venue.restartFrontEnds();

        Firm back = new Firm(FIRM, PASSWORD, logon -> logon.integer(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, 4));
        back.expect("6 A", "4 4 again 5", "5 8 again 3-1", "6 4 again 7");
        new Firm(FIRM, PASSWORD, logon -> logon.integer(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, 5))
                .expectOnlyReports("5 8 again 3-1");
    }

    @Test
    void aFirmThatWasResetButDidNotCountTheLogonGetsNoReportTwice() {
        tradeAcrossTheReset();
        Firm firm = new Firm(LONG_LIVED_FIRM, PASSWORD, logon -> {});
        firm.expect("3 A");
        firm.resend(1, 0);

        firm.expect("1 4 again 2", "2 8 again 5-1", "3 4 again 4");
    }

    @Test
    void aResetThatAFailoverCutsShortIsMadeAgain() {
        tradeAcrossTheReset();
        Firm firm = new Firm(LONG_LIVED_FIRM, PASSWORD, logon -> logon.integer(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, LAST));
        firm.expect(LAST + 1 + " A", LAST + " 8 again 4-1", LAST + 2 + " 1 RESET");
        venue.restartFrontEnds();

        firm = new Firm(LONG_LIVED_FIRM, PASSWORD, logon -> {});
        firm.expect("4 A");
        firm.send(Fix.LOGOUT, body -> body.text(Tag.TEXT, "MsgSeqNum too low, expecting " + (LAST + 3) + " but"));
        firm.expect("closed");
        firm = new Firm(LONG_LIVED_FIRM, PASSWORD, logon -> {});
        firm.expect(LAST + 3 + " A", LAST + 4 + " 1 RESET");
        firm.send(Fix.HEARTBEAT, body -> body.text(Tag.TEST_REQ_ID, "RESET"));
        firm.expect("1 A", "2 8 5-1", "3 4 4", "4 4 5", "5 4 6");
    }

    @Test
    void aReportThatIsRejectedJustBeforeTheResetIsRepeatedAfterIt() {
        tradeAcrossTheReset();
        Firm firm = new Firm(LONG_LIVED_FIRM, PASSWORD, logon -> logon.integer(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, LAST));
        firm.expect(LAST + 1 + " A", LAST + " 8 again 4-1", LAST + 2 + " 1 RESET");
        firm.reject(LAST, 99);
        firm.send(Fix.HEARTBEAT, body -> body.text(Tag.TEST_REQ_ID, "RESET"));

        firm.expect("1 A", "2 8 5-1", "3 4 4", "4 8 repeat 4-1");
    }

    @Test
    void soIsTheVeryLastIfTheFirmLogsOnAgainFirst() {
        tradeAcrossTheReset();
        Firm firm = new Firm(LONG_LIVED_FIRM, PASSWORD, logon -> logon.integer(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, LAST));
        firm.expect(LAST + 1 + " A", LAST + " 8 again 4-1", LAST + 2 + " 1 RESET");
        firm.reject(LAST, Fix.BAD_SENDING_TIME);
        venue.run(100);

        firm = new Firm(LONG_LIVED_FIRM, PASSWORD, logon -> logon.integer(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, LAST + 3));
        firm.expect(LAST + 3 + " A", LAST + 4 + " 1 RESET");
        firm.send(Fix.HEARTBEAT, body -> body.text(Tag.TEST_REQ_ID, "RESET"));
        // Its own numbers have begun again, so the venue cannot know what else it has rejected.
        firm.expectOnlyReports("2 8 5-1", "4 8 repeat 4-1", "6 BA repeat Deposit", "7 8 repeat 3-1", "8 8 repeat 4-1");
    }

    @Test
    void aBusinessRejectThatIsLostWithItsFrontEndCountsOnce() {
        Firm firm = new Firm(FIRM, PASSWORD, logon -> logon.integer(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, 1));
        firm.expect("3 A", "1 BA again Deposit", "2 8 again 2-2", "3 4 again 4");
        firm.send(Fix.BUSINESS_REJECT, body -> body.integer(Tag.REF_SEQ_NUM, 2));
        firm.expect("4 8 repeat 2-2");
        firm.send(Fix.BUSINESS_REJECT, body -> body.integer(Tag.REF_SEQ_NUM, 1));
        venue.restartFrontEnds();

        firmsLastNumber = 3;
        firm = new Firm(FIRM, PASSWORD, logon -> {});
        firm.expect("5 A", "6 2 3 3");
        firm.rejectAgain(2, 2);
        firm.rejectAgain(3, 1);
        firm.expectOnlyReports("7 BA repeat Deposit");
        firm.send(Fix.BUSINESS_REJECT, body -> body.integer(Tag.REF_SEQ_NUM, 7));
        venue.restartFrontEnds();

        firmsLastNumber = 5;
        firm = new Firm(FIRM, PASSWORD, logon -> {});
        firm.expect("8 A", "9 2 5 5");
        firm.rejectAgain(2, 2);
        firm.rejectAgain(3, 1);
        firm.rejectAgain(5, 7);
        firm.expectOnlyReports();
    }

    @Test
    void evenFromBeforeAReset() {
        tradeAcrossTheReset();
        firmsLastNumber = 9;
        Firm firm =
                new Firm(LONG_LIVED_FIRM, PASSWORD, logon -> logon.integer(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, LAST + 1));
        firm.expect(LAST + 1 + " A", LAST + 2 + " 2 1 9", LAST + 3 + " 1 RESET");
        firm.rejectAgain(9, LAST);
        firm.send(Fix.HEARTBEAT, body -> body.text(Tag.TEST_REQ_ID, "RESET"));

        firm.expectOnlyReports("2 8 5-1", "4 8 repeat 4-1");
    }

    @Test
    void andBehindOneWhoseReportIsNoLongerRetained() {
        venue.replicas.forEach(replica -> replica.oldestRetained = 2);
        firmsLastNumber = 3;
        Firm firm = new Firm(FIRM, PASSWORD, logon -> {});
        firm.expect("3 A", "4 2 1 3");
        firm.rejectAgain(2, 1);
        firm.rejectAgain(3, 2);

        firm.expectOnlyReports("6 8 repeat 2-2");
    }

    @Test
    void thousandsOfRejectsAreReadThoughNothingCanBeSequenced() {
        int rejects = 10_000;
        for (int count = 0; count < rejects; count++) {
            venue.trade(10 + count % 2, 11 - count % 2, 1, MID, 1);
        }
        Firm firm = new Firm(FIRM, PASSWORD, logon -> logon.integer(Tag.HEART_BT_INT, 3_600));
        firm.expect(rejects + 3 + " A");
        ScriptedFrontEnd frontEnd = venue.frontEnds.get(0);
        frontEnd.uncommittedBytes = 1 << 20;
        LongStream.rangeClosed(1, rejects).forEach(number -> firm.reject(number, Fix.BAD_SENDING_TIME));
        venue.runUntil(
                "every Reject",
                () -> frontEnd.admin.status().get("reports_rejected").equals((long) rejects));
        firm.link.close();
        frontEnd.uncommittedBytes = 0;

        venue.runUntil(
                "every repeat", () -> venue.stream(Channel.CLEARING, FIRM).size() == 2 * rejects + 3);
    }

    @Test
    void aFirmsNumbersMayStartAnywhereAndItNeedNotResend() {
        firmsLastNumber = 100_000;
        Firm firm = new Firm(FIRM, PASSWORD, logon -> {});
        firm.expect("3 A", "4 2 34465 100000");
        firm.send(Fix.TEST_REQUEST, body -> body.text(Tag.TEST_REQ_ID, "ping"));
        firm.expect("5 0 ping");
        firm.resend(2, 2);
        firm.expect("2 8 again 2-2");
    }

    @Test
    void aFirmIsSentAwayOnlyIfAnotherFrontEndMayBeBetter() {
        Firm firm = new Firm(FIRM, PASSWORD, logon -> logon.integer(Tag.HEART_BT_INT, 30));
        firm.expect("3 A");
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
    void theLibrarysNumbersNeverRunOut() {
        venue.openSession(4, SessionKind.Clearing);
        venue.openTrader(12, 4, 1_000_000_000_000L);
        venue.earlierClearingMessages = Integer.MAX_VALUE - 200;
        venue.restartFrontEnds();
        List<Long> numbers = new ArrayList<>();
        for (int count = 0; count < 400; count++) {
            venue.trade(12, 11, 1, MID, 1);
        }
        long first = venue.earlierClearingMessages + 1;
        venue.clients.add(new DropCopyClient(
                venue, venue, frontEnds, 4, PASSWORD, first, (number, fill, offset, length) -> numbers.add(number)));
        venue.runUntil("every fill", () -> numbers.size() == 400);

        assertThat(numbers)
                .isEqualTo(
                        LongStream.rangeClosed(first + 1, first + 400).boxed().toList());
    }

    @Test
    void whatIsNoLongerRetainedIsNeverGapFilled() {
        venue.replicas.forEach(replica -> replica.oldestRetained = 2);
        Firm firm = new Firm(FIRM, PASSWORD, logon -> {});
        firm.expect("3 A");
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
        firm.expect("3 A");
        other.expect("3 A");

        venue.changePassword(FIRM, "brand.new");
        venue.trade(10, 11, 1, MID, 1);

        firm.expect("closed");
        other.expect("4 8 3-2");
    }

    @Test
    void aDisabledSessionGetsNoMoreFillsAndCannotLogOn() {
        Firm firm = new Firm(FIRM, PASSWORD, logon -> {});
        firm.expect("3 A");

        venue.disableSession(FIRM, true);
        venue.trade(10, 11, 1, MID, 1);

        firm.expect("closed");
        new Firm(FIRM, PASSWORD, logon -> {}).expect("0 3 the session is disabled", "closed");
    }

    @Test
    void oneFirmCannotTakeAllTheConnections() {
        for (int count = 0; count < 8; count++) {
            ReportClient recovery = new ReportClient(venue, venue, frontEnds.subList(0, 1), FIRM, PASSWORD);
            venue.clients.add(recovery);
            venue.runUntil("the Logon", recovery::connected);
        }

        firmsTarget = Fix.RECOVERY;
        new Firm(FIRM, PASSWORD, logon -> {}).expect("0 3 this session has 8 connections here already", "closed");
        firmsTarget = Fix.VENUE;
        new Firm(OTHER_FIRM, PASSWORD, logon -> {}).expect("3 A");
    }

    @Test
    void theLibraryGivesUpOnAWrongPassword() {
        assertThat(newsOfAClientWith("guess")).containsExactly("wrong session or password");
    }

    @Test
    void theLibraryGivesUpOnWhatNoReplicaRetains() {
        venue.replicas.forEach(replica -> replica.oldestRetained = 2);

        assertThat(newsOfAClientWith(PASSWORD)).containsExactly("messages before 2 are no longer retained");
    }

    @Test
    void butNotOnWhatOneReplicaStillHas() {
        for (ScriptedReplica forgetful : venue.replicas) {
            venue.replicas.forEach(replica -> replica.oldestRetained = replica == forgetful ? 2 : 1);
            assertThat(newsOfAClientWith(PASSWORD)).containsExactly("a deposit", "a fill");
        }
    }

    @Test
    void norOnWhatCannotBeHadJustNow() {
        venue.replicas.forEach(replica -> replica.isAtHand = firm -> false);
        List<String> news = newsOfAClientWith(PASSWORD);
        venue.run(10_000);
        assertThat(news).isEmpty();

        venue.replicas.forEach(replica -> replica.isAtHand = firm -> true);
        venue.runUntil("the fills", () -> news.size() == 2);
        assertThat(news).containsExactly("a deposit", "a fill");
    }

    @Test
    void theLibraryGivesUpWhenTheVenuesNumbersAreBehindItsOwn() {
        assertThat(newsOfAClientWith(PASSWORD, 10)).containsExactly(NOT_REACHED);
    }

    @Test
    void aListenerThatClosesTheLibraryIsNotCalledAgain() {
        venue.trade(10, 11, 1, MID, 1);
        List<Long> heard = new ArrayList<>();
        DropCopyClient[] client = new DropCopyClient[1];
        client[0] = new DropCopyClient(venue, venue, frontEnds, FIRM, PASSWORD, 1, (number, fill, offset, length) -> {
            heard.add(number);
            client[0].close();
        });
        venue.clients.add(client[0]);
        venue.run(1_000);

        assertThat(heard).containsExactly(2L);
        assertThat(client[0].nextNumber()).isEqualTo(3);
    }

    private void tradeFor(int steps) {
        for (int step = 0; step < steps; step++) {
            venue.churn(5, 2);
            venue.run(1);
        }
    }
}
