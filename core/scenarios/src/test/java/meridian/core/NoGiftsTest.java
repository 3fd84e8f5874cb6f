package meridian.core;

import static meridian.core.fixture.Exchange.COINS;
import static meridian.core.fixture.Exchange.DOLLARS;
import static meridian.core.fixture.Exchange.PERPETUAL;
import static meridian.core.fixture.Exchange.SPOT;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Sender;
import meridian.core.fixture.Trader;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.MarginMode;
import meridian.protocol.sbe.MoveFundsEncoder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** No correction or delisting makes money, and the fund is spent only once. Margins are 10% and 5%. */
class NoGiftsTest {
    private static final long FEES = 100_000;
    private static final int OTHER_PERPETUAL = 3;
    private static final int SUB_ACCOUNT = 100;

    private final Exchange exchange = new Exchange(2, listing -> listing.liquidationFeeBps((short) 0));
    private final Sender send = exchange.send;
    private final Trader alice = exchange.trader(PERPETUAL, 1_000);
    private final Trader bob = exchange.trader(PERPETUAL, 1_000);
    private final Trader maker = exchange.trader(PERPETUAL, 1_000_000);

    @BeforeEach
    void theVenueHasFees() {
        send.deposit(0, DOLLARS, FEES);
        send.deposit(0, COINS, FEES);
    }

    @Test
    void aLeverageOfOneMakesABustNoGift() {
        aWashTradeAndItsReverse();
        alice.chooses(MarginMode.Unchanged, 100);
        bob.chooses(MarginMode.Unchanged, 100);

        send.bust(2, bob, alice, 99, 100);
        exchange.expectOperator("done");
        send.bust(1, alice, bob, 99, 100);

        alice.has(DOLLARS, 1_000, 0);
        assertThat(fees(DOLLARS)).isEqualTo(FEES);
    }

    @Test
    void norDoesWithdrawingTheMarginFirst() {
        aWashTradeAndItsReverse();
        send.withdraw(alice.account(), DOLLARS, 1_000);

        send.bust(2, bob, alice, 99, 100);

        exchange.expectOperator("rejected: InsufficientMargin " + alice.account());
    }

    @Test
    void whatOneBustHasForgivenTheNextTakesBack() {
        alice.on(SPOT).buysFrom(maker.on(SPOT), 10, 100);
        maker.on(SPOT).buysFrom(alice.on(SPOT), 10, 100);
        send.withdraw(alice.account(), COINS, 1_000);

        send.bust(1, alice.on(SPOT), maker, 10, 100);
        assertThat(fees(COINS)).isEqualTo(FEES - 10);
        send.bust(2, maker.on(SPOT), alice, 10, 100);

        assertThat(alice.balance(COINS)).isZero();
        assertThat(fees(COINS)).isEqualTo(FEES);
    }

    @ParameterizedTest
    @EnumSource(names = {"Cross", "Isolated"})
    void aBustDoesNotRefundWhatTheFundHasPaid(MarginMode mode) throws IOException {
        send.fundInsurance(10_000);
        alice.chooses(mode, 0);
        alice.buysFrom(maker, 100, 100);
        send.index(PERPETUAL, 70);
        alice.isLiquidated(maker);
        assertThat(exchange.core.insuranceFund()).isEqualTo(8_000);
        exchange.goOnBesideACopy();

        send.bust(1, alice, maker, 100, 100);
        send.bust(2, maker, alice, 100, 70);

        alice.has(DOLLARS, 1_000, 0);
        assertThat(exchange.core.insuranceFund()).isEqualTo(10_000);
    }

    @ParameterizedTest
    @EnumSource(names = {"Cross", "Isolated"})
    void aLowLeverageHidesNoDepositFromItsReversal(MarginMode mode) {
        send.deposit(alice.account(), DOLLARS, 9_000);
        long wire = send.lastReference();
        alice.chooses(mode, 100);
        alice.buysFrom(maker, 99, 100);

        send.reverseDeposit(wire);

        assertThat(alice.balance(DOLLARS)).isEqualTo(1_000);
        assertThat(fees(DOLLARS)).isEqualTo(FEES);
    }

