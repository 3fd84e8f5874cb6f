package meridian.core;

import static meridian.core.fixture.Exchange.DOLLARS;
import static meridian.core.fixture.Exchange.PERPETUAL;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.RiskReplicas;
import meridian.core.fixture.Sender;
import meridian.core.fixture.Trader;
import meridian.core.view.LeverageView;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.MarginMode;
import meridian.protocol.sbe.RejectReason;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An isolated position loses its own margin and no more, and keeps the margin that it was entered with. Margins are 10% and 5%. */
class OwnMarginTest {
    private final Exchange exchange = new Exchange(2, listing -> listing.liquidationFeeBps((short) 0));
    private final Sender send = exchange.send;
    private final Trader alice = exchange.trader(PERPETUAL, 100_000);
    private final Trader maker = exchange.trader(PERPETUAL, 10_000_000);

    @BeforeEach
    void aliceIsolatesTheBook() {
        send.fundInsurance(1_000_000);
        alice.chooses(MarginMode.Isolated, 0);
    }

    @Test
    void anOrderThatNeverTradesPaysNothingOfItsLoss() throws IOException {
        alice.buysFrom(maker, 100, 100);
        alice.buys(1_000).at(50);
        exchange.goOnBesideACopy();
        RiskReplicas risk = new RiskReplicas(exchange.core, send, 1);
        risk.run(100);

        send.index(PERPETUAL, 60);
        risk.run(2_000);

        assertThat(alice.size()).isZero();
        alice.has(DOLLARS, 99_000, 0);
    }

    @Test
    void anOrdersMarginComesBackWholeAfterAFall() {
        alice.buysFrom(maker, 100, 100);
        long bid = alice.buys(1_000).at(50);
        send.index(PERPETUAL, 96);

        alice.cancels(bid);

        assertThat(margin()).isEqualTo(1_000);
    }

    @Test
    void andWhileTheIndexIsStaleAsDoesThatOfAPartThatIsClosed() {
        alice.buysFrom(maker, 100, 100);
        long bid = alice.buys(1_000).at(50);
        maker.buys(40).at(100);
        send.advance(TimeUnit.SECONDS.toNanos(11));

        alice.cancels(bid);
        assertThat(margin()).isEqualTo(1_000);

        alice.sells(40).reduceOnly().atMarket();
        assertThat(margin()).isEqualTo(600);
    }

    @Test
    void aHigherLeverageWaitsForATrustedIndex() {
        alice.chooses(MarginMode.Unchanged, 200);
        alice.buysFrom(maker, 100, 100);
        send.advance(TimeUnit.SECONDS.toNanos(11));

        alice.chooses(MarginMode.Unchanged, 1_000);
        alice.isRefused(RejectReason.StaleIndex);

        send.index(PERPETUAL, 100);
        alice.chooses(MarginMode.Unchanged, 1_000);
        assertThat(margin()).isEqualTo(1_000);
    }

    @Test
    void lowerRatesOnTheBookTakeNothingFromIt() {
        alice.buysFrom(maker, 100, 100);
        alice.sells(100).reduceOnly().at(105);
        send.amend(
                exchange.core.instrument(PERPETUAL),
                terms -> terms.initialMarginBps((short) 200).maintenanceMarginBps((short) 100));

        maker.buys(1).at(105);

        assertThat(margin()).isEqualTo(990);
    }

    @Test
    void aSellThatRestsAboveTheMarkOpensWithTheMarginOfItsPrice() {
        alice.sells(100).at(150);
        send.index(PERPETUAL, 150);

        maker.buys(100).at(150);

        assertThat(margin()).isEqualTo(1_500);
    }

    @Test
    void ordersThatHigherRatesHaveLeftWithoutMarginAreCancelled() {
        alice.buys(100).at(99);
        RiskReplicas risk = new RiskReplicas(exchange.core, send, 1);
        risk.run(100);

        for (int maintenance = 1_000; maintenance <= 2_000; maintenance *= 2) {
            short rate = (short) maintenance;
            send.amend(
                    exchange.core.instrument(PERPETUAL),
                    terms -> terms.initialMarginBps((short) (2 * rate)).maintenanceMarginBps(rate));
        }
        risk.run(1_000);

        assertThat(alice.openOrders()).isZero();
        alice.has(DOLLARS, 100_000, 0);
    }

    @Test
    void aBustOfOneFillDoesNotMakeTheRestOfTheAccountPayItsLoss() {
        alice.buysFrom(maker, 99, 100);
        alice.buysFrom(maker, 1, 100);
        send.setStatus(PERPETUAL, InstrumentStatus.Halted);
        send.index(PERPETUAL, 70);

        send.bust(2, alice, maker, 1, 100);

        assertThat(alice.size()).isEqualTo(99);
        assertThat(margin()).isLessThanOrEqualTo(1_000);
    }

    @ParameterizedTest
    @CsvSource({"70, 0", "70, 100", "96, 0", "99, 0"})
    void norDoesABustOfItsClose(long markNow, long markThen) {
        closeAHundredAt(100);
        send.index(PERPETUAL, markNow);

        send.bust(2, maker, alice, 100, 100, markThen);

        assertThat(alice.size()).isEqualTo(markNow == 70 && markThen == 0 ? 0 : 100);
        assertThat(margin() - (alice.balance(DOLLARS) - 100_000)).isLessThanOrEqualTo(1_000);
    }

    @Test
    void norOneThatReopensAShortPosition() {
        send.deposit(0, DOLLARS, 100_000);
        maker.buysFrom(alice, 100, 100);
        alice.buysFrom(maker, 100, 100);
        send.index(PERPETUAL, 130);

        send.bust(2, alice, maker, 100, 100, 100);

        assertThat(alice.size()).isEqualTo(-100);
        assertThat(alice.balance(DOLLARS) - margin()).isEqualTo(99_000);
    }

    @Test
    void theVenuePaysNothingWhileThatMarginKeepsThePositionHealthy() {
        closeAHundredAt(100);
        send.index(PERPETUAL, 96);

        send.bust(2, maker, alice, 100, 100);

        assertThat(margin()).isEqualTo(1_000);
        assertThat(alice.balance(DOLLARS)).isEqualTo(100_000);
    }

    @Test
    void butAProfitFromABadPriceComesBack() {
        closeAHundredAt(115);

        send.bust(2, maker, alice, 100, 115);
        assertThat(alice.size()).isZero();
        send.bust(2, maker, alice, 100, 115, 100);

        assertThat(margin()).isEqualTo(1_000 + 1_500);
        assertThat(alice.balance(DOLLARS)).isEqualTo(101_500);
    }

    private void closeAHundredAt(long price) {
        send.deposit(0, DOLLARS, 100_000);
        alice.buysFrom(maker, 100, 100);
        maker.buysFrom(alice, 100, price);
    }

    private long margin() {
        return exchange.core.leverages(alice.account()).stream()
                .mapToLong(LeverageView::margin)
                .sum();
    }
}
