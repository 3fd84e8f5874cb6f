package meridian.harness.feeds;

import static meridian.harness.feeds.Listings.MID;
import static meridian.harness.feeds.Listings.PASSWORD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import meridian.client.dropcopy.ReportClient;
import meridian.protocol.Channel;
import meridian.protocol.ClearingStream;
import meridian.protocol.Envelope;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.Tag;
import meridian.protocol.sbe.ClearingFillEncoder;
import meridian.protocol.sbe.TimelineCause;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A firm can see that it lacks a report, and can fetch it. */
class ReportRecoveryTest extends DropCopyScene {
    private final Random random = new Random(3);

    /** F3. */
    @Test
    void aRejectThatIsLostWithItsFrontEndLeavesAHoleThatTheFirmSeesAndFills() {
        Firm firm = new Firm(FIRM, PASSWORD, logon -> logon.integer(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, 1));
        firm.expect("3 A", "1 BA again Deposit", "2 8 again 2-2", "3 4 again 4");
        assertThat(firm.reportNumbers).containsExactly(1L, 2L);
        firm.reject(2, Fix.BAD_SENDING_TIME);
        venue.restartFrontEnds();
        firm = new Firm(FIRM, PASSWORD, logon -> logon.integer(Tag.HEART_BT_INT, 30));
        firm.expect("4 A");

        ReportClient recovery = recovery(FIRM);
        assertThat(recovery.highestReportNumber()).isEqualTo(2);
        assertThat(fetch(recovery, 2, 2)).isEqualTo(reportsOf(FIRM).subList(1, 2));

        venue.trade(10, 11, 1, MID, 1);
        firm.expect("5 8 3-1");
        assertThat(firm.reportNumbers).containsExactly(3L);
    }

    @Test
    void anyRangeIsFoundAmongManySessionMessagesEvenByASessionThatIsNewer() {
        tradeInBursts();
        venue.openClearingSession(5, FIRM, "LATE");
        venue.disableSession(FIRM, true);
        List<DirectBuffer> fills = reportsOf(FIRM);
        ReportClient recovery = recovery(5);

        assertThat(fetch(recovery, 1, fills.size())).isEqualTo(fills);
        for (int attempt = 0; attempt < 40; attempt++) {
            int first = attempt == 0 ? fills.size() : 1 + random.nextInt(fills.size());
            int last = Math.min(fills.size(), first + random.nextInt(3));
            int replaysBefore = replays();
            assertThat(fetch(recovery, first, last)).isEqualTo(fills.subList(first - 1, last));
            assertThat(replays() - replaysBefore)
                    .as("reads of a stream of 100,000")
                    .isLessThan(25);
        }
    }

    @Test
    void aFetchGoesOnAtAnotherFrontEndWithNothingLostOrDoubled() {
        tradeInBursts();
        ReportClient recovery = recovery(FIRM);
        List<DirectBuffer> fetched = new ArrayList<>();
        recovery.highestReportNumber();
        ScriptedFrontEnd first = venue.frontEndAt(recovery.replica());

        long highest = recovery.fetchFrom(1, (number, report, offset, length) -> {
            fetched.add(ScriptedVenue.copy(report, offset, length));
            if (number == 100) {
                venue.beforeNextStep.add(first::stop);
            }
        });

        assertThat(recovery.replica()).isNotEqualTo(first.address());
        assertThat(fetched).hasSize((int) highest).isEqualTo(reportsOf(FIRM));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aSecondSessionsFetchGoesOnAtAnotherReplica(int frozen) {
        tradeInBursts();
        venue.openClearingSession(5, FIRM, "STANDBY");
        ReportClient recovery = recovery(5);
        recovery.highestReportNumber();
        InetSocketAddress frontEnd = recovery.replica();
        List<DirectBuffer> fetched = new ArrayList<>();

        recovery.fetchFrom(1, (number, report, offset, length) -> {
            fetched.add(ScriptedVenue.copy(report, offset, length));
            venue.replicas.get(frozen).frozen = true;
        });

        assertThat(recovery.replica()).isEqualTo(frontEnd);
        assertThat(fetched).isEqualTo(reportsOf(FIRM));
    }

    @Test
    void aFirmCannotGoOnFromBeyondALossUntilItHasFetchedFromThere() {
        loseHistoryAndTradeTwice();
        ReportClient recovery = recovery(FIRM);

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThatThrownBy(() -> fetch(recovery, 4, 4))
                    .hasMessageContaining("only through number 2: void any later ones, and then fetch from 3");
            assertThat(fetch(recovery, 1, 4)).hasSize(4);
        }
        assertThat(fetch(recovery, 3, 3)).hasSize(1);
        assertThat(fetch(recovery, 4, 4)).isEqualTo(reportsOf(FIRM).subList(3, 4));
    }

