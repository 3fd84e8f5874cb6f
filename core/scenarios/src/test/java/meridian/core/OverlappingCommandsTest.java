package meridian.core;

import static meridian.core.fixture.Exchange.SPOT;
import static org.assertj.core.api.Assertions.assertThat;

import meridian.core.fixture.Exchange;
import meridian.core.fixture.Sender;
import meridian.core.fixture.Trader;
import meridian.protocol.Unchanged;
import meridian.protocol.sbe.AmendSessionEncoder;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.SetInstrumentStatusEncoder;
import org.junit.jupiter.api.Test;

/** A request that rests on what its command has read must not undo what another operator has done since (TO5). */
class OverlappingCommandsTest {
    private final Exchange exchange = new Exchange(2);
    private final Sender send = exchange.send;

    @Test
    void aBookThatHasBeenHaltedMeanwhileIsNotOpened() {
        send.setStatus(SPOT, InstrumentStatus.Halted);
        openFromCancelOnly();
        exchange.expectOperator("rejected: StaleAmendment 0");

        send.setStatus(SPOT, InstrumentStatus.CancelOnly);
        openFromCancelOnly();
        assertThat(exchange.core.instrument(SPOT).status()).isEqualTo(InstrumentStatus.Open);
    }

    @Test
    void anAmendmentLeavesTheTermsThatItDoesNotName() {
        Trader alice =
                exchange.session(exchange.trader(SPOT, 1).account(), SPOT, session -> session.ordersPerSecond(5));

        send.write(new AmendSessionEncoder()::wrapAndApplyHeader)
                .sessionId(alice.session())
                .ordersPerSecond(1_000)
                .burst(9)
                .unchanged(Unchanged.of(null, null, 9, null));
        send.request(Sender.OPERATOR);

        assertThat(exchange.core.session(alice.session()).ordersPerSecond()).isEqualTo(5);
        assertThat(exchange.core.session(alice.session()).burst()).isEqualTo(9);
    }

    private void openFromCancelOnly() {
        send.write(new SetInstrumentStatusEncoder()::wrapAndApplyHeader)
                .instrumentId((short) SPOT)
                .status(InstrumentStatus.Open)
                .expectedStatus(InstrumentStatus.CancelOnly.value());
        send.request(Sender.OPERATOR);
    }
}
