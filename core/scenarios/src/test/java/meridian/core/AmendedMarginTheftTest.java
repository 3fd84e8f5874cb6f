package meridian.core;

import static meridian.core.fixture.Exchange.PERPETUAL;
import static org.assertj.core.api.Assertions.assertThat;

import meridian.core.fixture.Exchange;
import meridian.core.fixture.Sender;
import meridian.core.fixture.Trader;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.InstrumentStatus;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A higher maintenance rate lets the mark pass an order by more before it lapses. That must not revive an order that its account cannot pay for. */
class AmendedMarginTheftTest {
    private static final int OTHER = 3;

    private final Exchange exchange = new Exchange(
            2,
            terms ->
                    terms.referencePrice(10_000).initialMarginBps((short) 1_000).maintenanceMarginBps((short) 100));
    private final Trader loser = exchange.trader(PERPETUAL, 2_000_000);
    private final Trader winner = exchange.trader(PERPETUAL, 100_000_000);

    @ParameterizedTest
    @ValueSource(shorts = {200, 500, 1_000})
    void aRiseOfTheMaintenanceRateBankruptsNoHealthyAccount(short maintenanceBps) {
        exchange.send.listing(OTHER, InstrumentKind.Perpetual, 0, 10_000).maintenanceMarginBps((short) 100);
        exchange.send.request(Sender.OPERATOR);
        winner.on(OTHER).sells(1_000).at(10_000);
        loser.on(OTHER).buys(1_000).at(10_000);
        loser.buys(1_000).at(10_000);
        // A book that is not Open keeps its lapsed orders.
        exchange.send.setStatus(PERPETUAL, InstrumentStatus.CancelOnly);
        exchange.jump(PERPETUAL, 9_530);
        exchange.send.setStatus(PERPETUAL, InstrumentStatus.Open);
        exchange.jump(OTHER, 8_200);
        assertThat(loser.margin().equity())
                .isGreaterThanOrEqualTo(loser.margin().maintenance());

        exchange.send.amend(
                exchange.core.instrument(PERPETUAL),
                terms -> terms.maintenanceMarginBps(maintenanceBps).initialMarginBps((short) 2_000));
        winner.sells(1_000).at(10_000);

        assertThat(loser.margin().equity()).isNotNegative();
    }
}