    @Test
    void eachProgramThatSharesASessionIsToldOfALoss() {
        loseHistoryAndTradeTwice();
        new Firm(FIRM, PASSWORD, logon -> logon.integer(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, 3))
                .expectOnlyReports("3 8 again 3-1-000000AB00", "4 8 again 4-1-000000AB00");

        for (String program : List.of("BOOKS", "RISK")) {
            ReportClient recovery = new ReportClient(venue, venue, frontEnds, FIRM, program, PASSWORD);
            assertThatThrownBy(() -> fetch(recovery, 4, 4)).hasMessageContaining("only through number 2");
            assertThat(fetch(recovery, 3, 3)).hasSize(1);
        }
    }

    @Test
    void andSoIsEachThatSharesAGivenName() {
        loseHistoryAndTradeTwice();
        ReportClient first = recoveryBy("BOOKS");
        fetch(first, 3, 3);
        venue.run(20);

        assertThatThrownBy(() -> fetch(recoveryBy("BOOKS"), 4, 4)).hasMessageContaining("only through number 2");
        assertThat(fetch(first, 4, 4)).hasSize(1);
    }

    @Test
    void butTheOperatorsCommandOnlyOnce() {
        loseHistoryAndTradeTwice();
        assertThatThrownBy(() -> fetch(recoveryBy(Fix.OPERATOR), 4, 4)).hasMessageContaining("only through number 2");
        fetch(recoveryBy(Fix.OPERATOR), 3, 3);
        venue.run(20);

        assertThat(fetch(recoveryBy(Fix.OPERATOR), 4, 4)).hasSize(1);
    }

    @Test
    void andSoIsEachThatSharesItsSenderCompId() {
        loseHistoryAndTradeTwice();
        fetch(recovery(FIRM), 3, 3);

        assertThatThrownBy(() -> fetch(recovery(FIRM), 4, 4)).hasMessageContaining("only through number 2");
    }

    @Test
    void oneThatNamesItsLastReportIsToldOfALossWhateverOthersOfItsNameHaveDone() {
        loseHistoryAndTradeTwice();
        fetch(recoveryBy("BOOKS"), 3, 4);
        venue.run(20);
        UnsafeBuffer lost = new UnsafeBuffer(reportsOf(FIRM).get(2));
        new ClearingFillEncoder().wrap(lost, Envelope.HEADER_BYTES).timeline(0);

        for (long number : new long[] {3, 4, 9}) {
            new ClearingFillEncoder().wrap(lost, Envelope.HEADER_BYTES).reportNumber(number);
            assertThatThrownBy(() -> fetchAfter(lost))
                    .hasMessageContaining("only through number 2: void any later ones, and then fetch from 3");
        }
    }

    @Test
    void andOfNoneIfThatReportStands() {
        loseHistoryAndTradeTwice();
        List<DirectBuffer> reports = reportsOf(FIRM);

        for (int held = 1; held <= 4; held++) {
            assertThat(fetchAfter(reports.get(held - 1))).isEqualTo(reports.subList(held, 4));
        }
    }

    private List<DirectBuffer> fetchAfter(DirectBuffer held) {
        List<DirectBuffer> fetched = new ArrayList<>();
        try (ReportClient recovery = recoveryBy("BOOKS")) {
            recovery.fetchAfter(
                    held,
                    0,
                    (number, report, offset, length) -> fetched.add(ScriptedVenue.copy(report, offset, length)));
        }
        return fetched;
    }

    @Test
    void aSecondLossDoesNotHideTheFirstFromAProgramThatHasMissedBoth() {
        loseHistoryTwiceAndBetweenTell("RISK");

        assertThatThrownBy(() -> fetch(recoveryBy("BOOKS"), 5, 5)).hasMessageContaining("only through number 2");
        ReportClient books = recoveryBy("BOOKS");
        assertThat(fetch(books, 3, 6)).hasSize(4);
        assertThat(fetch(books, 6, 6)).hasSize(1);
    }

    @Test
    void norFromOneThatHasTheNameOfAnotherWhichDealtWithTheFirst() {
        loseHistoryTwiceAndBetweenTell("RISK");

        assertThatThrownBy(() -> fetch(recoveryBy("RISK"), 5, 6)).hasMessageContaining("only through number 2");
    }

    @Test
    void aNameThatIsRememberedAndHasDealtWithTheFirstIsToldOnlyOfTheSecond() {
        loseHistoryTwiceAndBetweenTell(Fix.OPERATOR);

        assertThatThrownBy(() -> fetch(recoveryBy(Fix.OPERATOR), 6, 6)).hasMessageContaining("only through number 4");
        assertThat(fetch(recoveryBy(Fix.OPERATOR), 5, 6)).hasSize(2);
        assertThat(fetch(recoveryBy(Fix.OPERATOR), 6, 6)).hasSize(1);
        assertThatThrownBy(() -> fetch(recoveryBy("BOOKS"), 5, 5)).hasMessageContaining("only through number 2");
    }

    @Test
    void andAThirdDoesNotHideTheSecondFromIt() {
        loseHistoryTwiceAndBetweenTell(Fix.OPERATOR);
        loseHistoryAndTradeTwice(11);

        assertThatThrownBy(() -> fetch(recoveryBy(Fix.OPERATOR), 7, 7)).hasMessageContaining("only through number 4");
    }

