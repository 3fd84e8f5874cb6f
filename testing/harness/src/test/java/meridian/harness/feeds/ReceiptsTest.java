package meridian.harness.feeds;

import static meridian.harness.feeds.Listings.MID;
import static meridian.harness.feeds.Listings.PASSWORD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.Tag;
import meridian.protocol.sbe.Side;
import org.junit.jupiter.api.Test;

/** A report for which an engine has given no receipt comes again if it resets its numbers, or may have rejected it unheard (KN5, F3). */
class ReceiptsTest extends DropCopyScene {
    private static final int TRADER = 10;

    ReceiptsTest() {
        venue.deadDesks = 1;
    }

    @Test
    void aRejectThatIsLostWithItsFrontEndStillEarnsARepeat() {
        Firm firm = firmThatHasConfirmedTwoReports();
        venue.trade(10, 11, 1, MID, 1);
        firm.expect("5 8 3-1");
        firm.reject(5, Fix.BAD_SENDING_TIME);
        venue.restartFrontEnds();

        firm = returnAfter(3);
        firm.expect("6 A", "7 2 3 3");
        firm.gapFill(3, 5);

        firm.expectOnlyReports("8 8 repeat 3-1");
    }

    @Test
    void evenIfTheEnginesOwnNumbersBeginAgain() {
        Firm firm = firmThatHasConfirmedTwoReports();
        venue.trade(10, 11, 1, MID, 1);
        firm.expect("5 8 3-1");
        firm.reject(5, Fix.BAD_SENDING_TIME);
        venue.restartFrontEnds();

        firm = returnAfter(0);
        firm.expect("6 A");
        firm.send(Fix.HEARTBEAT, body -> {});

        firm.expectOnlyReports("7 8 repeat 3-1");
    }

    @Test
    void orTheNextFrontEndDiesBeforeItHasMadeTheRepeat() {
        Firm firm = firmThatHasConfirmedTwoReports();
        venue.trade(10, 11, 1, MID, 1);
        firm.expect("5 8 3-1");
        venue.restartFrontEnds();
        firm = returnAfter(3);
        firm.expect("6 A", "7 2 3 3");
        venue.frontEnds.get(0).losesInput = true;
        firm.gapFill(3, 5);
        firm.expectOnlyReports();
        venue.restartFrontEnds();

        firm = returnAfter(4);
        firm.expect("8 A", "9 2 3 4");
        firm.gapFill(3, 6);

        firm.expectOnlyReports("10 8 repeat 3-1");
    }

    @Test
    void aReceiptIsKeptAfterARepeatThatItsFrontEndHasSeenOnlyInAReplay() {
        ScriptedFrontEnd frontEnd = venue.frontEnds.get(0);
        ScriptedReplica late = venue.replicas.get(1);
        late.frozen = true;
        Firm firm = new Firm(FIRM, PASSWORD, logon -> {});
        firm.expect("3 A");
        frontEnd.heldInput = new ArrayList<>();
        firm.reject(2, Fix.BAD_SENDING_TIME);
        venue.runUntil("the repeat to be offered", () -> !frontEnd.heldInput.isEmpty());
        venue.replicas.get(0).fence();
        frontEnd.releaseInput();
        venue.run(5);
        late.frozen = false;
        firm.expect("4 8 repeat 2-2", "5 1 RECEIPT-5");
        firm.answer("RECEIPT-5");
        venue.run(100);
        firm.link.close();

        firm = returnAfter(0);
        firm.expect("6 A");
        firm.send(Fix.HEARTBEAT, body -> {});

        firm.expectOnlyReports();
    }

    @Test
    void whatTheEngineAsksForIsNotRepeatedAsWell() {
        firmThatHasConfirmedTwoReports();
        venue.restartFrontEnds();
        venue.trade(10, 11, 1, MID, 1);

        Firm firm = returnAfter(3);
        firm.expect("6 A", "7 2 3 3");
        firm.resend(5, 5);
        firm.gapFill(3, 5);

        firm.expectOnlyReports("5 8 again 3-1");
    }

    @Test
    void aLongRunIsRepeatedInOrderAndABusyFirmIsTestedMeanwhile() {
        firmThatHasConfirmedTwoReports();
        venue.restartFrontEnds();
        for (int count = 0; count < 1_200; count++) {
            venue.trade(10, 11, 1, MID, 1);
        }
        Firm firm = returnAfter(3);
        firm.expect("1205 A", "1206 2 3 3");

        firm.gapFill(3, 5);

        venue.runUntil("a test", () -> firm.heard.stream().anyMatch(line -> line.contains("RECEIPT")));
        assertThat(firm.reportNumbers)
                .isEqualTo(LongStream.rangeClosed(3, 1_202).boxed().toList());
    }

    @Test
    void anAnswerIsNoReceiptIfTheEngineHasAskedForEarlierMessagesSinceTheTest() {
        Firm firm = new Firm(FIRM, PASSWORD, logon -> {});
        firm.expect("3 A", "4 1 RECEIPT-4");
        firm.resend(1, 2);
        firm.answer("RECEIPT-4");
        firm.expect("1 BA again Deposit", "2 8 again 2-2");
        venue.restartFrontEnds();

        firm = returnAfter(4);
        firm.expect("5 A", "6 2 2 4");
        firm.gapFill(2, 6);

        firm.expectOnlyReports("7 BA repeat Deposit", "8 8 repeat 2-2");
    }

