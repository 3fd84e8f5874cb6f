package meridian.core;

import static meridian.core.fixture.Exchange.PERPETUAL;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Sender;
import meridian.core.fixture.Trader;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.StartAuctionEncoder;
import meridian.protocol.sbe.TimeInForce;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** No fill takes an account past its position limit. Alice's ask for 300 was to close her long, which deleveraging has since taken. */
class PositionLimitsTest {
    private final Exchange exchange = new Exchange(2);
    private final Sender send = exchange.send;
    private final Trader alice = exchange.trader(PERPETUAL, 100_000);
    private final Trader loser = exchange.trader(PERPETUAL, 3_000);
    private final Trader taker = exchange.trader(PERPETUAL, 1_000_000);

    @BeforeEach
    void aliceIsDeleveragedUnderHerClose() {
        send.fundInsurance(100_000);
        alice.buysFrom(loser, 300, 100);
        send.limitPosition(alice.account(), PERPETUAL, 20);
        alice.sells(150).at(120);
        alice.sells(150).showing(10).at(120);
        send.index(PERPETUAL, 115);
        loser.isLiquidated(alice);
        assertThat(alice.size()).isZero();
    }

    @Test
    void theOrdersOpenNoMoreThanTheLimit() {
        taker.buys(300).at(120);

        alice.hears(
                "replaced #2: 20 open at 120, kept place Yes",
                "filled #2: 20 at 120 as Maker, 0 open, fee 0",
                "cancelled #3: 150 ReduceOnly");
    }

    @Test
    void aFillOrKillOrderForeseesThat() {
        taker.buys(21).with(TimeInForce.FillOrKill).at(120);
        taker.isRefused(RejectReason.WouldNotFill);

        taker.buys(20).with(TimeInForce.FillOrKill).at(120);
        assertThat(alice.size()).isEqualTo(-20);
    }

    @Test
    void anAuctionDoesNotCountThem() {
        send.write(new StartAuctionEncoder()::wrapAndApplyHeader).millis(1_000).books(0, (short) (1 << PERPETUAL));
        send.request(Sender.OPERATOR);
        exchange.expectOperator("done");
        taker.buys(300).at(120);

        for (int ticks = 0; ticks < 50; ticks++) {
            send.advance(TimeUnit.MILLISECONDS.toNanos(100));
            send.tick();
        }

        assertThat(exchange.core.instrument(PERPETUAL).status()).isEqualTo(InstrumentStatus.Open);
        assertThat(alice.size()).isZero();
    }

    @Test
    void aBustDoesNotReopenMoreEither() {
        send.bust(2, loser, alice, 300, 115);

        exchange.expectOperator("rejected: PositionLimit 0");
    }
}
