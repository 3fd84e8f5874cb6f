package meridian.core;

import static meridian.core.fixture.Exchange.PERPETUAL;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Sender;
import meridian.core.fixture.Trader;
import meridian.protocol.sbe.Attachment;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.TimeInForce;
import org.junit.jupiter.api.Test;

/** A stop triggers on exactly the prices that came while it was live, of the kind that it names. */
class StopPricesTest {
    private static final int CROWD = 600;

    private final Exchange exchange = new Exchange(2);
    private final Sender send = exchange.send;
    private final Trader alice = exchange.trader(PERPETUAL, 100_000);
    private final Trader maker = exchange.trader(PERPETUAL, 10_000_000);

    @Test
    void anAttachedStopIgnoresAWickFromBeforeItWasArmed() throws IOException {
        aWickLeavesOthersTriggered();
        alice.sells(10).attachedTo(Attachment.Order).stop(95).atMarket();
        alice.buys(10).withStops(1).at(100);

        maker.sells(10).at(100);
        exchange.goOnBesideACopy();
        releaseAll();
        assertThat(alice.size()).isEqualTo(10);
        assertThat(alice.openOrders()).isEqualTo(1);

        send.index(PERPETUAL, 95);
        assertThat(alice.openOrders()).isZero();
    }

    @Test
    void aNewStopWaitsForAPriceOfItsOwnAndGetsItWhileOthersAreReleased() {
        alice.buysFrom(maker, 10, 100);
        aWickLeavesOthersTriggered();
        alice.sells(5).reduceOnly().stop(99).atMarket();
        alice.sells(5).reduceOnly().stop(97).atMarket();
        assertThat(alice.openOrders()).isEqualTo(2);

        send.index(PERPETUAL, 98);
        send.index(PERPETUAL, 100);
        releaseAll();

        assertThat(exchange.core.openOrders()).isEqualTo(1);
    }

    @Test
    void aTrailingStopSeesItsBestMarkWhileOthersAreReleased() throws IOException {
        alice.buysFrom(maker, 10, 100);
        alice.sells(10).reduceOnly().trailing(10).atMarket();
        aWickLeavesOthersTriggered();

        send.index(PERPETUAL, 110);
        exchange.goOnBesideACopy();
        send.index(PERPETUAL, 101);
        releaseAll();
        assertThat(exchange.core.openOrders()).isEqualTo(1);

        send.index(PERPETUAL, 100);
        assertThat(alice.openOrders()).isZero();
    }

    @Test
    void oneThatHasTriggeredStaysSoThoughANewBestMarkFollows() {
        alice.buysFrom(maker, 10, 100);
        alice.sells(10).reduceOnly().trailing(5).atMarket();
        aWickLeavesOthersTriggered();

        send.index(PERPETUAL, 110);
        releaseAll();

        assertThat(exchange.core.openOrders()).isZero();
    }

    @Test
    void oneThatIsPlacedMeanwhileBeginsAtTheMark() {
        alice.buysFrom(maker, 10, 100);
        aWickLeavesOthersTriggered();
        alice.sells(10).reduceOnly().trailing(2).atMarket();
        releaseAll();
        assertThat(alice.openOrders()).isEqualTo(1);

        send.index(PERPETUAL, 98);

        assertThat(alice.openOrders()).isZero();
    }

    @Test
    void aHaltStillHasTheOthersJudgedAfresh() {
        aWickLeavesOthersTriggered();
        alice.sells(1).stop(99).atMarket();
        int waiting = exchange.core.openOrders();

        send.setStatus(PERPETUAL, InstrumentStatus.Halted);
        send.setStatus(PERPETUAL, InstrumentStatus.Open);
        releaseAll();

        assertThat(exchange.core.openOrders()).isEqualTo(waiting).isGreaterThan(1);
    }

    @Test
    void anOrderThatTradesAtOnceIsJudgedByThePriceThatItsStopNames() {
        maker.sells(100).at(96);

        alice.sells(10).attachedTo(Attachment.Order).stop(97).byLastTrade().atMarket();
        alice.buys(10).withStops(1).atMarket();
        alice.hears("rejected: WouldTrigger 0", "cancelled #1: 10 ParentEnded");

        alice.sells(10).attachedTo(Attachment.Order).stop(102).atMarket();
        alice.buys(10).withStops(1).at(104);
        alice.hears("rejected: WouldTrigger 0", "cancelled #3: 10 ParentEnded");

        alice.sells(10)
                .attachedTo(Attachment.Order)
                .takeProfit(98)
                .byLastTrade()
                .atMarket();
        alice.buys(10).withStops(1).atMarket();
        assertThat(alice.size()).isEqualTo(10);
        assertThat(alice.openOrders()).isEqualTo(1);
    }

    /** The mark goes to 94 and is back at 100 before they have all been released. */
    private void aWickLeavesOthersTriggered() {
        for (int placed = 0; placed < CROWD; placed += 200) {
            Trader other = exchange.trader(PERPETUAL, 100_000);
            for (int stops = 0; stops < 200; stops++) {
                other.sells(1).with(TimeInForce.ImmediateOrCancel).stop(96).at(105);
            }
        }
        send.index(PERPETUAL, 94);
        send.index(PERPETUAL, 100);
        assertThat(exchange.core.wantsToProceed()).isTrue();
    }

    private void releaseAll() {
        for (int rounds = 0; rounds < 5; rounds++) {
            send.advance(TimeUnit.MILLISECONDS.toNanos(100));
            send.tick();
        }
        assertThat(exchange.core.wantsToProceed()).isFalse();
    }
}
