package meridian.core;

import static meridian.core.fixture.Exchange.DOLLARS;
import static meridian.core.fixture.Exchange.SPOT;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.stream.IntStream;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Sender;
import meridian.core.fixture.Trader;
import meridian.protocol.HoldStep;
import meridian.protocol.ReferenceText;
import meridian.protocol.sbe.BustTradeEncoder;
import meridian.protocol.sbe.DepositEncoder;
import meridian.protocol.sbe.ReverseDepositEncoder;
import meridian.protocol.sbe.TimelineCause;
import meridian.protocol.sbe.WithdrawEncoder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The fee balance begins with $5,000, and Alice with nothing. */
class BackOfficeTransfersTest {
    private static final int HOLDING = 700;
    private static final long FEES = 5_000;
    private static final long CLOSED = 777_777;

    private final Exchange exchange =
            new Exchange(2, listing -> listing.takerFeeBps((short) 0).makerFeeBps((short) 0));
    private final Sender send = exchange.send;
    private final Trader alice = exchange.trader(SPOT, 1);
    private long unless;

    BackOfficeTransfersTest() {
        send.withdraw(alice.account(), DOLLARS, 1);
        send.deposit(0, DOLLARS, FEES);
        send.openAccount(HOLDING, 0, 1);
    }

    @Test
    void aRequestIsRefusedOnceTheNumberThatItNamesIsClosed() throws IOException {
        Trader bob = exchange.trader(SPOT, 1_000);
        alice.sells(1).at(100);
        bob.buys(1).at(100);
        unless = CLOSED;
        deposit(alice.account(), 10, "wire-1");
        exchange.expectOperator("done");

        send.write(new WithdrawEncoder()::wrapAndApplyHeader).reference(CLOSED);
        send.request(Sender.OPERATOR);
        exchange.expectOperator("done");
        exchange.goOnBesideACopy();

        deposit(alice.account(), 10, "wire-1");
        exchange.expectOperator("rejected: DuplicateReference 0");
        deposit(alice.account(), 10, "wire-2");
        exchange.expectOperator("rejected: AlreadyRefused 0");
        withdraw(alice.account(), 10, "out-1");
        exchange.expectOperator("rejected: AlreadyRefused 0");
        reverse("wire-1");
        exchange.expectOperator("rejected: AlreadyRefused 0");
        bust(bob);
        exchange.expectOperator("rejected: AlreadyRefused 0");

        unless = CLOSED + 1;
        deposit(alice.account(), 10, "wire-2");
        exchange.expectOperator("done");
    }

    @Test
    void aRequestThatWasOnItsWayAtALossIsRefused() {
        send.login(Sender.OPERATOR);
        send.startTimeline(7, TimelineCause.ColdStart);
        deposit(alice.account(), 10, "wire-1");
        exchange.expectOperator("done");

        send.startTimeline(8, TimelineCause.Restored);
        deposit(alice.account(), 10, "wire-2");
        exchange.expectOperator("rejected: VenueRestarted 0");

        send.login(Sender.OPERATOR);
        deposit(alice.account(), 10, "wire-2");
        exchange.expectOperator("done");
    }

    @Test
    void noOtherTransferTakesOrResemblesAStep() {
        String name = IntStream.iterate(1, each -> each + 1)
                .mapToObj(each -> "w" + each)
                .filter(each -> digitsOf(end(each)).length() <= 18)
                .findFirst()
                .orElseThrow();
        deposit(alice.account(), 100, "wire-1");
        hold(alice.account(), 100, name);

        deposit(alice.account(), 1, end(name));
        exchange.expectOperator("rejected: InvalidField 0");
        deposit(HOLDING, 100, end(name));
        exchange.expectOperator("rejected: InvalidField 0");
        deposit(alice.account(), 100, digitsOf(end(name)));
        exchange.expectOperator("rejected: ReferenceConflict 0");
        deposit(alice.account(), 100, end(name).replace(':', ' '));
        withdraw(alice.account(), 0, "hold:" + end(name));
        exchange.expectOperator("done");

        deposit(alice.account(), 100, end(name));
        exchange.expectOperator("done");
        reverse(end(name));
        exchange.expectOperator("rejected: UnknownTransfer 0");
        reverse(digitsOf(end(name)));
        exchange.expectOperator("rejected: UnknownTransfer 0");
    }

    @Test
    void aHoldWhoseStepHasBeenTakenIsRefused() {
        send.write(new DepositEncoder()::wrapAndApplyHeader)
                .accountId(alice.account())
                .assetId((short) DOLLARS)
                .amount(100)
                .reference(ReferenceText.number(end("w1")));
        send.request(Sender.OPERATOR);

        withdraw(alice.account(), 100, "hold:w1");

        exchange.expectOperator("rejected: ReferenceConflict 0");
    }

    @Test
    void heldMoneyCannotLeaveUntilItHasRepaidAReversalsLoss() throws IOException {
        deposit(alice.account(), 1_000, "wire-1");
        deposit(alice.account(), 100, "wire-2");
        hold(alice.account(), 600, "w1");
        hold(alice.account(), 500, "w2");
        reverse("wire-1");
        assertThat(fees()).isEqualTo(FEES - 1_000);
        exchange.goOnBesideACopy();

        withdraw(HOLDING, 600, end("w1"));
        exchange.expectOperator("rejected: LossUnpaid 0");
        deposit(alice.account(), 600, end("w1"));
        assertThat(fees()).isEqualTo(FEES - 400);
        deposit(alice.account(), 500, end("w2"));

        alice.hears(
                "Deposit: 500 of asset 1, balance 500, copy No", "ReversalLoss: -400 of asset 1, balance 100, copy No");
        assertThat(fees()).isEqualTo(FEES);
    }

