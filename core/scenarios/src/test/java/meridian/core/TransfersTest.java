package meridian.core;

import static meridian.core.fixture.Exchange.COINS;
import static meridian.core.fixture.Exchange.DOLLARS;
import static meridian.core.fixture.Exchange.SPOT;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Sender;
import meridian.core.fixture.Trader;
import meridian.protocol.sbe.DepositEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.WithdrawEncoder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TransfersTest {
    private static final int FEES = 0;
    private static final int WHOLE_VENUE = 0;

    private final Exchange exchange = new Exchange(2, terms -> terms.takerFeeBps((short) 100));
    private final Sender send = exchange.send;
    private final Trader alice = exchange.trader(SPOT, 1_000);
    private final Trader bob = exchange.trader(SPOT, 1_000);

    @Test
    void onlyTheSameTransferIsAnsweredAsARepeat() {
        List<Runnable> transfers = List.of(
                () -> send.deposit(alice.account(), DOLLARS, 50),
                () -> send.deposit(bob.account(), DOLLARS, 50),
                () -> send.deposit(alice.account(), COINS, 50),
                () -> send.deposit(alice.account(), DOLLARS, 51),
                () -> send.withdraw(alice.account(), DOLLARS, 50),
                () -> send.fundInsurance(50));
        for (int first = 0; first < transfers.size(); first++) {
            transfers.get(first).run();
            exchange.expectOperator("done");
            for (int second = 0; second < transfers.size(); second++) {
                send.repeatReference();
                transfers.get(second).run();
                exchange.expectOperator(
                        first == second ? "rejected: DuplicateReference 0" : "rejected: ReferenceConflict 0");
            }
        }

        alice.has(DOLLARS, 1_051, 0);
        bob.has(DOLLARS, 1_050, 0);
        assertThat(exchange.core.insuranceFund()).isEqualTo(50);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "WIRE 77 ",
                " WIRE 77",
                " ",
                "WIRE 77\r",
                "\tWIRE 77",
                "WIRE\u00a077",
                "\ufeffWIRE 77",
                "WIR\u0415 77",
                "WIRE 77\0A",
                "\0WIRE 77"
            })
    void aReferenceWithAnythingUnseenIsRefused(String text) {
        deposit(50, 0, "WIRE 77");
        exchange.expectOperator("done");

        deposit(50, 0, text);

        exchange.expectOperator("rejected: InvalidField 0");
        alice.has(DOLLARS, 1_050, 0);
    }

    /** The published SHA-256 of "abc" begins ba7816bf8f01cfea. */
    @ParameterizedTest
    @CsvSource({"4711, 4711", "abc, 0x3a7816bf8f01cfea"})
    void aTextAndItsNumberAreOneReference(String text, long number) {
        deposit(50, number, text);
        exchange.expectOperator("rejected: InvalidField 0");

        deposit(50, number, "");
        deposit(50, 0, text);
        exchange.expectOperator("rejected: DuplicateReference 0");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            abc  | 0x3a7816bf8f01cfea | ABC
            abc  | 0x3a7816bf8f01cfea | 0xabc
            abc  | 0x3a7816bf8f01cfea | a  b c
            abc  | 0x3a7816bf8f01cfea | "a-bc".
            4710 | 4710               | 004710
            4710 | 4710               | 4710.0
            4710 | 4710               | +4,710
            4710 | 4710               | 47lO
            4710 | 4710               | 47I0
            """)
    void theSameTransferUnderAReferenceThatLooksTheSameIsRefused(String text, long number, String retyped) {
        deposit(50, 0, text);

        deposit(50, 0, retyped);
        exchange.expectOperator("rejected: SimilarReference " + number);

        deposit(60, 0, retyped);
        exchange.expectOperator("done");
        deposit(50, 0, text + "2");
        alice.has(DOLLARS, 1_160, 0);
    }

    @Test
    void anAccountWhoseWithdrawalsAreFrozenCanDoAllElse() {
        send.withdraw(alice.account(), DOLLARS, 100);
        send.freezeWithdrawals(alice.account(), Flag.Yes);
        send.repeatReference();
        send.withdraw(alice.account(), DOLLARS, 100);
        exchange.expectOperator("rejected: DuplicateReference 0");

        send.withdraw(bob.account(), DOLLARS, 100);
        bob.has(DOLLARS, 900, 0);
        send.deposit(alice.account(), DOLLARS, 1);
        alice.buys(1).at(100);
        alice.has(DOLLARS, 901, 101);
        send.withdraw(alice.account(), COINS, 1);
        exchange.expectOperator("rejected: WithdrawalsFrozen 0");

        send.freezeWithdrawals(alice.account(), Flag.No);
        send.repeatReference();
        send.withdraw(alice.account(), COINS, 1);
        alice.has(COINS, 999, 0);
    }

    @Test
    void aFreezeOfTheWholeVenueCoversFeesAndItsEndLeavesAnAccountsOwn() {
        bob.sells(1).at(100);
        alice.buys(1).at(100);
        send.freezeWithdrawals(alice.account(), Flag.Yes);
        send.freezeWithdrawals(WHOLE_VENUE, Flag.Yes);
        for (int account : List.of(FEES, bob.account())) {
            send.withdraw(account, DOLLARS, 1);
            exchange.expectOperator("rejected: WithdrawalsFrozen 0");
        }

        send.freezeWithdrawals(WHOLE_VENUE, Flag.No);

        for (int account : List.of(FEES, bob.account())) {
            send.withdraw(account, DOLLARS, 1);
            exchange.expectOperator("done");
        }
        send.withdraw(alice.account(), DOLLARS, 1);
        exchange.expectOperator("rejected: WithdrawalsFrozen 0");
    }

    @Test
    void norDoesItMatterWhichOfTwoLikeReferencesCameAsANumber() {
        deposit(50, 4711, "");
        for (String retyped : List.of("4,711", "004711", "4711.0")) {
            deposit(50, 0, retyped);
            exchange.expectOperator("rejected: SimilarReference 4711");
        }

        deposit(50, 0, "0815");
        deposit(50, 815, "");
        alice.has(DOLLARS, 1_100, 0);

        deposit(60, 0, "4,711");
        deposit(60, 815, "");
        alice.has(DOLLARS, 1_220, 0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"4.711E+03", "4,711E+03", "4.711e3", "5E+03", "+4.71E+3", "4711E-00"})
    void aNumberThatASpreadsheetWroteWithAnExponentIsRefused(String retyped) {
        deposit(50, 4711, "");

        deposit(50, 0, retyped);

        exchange.expectOperator("rejected: InvalidField 0");
        alice.has(DOLLARS, 1_050, 0);
    }

    @Test
    void aHexadecimalReferenceIsNoExponent() {
        deposit(50, 0, "4711E03");
        exchange.expectOperator("done");
    }

    @ParameterizedTest
    @CsvSource({"2027010800004711, ''", "0, 2027010800004711"})
    void aLongNumberThatASpreadsheetCutToFifteenDigitsIsRefused(long number, String text) {
        deposit(50, number, text);
        deposit(50, 0, "2027010800004712");
        exchange.expectOperator("done");

        deposit(50, 0, "2027010800004710");
        exchange.expectOperator("rejected: SimilarReference 2027010800004711");

        deposit(60, 0, "2027010800004710");
        deposit(50, 0, "2027010800004720");
        alice.has(DOLLARS, 1_210, 0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"46395", "46395.00", "1/8/2027", "08.01.27", "8-Jan-27", "January 8, 2027"})
    void soIsAReferenceThatASpreadsheetTookForADate(String saved) {
        deposit(50, 0, "2027-01-08");

        deposit(50, 0, saved);

        alice.has(DOLLARS, 1_050, 0);
    }

    @Test
    void soIsTheDateAfterItsNumberButNotAnotherDay() {
        deposit(50, 46_395, "");

        deposit(50, 0, "2027-01-08");
        exchange.expectOperator("rejected: SimilarReference 46395");

        deposit(50, 0, "2027-08-01");
        deposit(60, 0, "2027-01-08");
        alice.has(DOLLARS, 1_160, 0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"+4711-4700", "=11", "=SUM(5,6)", "-1+12", "+B7", "@22/2", "+(5 + 6)", "+1100%"})
    void soIsOneThatItTookForAFormula(String formula) {
        deposit(50, 0, formula);

        deposit(50, 0, "11");

        alice.has(DOLLARS, 1_050, 0);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"-4711", "+47.11", "+++123/4567/89012+++", "-V1StGXR8_Z5jdHi6B", "-wire-7", "4711-4700", "="})
    void whatOnlyBeginsLikeAFormulaIsAReference(String text) {
        deposit(50, 0, text);

        alice.has(DOLLARS, 1_050, 0);
    }

    @ParameterizedTest
    @CsvSource({
        "hold:payout-77, payout-77",
        "payout-77, hold:payout-77",
        "hold:payout-77, PAYOUT 77",
        "PAYOUT 77, hold:payout-77",
        "hold:0077, 77",
        "hold:2027-01-08, 46395",
        "hold:payout-77, hold:Payout77"
    })
    void aWithdrawalThatIsHeldIsTheSameAsOneUnderItsBareReferenceHoweverThatIsRetyped(String first, String second) {
        withdraw(50, first);
        withdraw(50, second);
        alice.has(DOLLARS, 950, 0);

        withdraw(50, "hold:payout-78");
        alice.has(DOLLARS, 900, 0);
    }

    @Test
    void aHoldOfNothingUsesUpItsReferenceUnlessTheRealOneCameFirst() {
        withdraw(0, "hold:refused");
        exchange.expectOperator("done");
        withdraw(0, "hold:refused");
        exchange.expectOperator("rejected: DuplicateReference 0");
        withdraw(50, "hold:refused");
        exchange.expectOperator("rejected: ReferenceConflict 0");
        withdraw(0, "no hold");
        exchange.expectOperator("rejected: InvalidField 0");

        withdraw(50, "hold:taken");
        exchange.expectOperator("done");
        withdraw(0, "hold:taken");
        exchange.expectOperator("rejected: ReferenceConflict 0");
        alice.has(DOLLARS, 950, 0);
    }

    private void withdraw(long amount, String text) {
        send.write(new WithdrawEncoder()::wrapAndApplyHeader)
                .accountId(alice.account())
                .assetId((short) DOLLARS)
                .amount(amount)
                .putReferenceText(
                        Arrays.copyOf(text.getBytes(StandardCharsets.UTF_8), WithdrawEncoder.referenceTextLength()), 0);
        send.request(Sender.OPERATOR);
    }

    private void deposit(long amount, long reference, String text) {
        send.write(new DepositEncoder()::wrapAndApplyHeader)
                .accountId(alice.account())
                .assetId((short) DOLLARS)
                .amount(amount)
                .reference(reference)
                .putReferenceText(
                        Arrays.copyOf(text.getBytes(StandardCharsets.UTF_8), DepositEncoder.referenceTextLength()), 0);
        send.request(Sender.OPERATOR);
    }
}
