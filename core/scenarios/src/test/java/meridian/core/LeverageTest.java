package meridian.core;

import static meridian.core.fixture.Exchange.COIN;
import static meridian.core.fixture.Exchange.DOLLARS;
import static meridian.core.fixture.Exchange.MARK;
import static meridian.core.fixture.Exchange.PERPETUAL;
import static meridian.core.fixture.Exchange.SPOT;
import static meridian.core.fixture.Exchange.USD;
import static meridian.protocol.sbe.MarginMode.Cross;
import static meridian.protocol.sbe.MarginMode.Isolated;
import static meridian.protocol.sbe.MarginMode.Unchanged;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.RiskReplicas;
import meridian.core.fixture.Sender;
import meridian.core.fixture.Trader;
import meridian.core.view.LeverageView;
import meridian.protocol.sbe.NodeAliveEncoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SetVersionEncoder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A book of 100x at 60,000.00, with no fees. One coin needs $300 of maintenance margin, and $6,000 of initial margin at 10x. */
class LeverageTest {
    private static final int TEN_TIMES = 1_000;

    private final Exchange exchange = Exchange.bitcoin(listing -> listing.initialMarginBps((short) 100)
            .maintenanceMarginBps((short) 50)
            .liquidationFeeBps((short) 0)
            .makerFeeBps((short) 0)
            .takerFeeBps((short) 0));
    private final Sender send = exchange.send;
    private final Trader alice = exchange.trader(PERPETUAL, 10_000 * USD);
    private final Trader maker = exchange.trader(PERPETUAL, 1_000_000 * USD);

    @BeforeEach
    void coinsAreOffered() {
        send.fundInsurance(1_000_000 * USD);
        maker.sells(5 * COIN).at(MARK);
    }

    @Test
    void aChosenLeverageLimitsWhatCanBeOpened() {
        alice.chooses(Unchanged, TEN_TIMES);

        alice.buys(2 * COIN).at(MARK);

        alice.isRefused(RejectReason.InsufficientMargin, 10_000 * USD, 12_000 * USD);
    }

    @Test
    void itLiesBetweenOneAndWhatTheBookAllows() {
        alice.chooses(Unchanged, 10_001);
        alice.isRefused(RejectReason.InvalidLeverage, 10_000, 10_001);

        alice.chooses(Unchanged, 99);
        alice.isRefused(RejectReason.InvalidLeverage, 100, 99);

        alice.on(SPOT).chooses(Unchanged, TEN_TIMES);
        alice.isRefused(RejectReason.InvalidField);
    }

    @Test
    void itCanBeLoweredOnlyAsFarAsTheEquityPaysFor() {
        alice.buys(COIN).at(MARK);

        alice.chooses(Unchanged, 500);
        alice.isRefused(RejectReason.InsufficientMargin, 9_400 * USD, 11_400 * USD);

        alice.chooses(Unchanged, TEN_TIMES);
        assertThat(alice.margin().free()).isEqualTo(4_000 * USD);
    }

    @Test
    void anIsolatedPositionLosesItsOwnMarginAndNoMore() throws IOException {
        aliceIsolatesACoin();
        exchange.goOnBesideACopy();

        exchange.jump(PERPETUAL, 5_200_000);
        alice.isLiquidated(maker);

        assertThat(alice.size()).isZero();
        alice.has(DOLLARS, 4_000 * USD, 0);
        assertThat(exchange.core.insuranceFund()).isEqualTo(998_000 * USD);
    }

    @Test
    void aRiskReplicaLiquidatesItThoughTheAccountCouldPay() {
        aliceIsolatesACoin();
        RiskReplicas risk = new RiskReplicas(exchange.core, send, 1);
        risk.run(100);

        exchange.jump(PERPETUAL, 5_400_000);
        risk.run(2_000);

        assertThat(alice.size()).isZero();
        alice.has(DOLLARS, 4_000 * USD, 0);
    }

    @Test
    void itsLiquidationLeavesOrdersOnOtherBooksAlone() {
        aliceIsolatesACoin();
        alice.on(SPOT).buys(COIN / 100).at(MARK);

        exchange.jump(PERPETUAL, 5_400_000);
        alice.isLiquidated(maker);

        assertThat(exchange.core.account(alice.account()).openOrders()).isOne();
    }