    @Test
    void anApprovalWaitsForWhatTheVenueHasPaidInABust() {
        Trader bob = exchange.trader(SPOT, 1_000);
        bob.buysFrom(alice, 10, 100);
        hold(alice.account(), 1_000, "w1");
        send.bust(1, bob, alice, 10, 100);
        assertThat(fees()).isEqualTo(FEES - 1_000);

        withdraw(HOLDING, 1_000, end("w1"));
        exchange.expectOperator("rejected: LossUnpaid 0");
        deposit(alice.account(), 1_000, end("w1"));

        assertThat(fees()).isEqualTo(FEES);
    }

    @Test
    void evenIfItWasHeldFromASubAccount() {
        send.openSubAccount(701, alice.account());
        deposit(701, 300, "wire-0");
        hold(701, 300, "w1");
        deposit(alice.account(), 300, "wire-1");
        withdraw(alice.account(), 300, "gone");
        reverse("wire-1");

        deposit(701, 300, new HoldStep(HoldStep.Kind.END, 701, "w1").text());

        assertThat(fees()).isEqualTo(FEES);
    }

    @Test
    void orHasHiddenATradesProceedsFromItsBust() {
        Trader bob = exchange.trader(SPOT, 1_000);
        alice.sells(1).at(100);
        bob.buys(1).at(100);
        hold(alice.account(), 100, "w1");
        bust(bob);

        deposit(alice.account(), 100, end("w1"));

        assertThat(fees()).isEqualTo(FEES);
    }

    /** Staff may have recovered that loss from the owner. */
    @Test
    void aLaterHoldIsLeftAlone() {
        deposit(alice.account(), 300, "wire-1");
        withdraw(alice.account(), 300, "gone");
        reverse("wire-1");
        deposit(alice.account(), 50, "wire-2");
        hold(alice.account(), 50, "w1");

        withdraw(HOLDING, 50, end("w1"));

        exchange.expectOperator("done");
    }

    @Test
    void aDepositToTheFeeBalanceCanBeReversedWhileItIsThere() {
        deposit(0, 1_000, "slip");
        withdraw(0, FEES + 1, "fees");
        reverse("slip");
        exchange.expectOperator("rejected: InsufficientFunds 1");

        deposit(0, 1, "top-up");
        reverse("slip");

        exchange.expectOperator("done");
        assertThat(fees()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"9-11,91-1", "1-2,2-1", "wire-12-345,wire-123-45", "1-02,10-2", "7:11:2,71:1:2"})
    void referencesThatPlainlyDifferAreBothBooked(String first, String second) {
        deposit(alice.account(), 5, first);
        deposit(alice.account(), 5, second);

        exchange.expectOperator("done");
    }

    @ParameterizedTest
    @CsvSource({"9-11,911", "9-11,9/11", "9-11,91 1", "1-2,01-02", "1-2,2-Jan", "2-Jan,1-2", "2027-0114-77,2027-011477"
    })
    void butOneThatWasRetypedIsNot(String first, String second) {
        deposit(alice.account(), 5, first);
        deposit(alice.account(), 5, second);

        exchange.expectOperator("rejected: SimilarReference " + ReferenceText.number(first));
    }

    private long fees() {
        return exchange.core.asset(DOLLARS).fees();
    }

    private static String digitsOf(String text) {
        return Long.toString(ReferenceText.number(text));
    }

    private String end(String name) {
        return new HoldStep(HoldStep.Kind.END, alice.account(), name).text();
    }

    private void hold(int account, long amount, String name) {
        withdraw(account, amount, ReferenceText.HOLD + name);
        deposit(HOLDING, amount, new HoldStep(HoldStep.Kind.HELD, account, name).text());
        exchange.expectOperator("done");
    }

    private void deposit(int account, long amount, String text) {
        send.write(new DepositEncoder()::wrapAndApplyHeader)
                .accountId(account)
                .assetId((short) DOLLARS)
                .amount(amount)
                .referenceText(text)
                .unless(unless);
        send.request(Sender.OPERATOR);
    }

    private void withdraw(int account, long amount, String text) {
        send.write(new WithdrawEncoder()::wrapAndApplyHeader)
                .accountId(account)
                .assetId((short) DOLLARS)
                .amount(amount)
                .referenceText(text)
                .unless(unless);
        send.request(Sender.OPERATOR);
    }

    private void bust(Trader buyer) {
        send.write(new BustTradeEncoder()::wrapAndApplyHeader)
                .executionId(1)
                .instrumentId((short) SPOT)
                .price(100)
                .quantity(1)
                .notional(100)
                .buyerId(buyer.account())
                .sellerId(alice.account())
                .unless(unless);
        send.request(Sender.OPERATOR);
    }

    private void reverse(String text) {
        send.write(new ReverseDepositEncoder()::wrapAndApplyHeader)
                .referenceText(text)
                .unless(unless);
        send.request(Sender.OPERATOR);
    }
}
