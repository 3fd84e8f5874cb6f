package meridian.core;

import static meridian.core.fixture.Exchange.*;
import static org.assertj.core.api.Assertions.assertThat;

import meridian.core.fixture.Exchange;
import meridian.core.fixture.Sender;
import meridian.core.fixture.Trader;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.RejectReason;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PerpetualTest {
    private final Exchange exchange = new Exchange(2);
    private final Sender send = exchange.send;
    private final Trader alice = exchange.trader(PERPETUAL, 1_100);
    private final Trader bob = exchange.trader(PERPETUAL, 1_000_000);

    @BeforeEach
    void aliceBuysAHundredFromBob() {
        bob.sells(100).at(100);
        alice.buys(100).at(100);
    }

    @Test
    void reduceOnlyOrdersGoWhenThePositionShrinksBelowThem() {
        alice.sells(101).reduceOnly().at(110);
        alice.isRefused(RejectReason.WouldNotReduce);
        alice.sells(100).reduceOnly().at(110);
        bob.buys(1).at(100);

        alice.sells(1).at(100);

        alice.hears(
                "accepted #4: Sell 1 at 100",
                "filled #4: 1 at 100 as Taker, 0 open, fee 0",
                "cancelled #3: 100 ReduceOnly");
    }

    @Test
    void aStaleIndexLeavesOnlyTheWayOut() {
        send.advance(10_000_000_001L);

        alice.buys(1).at(100);
        alice.isRefused(RejectReason.StaleIndex);
        alice.sells(1).reduceOnly().at(100);
        alice.hears("accepted #3: Sell 1 at 100");
    }

    @Test
    void theMarginShortcutFollowsTheMark() {
        send.index(PERPETUAL, 99);
        send.withdraw(alice.account(), DOLLARS, 11);
        exchange.expectOperator("rejected: InsufficientFunds 0");

        send.index(PERPETUAL, 98);
        alice.buys(1).at(98);
        alice.isRefused(RejectReason.InsufficientMargin);
    }

    @Test
    void aProposalMadeTwiceActsOnce() {
        bob.buys(1).at(93);
        send.index(PERPETUAL, 93);
        send.liquidate(alice.account(), PERPETUAL, 0);
        bob.buys(1).at(93);

        send.liquidate(alice.account(), PERPETUAL, 0);

        exchange.expectSilence();
        assertThat(exchange.core.belowMaintenance(alice.account())).isTrue();
        assertThat(alice.position().size()).isEqualTo(99);
    }

    @Test
    void delistingCancelsAtOneTickAndSettlesAtTheNext() {
        bob.buys(5).at(90);
        send.index(PERPETUAL, 104);
        send.setStatus(PERPETUAL, InstrumentStatus.Delisted);

        send.tick();
        bob.hears("cancelled #2: 5 Delisted");
        send.tick();
        alice.hears("filled #0: 100 at 104 as Settlement, 0 open, fee 0");
        alice.has(DOLLARS, 1_500, 0);
        assertThat(bob.position()).isNull();
    }
}