    private void loseHistoryTwiceAndBetweenTell(String program) {
        loseHistoryAndTradeTwice();
        fetch(recoveryBy(program), 3, 4);
        venue.run(20);
        loseHistoryAndTradeTwice(9);
    }

    private ReportClient recoveryBy(String program) {
        return new ReportClient(venue, venue, frontEnds, FIRM, program, PASSWORD);
    }

    private void loseHistoryAndTradeTwice() {
        loseHistoryAndTradeTwice(0x7700_0000_00ABL << 8);
    }

    private void loseHistoryAndTradeTwice(long timeline) {
        venue.startTimeline(timeline, TimelineCause.Restored);
        venue.indexPrice(1, MID);
        venue.run(20);
        venue.trade(10, 11, 1, MID, 1);
        venue.trade(10, 11, 1, MID, 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void whatIsKeptIsFetchedWhileANodeIsAwayAndNothingIsCalledExpired(boolean isAnArchive) {
        tradeInBursts();
        long gone = ClearingStream.reportNumber(
                venue.stream(Channel.CLEARING, FIRM).get(39_999).message(), 0);
        venue.replicas.forEach(replica -> replica.oldestRetained = 40_001);
        if (isAnArchive) {
            venue.replicas.forEach(replica -> replica.lacksAnArchive = true);
        } else {
            venue.replicas.get(0).fence();
        }
        ReportClient recovery = recovery(FIRM);

        assertThat(fetch(recovery, gone + 1, gone + 1)).hasSize(1);
        assertThatThrownBy(() -> fetch(recovery, gone, gone)).hasMessageContaining("archives are away");
    }

    @Test
    void whatHasExpiredIsRefusedWithTheOldestNumberThatIsLeft() {
        tradeInBursts();
        List<ScriptedVenue.Output> stream = venue.stream(Channel.CLEARING, FIRM);
        ReportClient recovery = recovery(FIRM);

        for (int expired : new int[] {1, 7, 40_000, stream.size()}) {
            venue.replicas.forEach(replica -> replica.oldestRetained = expired + 1L);
            long gone = ClearingStream.reportNumber(stream.get(expired - 1).message(), 0);
            for (long first : new long[] {1, gone}) {
                assertThatThrownBy(() -> fetch(recovery, first, gone))
                        .hasMessage("reports before " + (gone + 1) + " are no longer retained");
            }
            List<Long> left = new ArrayList<>();
            recovery.fetchFrom(gone + 1, (number, report, offset, length) -> left.add(number));
            assertThat(left).hasSize(reportsOf(FIRM).size() - (int) gone);
        }
    }

    @Test
    void aRangeBeyondTheHighestIsRefusedAndSoIsAnybodyButTheFirm() {
        ReportClient recovery = recovery(FIRM);
        assertThatThrownBy(() -> fetch(recovery, 2, 3)).hasMessage("the firm's highest report number is 2");
        assertThat(fetch(recovery(OTHER_FIRM), 1, 2)).isEqualTo(reportsOf(OTHER_FIRM));
        assertThatThrownBy(recovery(10)::highestReportNumber).hasMessage("wrong session or password");

        venue.changePassword(FIRM, "another");

        assertThatThrownBy(() -> fetch(recovery, 1, 2)).hasMessage("wrong session or password");
    }

    @Test
    void theHighestNumberIsNeverFromAReplicaThatIsBehind() {
        ReportClient recovery = recovery(FIRM);
        assertThat(recovery.highestReportNumber()).isEqualTo(2);
        venue.replicas.forEach(replica -> replica.frozen = true);
        venue.trade(10, 11, 1, MID, 1);
        long wakeAtNanos = venue.nanoTime() + 400_000_000;
        venue.clients.add(nowNanos -> {
            venue.replicas.forEach(replica -> replica.frozen = nowNanos < wakeAtNanos);
            return 0;
        });

        assertThat(recovery.highestReportNumber()).isEqualTo(3);
    }

    private void tradeInBursts() {
        for (int burst = 0; burst < 100; burst++) {
            for (int count = random.nextInt(burst % 10 == 0 ? 1_500 : 5); count > 0; count--) {
                venue.trade(10 + count % 2, 11 - count % 2, 1, MID, 1);
            }
            venue.reserveNumbers(FIRM, random.nextInt(2_000));
        }
    }

    private int replays() {
        return venue.replicas.stream().mapToInt(replica -> replica.replays).sum();
    }

    private ReportClient recovery(int sessionId) {
        return new ReportClient(venue, venue, frontEnds, sessionId, PASSWORD);
    }

    private static List<DirectBuffer> fetch(ReportClient recovery, long first, long last) {
        List<DirectBuffer> fetched = new ArrayList<>();
        recovery.fetch(
                first,
                last,
                (number, report, offset, length) -> fetched.add(ScriptedVenue.copy(report, offset, length)));
        return fetched;
    }
}