    @Test
    void aTraderThatResetsGetsWhatHappenedWhileItWasAwayInItsTurnAndNothingThatItHasConfirmed() {
        leaveInGoodOrderWithABid();
        venue.place(11, 1, Side.Sell, MID, 1);

        Firm trader = resetAgain();
        venue.place(11, 1, Side.Sell, MID, 1);

        venue.runUntil("both fills", () -> trader.reportNumbers.size() >= 2);
        assertThat(trader.reportNumbers).containsExactly(2L, 3L);
        assertThat(reports(trader)).containsExactly("4 8 repeat 3-1", "7 8 4-1");
    }

    @Test
    void anotherFrontEndResendsThoseUnderTheSameNumbers() {
        aTraderThatResetsGetsWhatHappenedWhileItWasAwayInItsTurnAndNothingThatItHasConfirmed();
        venue.restartFrontEnds();
        firmsFrontEnd = 1;
        firmsLastNumber = 2;

        new Firm(TRADER, PASSWORD, logon -> logon.integer(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, 1))
                .expectOnlyReports("4 8 again repeat 3-1", "7 8 again 4-1");
    }

    @Test
    void itGetsThemAtEachResetUntilItHasConfirmedThem() {
        firmsTarget = Fix.ORDERS;
        Firm first = reset();
        first.expect("1 A");
        venue.trade(TRADER, 11, 1, MID, 1);
        first.link.close();

        for (int attempt = 0; attempt < 2; attempt++) {
            Firm trader = resetAgain();
            venue.run(200);
            assertThat(trader.reportNumbers).contains(1L, 2L);
        }
    }

    @Test
    void theSessionsVeryFirstReportComesInItsTurnToo() {
        firmsTarget = Fix.ORDERS;
        Firm first = reset();
        first.expect("1 A");
        venue.trade(TRADER, 11, 1, MID, 1);
        first.link.close();

        Firm trader = resetAgain();
        venue.run(200);
        assertThat(trader.reportNumbers).containsExactly(1L, 2L);

        venue.restartFrontEnds();
        firmsLastNumber = 20;
        Firm again = new Firm(TRADER, PASSWORD, logon -> logon.integer(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, 1));
        venue.run(200);
        assertThat(reports(again))
                .map(report -> report.replace("again ", ""))
                .startsWith(reports(trader).toArray(String[]::new));
    }

    @Test
    void ifSomeAreNoLongerRetainedItIsToldSoAndGoesOn() {
        leaveInGoodOrderWithABid();
        venue.place(11, 1, Side.Sell, MID, 1);
        venue.place(11, 1, Side.Sell, MID, 1);
        venue.replicas.forEach(replica -> replica.oldestRetained = 6);
        venue.restartFrontEnds();

        Firm trader = resetAgain();

        venue.runUntil("the later fill", () -> !trader.reportNumbers.isEmpty());
        assertThat(trader.heard)
                .startsWith("3 3 some reports from before the reset are no longer retained", "4 4 5", "5 8 repeat 4-1");
    }

    @Test
    void butNotIfOnlySessionMessagesAre() {
        leaveInGoodOrderWithABid();
        venue.place(11, 1, Side.Sell, MID, 1);
        venue.replicas.forEach(replica -> replica.oldestRetained = 5);
        venue.restartFrontEnds();

        Firm trader = resetAgain();

        venue.runUntil("the fill", () -> !trader.reportNumbers.isEmpty());
        assertThat(trader.heard).startsWith("3 4 4", "4 8 repeat 3-1");
    }

    private Firm firmThatHasConfirmedTwoReports() {
        Firm firm = new Firm(FIRM, PASSWORD, logon -> logon.integer(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, 1));
        firm.expect("3 A", "1 BA again Deposit", "2 8 again 2-2", "3 4 again 4", "4 1 RECEIPT-4");
        firm.answer("RECEIPT-4");
        venue.run(20);
        return firm;
    }

    private Firm returnAfter(long lastMsgSeqNum) {
        firmsLastNumber = lastMsgSeqNum;
        return new Firm(FIRM, PASSWORD, logon -> logon.integer(Tag.HEART_BT_INT, 30));
    }

    /** Its stream then has four numbers. */
    private void leaveInGoodOrderWithABid() {
        firmsTarget = Fix.ORDERS;
        Firm trader = reset();
        trader.expect("1 A");
        venue.place(TRADER, 1, Side.Buy, MID, 2);
        trader.send(Fix.LOGOUT, body -> {});
        trader.expect("2 8 1-0", "3 1 RECEIPT-3");
        trader.answer("RECEIPT-3");
        trader.expect("4 5 as requested");
        trader.link.close();
        venue.run(20);
    }

    private Firm reset() {
        return new Firm(
                TRADER,
                PASSWORD,
                logon -> logon.character(Tag.RESET_SEQ_NUM_FLAG, 'Y').integer(Tag.HEART_BT_INT, 30));
    }

    private Firm resetAgain() {
        Firm trader = reset();
        trader.expect("1 A", "2 1 RESET");
        trader.answer("RESET");
        venue.run(20);
        return trader;
    }

    private static List<String> reports(Firm firm) {
        return firm.heard.stream().filter(line -> line.matches("[0-9]+ 8 .*")).toList();
    }
}