    @Test
    void norDoesSpendingItAndHavingThatTradeBusted() {
        send.deposit(alice.account(), DOLLARS, 9_000);
        long wire = send.lastReference();
        alice.on(SPOT).buysFrom(maker.on(SPOT), 100, 100);

        send.reverseDeposit(wire);
        send.bust(1, alice.on(SPOT), maker, 100, 100);

        assertThat(alice.balance(DOLLARS)).isEqualTo(1_000);
        assertThat(fees(DOLLARS)).isEqualTo(FEES);
    }

    @Test
    void aChangeOfMarginModeDoesNotShedWhatTheFundHasPaid() {
        send.fundInsurance(10_000);
        alice.chooses(MarginMode.Isolated, 0);
        aliceLosesThreeTimesHerMargin();
        alice.chooses(MarginMode.Cross, 0);

        send.bust(1, alice, maker, 100, 100);

        assertThat(alice.margin().equity()).isEqualTo(1_000);
    }

    @Test
    void aBustOnAnotherBookDoesNotCollectAnIsolatedShortfall() {
        send.fundInsurance(10_000);
        send.listing(OTHER_PERPETUAL, InstrumentKind.Perpetual, COINS, 100);
        send.request(Sender.OPERATOR);
        send.deposit(alice.account(), DOLLARS, 500);
        alice.on(OTHER_PERPETUAL).buysFrom(maker.on(OTHER_PERPETUAL), 10, 104);
        alice.chooses(MarginMode.Isolated, 0);
        aliceLosesThreeTimesHerMargin();

        send.bust(1, alice.on(OTHER_PERPETUAL), maker, 10, 104);

        assertThat(alice.margin().equity()).isEqualTo(500);
        assertThat(exchange.core.insuranceFund()).isEqualTo(8_000);
    }

    @Test
    void aBustDoesNotRefundWhatDeleveragingHasTaken() {
        aliceLosesThreeTimesHerMargin();

        send.bust(1, alice, maker, 100, 100);

        assertThat(alice.margin().equity()).isEqualTo(1_000);
    }

    @Test
    void anIsolatedPositionHidesNothingFromABust() {
        maker.on(SPOT).buysFrom(alice.on(SPOT), 90, 100);
        alice.chooses(MarginMode.Isolated, 100);
        alice.buysFrom(maker, 100, 100);

        send.bust(1, maker.on(SPOT), alice, 90, 100);

        assertThat(alice.balance(DOLLARS)).isEqualTo(1_000);
        assertThat(fees(DOLLARS)).isEqualTo(FEES);
    }

    @Test
    void theVenuePaysNothingForABustWithinAFamily() {
        send.openSubAccount(SUB_ACCOUNT, alice.account());
        Trader sub = exchange.session(SUB_ACCOUNT, SPOT, session -> {});
        send.deposit(SUB_ACCOUNT, COINS, 10);
        alice.on(SPOT).buysFrom(sub, 10, 100);
        send.withdraw(SUB_ACCOUNT, DOLLARS, 1_000);

        send.bust(1, alice.on(SPOT), sub, 10, 100);

        exchange.expectOperator("rejected: InsufficientMargin " + SUB_ACCOUNT);
    }

    @Test
    void neitherASubAccountNorItsOrdersHideADeposit() {
        send.deposit(alice.account(), DOLLARS, 9_000);
        long wire = send.lastReference();
        send.openSubAccount(SUB_ACCOUNT, alice.account());
        Trader sub = exchange.session(SUB_ACCOUNT, SPOT, session -> {});
        send.write(new MoveFundsEncoder()::wrapAndApplyHeader)
                .fromAccountId(alice.account())
                .toAccountId(SUB_ACCOUNT)
                .assetId((short) DOLLARS)
                .amount(9_500);
        send.request(alice.session());
        long bid = sub.buys(95).at(100);

        send.reverseDeposit(wire);
        exchange.expectOperator("rejected: OrdersOpen 0");

        sub.cancels(bid);
        send.reverseDeposit(wire);
        sub.hears("SubAccountTransfer: -8500 of asset 1, balance 1000, copy No");
        assertThat(fees(DOLLARS)).isEqualTo(FEES);
    }