    @Test
    void itsMarginCannotBeWithdrawnAndItsProfitIsNotLent() {
        aliceIsolatesACoin();

        exchange.jump(PERPETUAL, 6_500_000);

        assertThat(alice.margin().free()).isEqualTo(4_000 * USD);
    }

    @Test
    void aCancelledOrderGivesItsMarginBack() {
        aliceIsolatesACoin();
        long order = alice.buys(COIN / 2).at(5_900_000);
        assertThat(isolatedMargin()).isEqualTo(9_000 * USD);

        alice.cancels(order);

        assertThat(isolatedMargin()).isEqualTo(6_000 * USD);
    }

    @Test
    void closingHalfAtAProfitKeepsHalfOfTheMarginItWasEnteredWith() {
        alice.chooses(Isolated, TEN_TIMES);
        maker.cancels(1);
        maker.buys(COIN).at(MARK);
        alice.sells(COIN).at(MARK);
        exchange.jump(PERPETUAL, 5_500_000);
        maker.sells(COIN).at(5_500_000);

        alice.buys(COIN / 2).reduceOnly().atMarket();

        assertThat(isolatedMargin()).isEqualTo(3_000 * USD);
        assertThat(alice.margin().free()).isEqualTo(9_500 * USD);
    }

    @Test
    void aStopLossBesideAPlainTakeProfitTakesNothingFromTheRestAfterAGap() {
        alice.chooses(Isolated, TEN_TIMES);
        alice.buys(COIN / 10).at(MARK);
        alice.sells(COIN / 10).at(6_100_000);
        alice.sells(COIN / 10).reduceOnly().stop(5_800_000).atMarket();
        long rest = alice.margin().free();

        exchange.jump(PERPETUAL, 5_300_000);

        assertThat(alice.margin().free()).isEqualTo(rest);
    }

    @Test
    void aCloseBesideAPlainTakeProfitTakesItsPlace() {
        alice.chooses(Isolated, TEN_TIMES);
        alice.buys(COIN / 10).at(MARK);
        alice.sells(COIN / 10).at(6_100_000);
        exchange.jump(PERPETUAL, 5_500_000);
        maker.buys(COIN).at(5_500_000);

        alice.sells(COIN / 10).reduceOnly().atMarket();

        assertThat(alice.size()).isZero();
        alice.has(Exchange.DOLLARS, 9_500 * USD, 0);
    }

    @Test
    void aLowerLeverageAddsMarginToAPositionInTrouble() {
        aliceIsolatesACoin();
        exchange.jump(PERPETUAL, 5_800_000);

        alice.chooses(Unchanged, 800);

        assertThat(isolatedMargin()).isEqualTo((7_250 + 2_000) * USD);
    }

    @Test
    void theModeCannotChangeUnderAPositionOrAStop() {
        alice.sells(COIN).stop(5_000_000).atMarket();
        alice.chooses(Isolated, 0);
        alice.isRefused(RejectReason.PositionOpen);

        alice.cancels(1);
        aliceIsolatesACoin();
        alice.on(0).chooses(Cross, 0);
        alice.isRefused(RejectReason.PositionOpen);
    }

    @Test
    void theUsualModeIsolatesABookThatWasNeverNamed() {
        alice.on(0).chooses(Isolated, 0);

        alice.buys(COIN).at(MARK);

        assertThat(isolatedMargin()).isEqualTo(600 * USD);
    }

    @Test
    void nothingCanBeChosenWhileThereIsAWayBack() {
        Trader early = Exchange.foundedOn(5).trader(PERPETUAL, 1_000);
        Sender operator = early.exchange().send;
        operator.write(new NodeAliveEncoder()::wrapAndApplyHeader)
                .incarnation(1)
                .oldestRules((short) 1)
                .newestRules((short) 2)
                .newestVersion(6);
        operator.service(Sender.NODE);
        operator.write(new SetVersionEncoder()::wrapAndApplyHeader).clusterVersion(6);
        operator.request(Sender.OPERATOR);
        early.exchange().expectOperator("done");

        early.chooses(Isolated, 0);

        early.isRefused(RejectReason.FeatureNotActive);
    }

    private void aliceIsolatesACoin() {
        alice.chooses(Isolated, TEN_TIMES);
        alice.buys(COIN).at(MARK);
    }

    private long isolatedMargin() {
        return exchange.core.leverages(alice.account()).stream()
                .mapToLong(LeverageView::margin)
                .sum();
    }
}