    @ParameterizedTest
    @EnumSource(names = {"Cross", "Isolated"})
    void aDelistingLeavesWhatTheFundCannotPayToTheWinner(MarginMode mode) {
        send.fundInsurance(500);
        bob.chooses(mode, 0);
        bob.buysFrom(alice, 100, 100);
        send.setStatus(PERPETUAL, InstrumentStatus.Halted);
        send.index(PERPETUAL, 50);

        send.setStatus(PERPETUAL, InstrumentStatus.Delisted);
        send.tick();

        assertThat(exchange.core.insuranceFund()).isZero();
        alice.has(DOLLARS, 2_500, 0);
    }

    @Test
    void bankruptAccountsThatKeepAPositionDoNotEachCountOnTheWholeFund() throws IOException {
        send.fundInsurance(2_500);
        send.listing(OTHER_PERPETUAL, InstrumentKind.Perpetual, COINS, 100);
        send.request(Sender.OPERATOR);
        for (Trader loser : new Trader[] {alice, bob}) {
            loser.buysFrom(maker, 99, 100);
            loser.on(OTHER_PERPETUAL).buysFrom(maker.on(OTHER_PERPETUAL), 1, 100);
        }
        send.index(PERPETUAL, 70);

        alice.isLiquidated(maker);
        exchange.goOnBesideACopy();
        bob.isLiquidated(maker);
        alice.on(OTHER_PERPETUAL).isLiquidated(maker);
        bob.on(OTHER_PERPETUAL).isLiquidated(maker);

        assertThat(exchange.core.insuranceFund()).isBetween(0L, 100L);
    }

    @Test
    void anAccountThatRecoversKeepsNothingOfTheFundForItself() {
        send.fundInsurance(2_500);
        send.listing(OTHER_PERPETUAL, InstrumentKind.Perpetual, COINS, 100);
        send.request(Sender.OPERATOR);
        alice.buysFrom(maker, 99, 100);
        alice.on(OTHER_PERPETUAL).buysFrom(maker.on(OTHER_PERPETUAL), 1, 100);
        bob.buysFrom(maker, 100, 100);
        send.index(PERPETUAL, 70);
        alice.isLiquidated(maker);

        send.deposit(alice.account(), DOLLARS, 5_000);
        send.tick();
        bob.isLiquidated(maker);

        assertThat(exchange.core.insuranceFund()).isEqualTo(500);
    }

    @Test
    void noFallBankruptsTheFundsAccount() {
        Trader funds = theFundIsOffered(alice, maker, 94);

        send.index(PERPETUAL, 1);

        assertThat(funds.size()).isPositive();
        assertThat(funds.margin().equity()).isNotNegative();
    }

    @Test
    void notEvenOnceItsCapHasBeenLowered() {
        Trader funds = theFundIsOffered(alice, maker, 94);

        send.setFundCap(funds.account(), 0);
        send.index(PERPETUAL, 1);

        assertThat(funds.size()).isPositive();
        assertThat(funds.margin().equity()).isNotNegative();
    }

    @Test
    void norDoesARiseSinceItTakesNoShortPosition() {
        Trader funds = theFundIsOffered(maker, alice, 106);

        exchange.jump(PERPETUAL, 1_000);

        assertThat(funds.margin().equity()).isEqualTo(1_000);
    }

    @Test
    void staffCanOnlyCloseWhatItHolds() {
        Trader funds = theFundIsOffered(alice, maker, 94);

        funds.sells(funds.size() + 1).at(95);
        funds.buys(1).at(93);
        assertThat(funds.openOrders()).isZero();

        funds.sells(funds.size()).at(95);
        assertThat(funds.openOrders()).isOne();
    }

    private Trader theFundIsOffered(Trader buyer, Trader seller, long mark) {
        Trader funds = exchange.trader(PERPETUAL, 0);
        send.fundInsurance(50_000);
        send.setFundCap(funds.account(), 1_000);
        buyer.buysFrom(seller, 100, 100);
        send.index(PERPETUAL, mark);
        send.liquidate(alice.account(), PERPETUAL, 0, -2);
        return funds;
    }

    private void aliceLosesThreeTimesHerMargin() {
        alice.buysFrom(maker, 100, 100);
        send.index(PERPETUAL, 70);
        alice.isLiquidated(maker);
        assertThat(alice.size()).isZero();
    }

    private void aWashTradeAndItsReverse() {
        alice.buysFrom(bob, 99, 100);
        bob.buysFrom(alice, 99, 100);
    }

    private long fees(int asset) {
        return exchange.core.asset(asset).fees();
    }
}
