package meridian.reference.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import meridian.protocol.Channel;
import meridian.reference.generate.SequenceGenerator;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

class ConservationTest {
    private final Exchange exchange = new Exchange(this::onOutput);
    private final SequenceGenerator generator = new SequenceGenerator(1, true, exchange);

    @Test
    void moneyIsConservedAndTheVenueSolventAllAlong() {
        for (int records = 100; records <= 200_000; records += 100) {
            generator.generateUpTo(records);
            assertThat(exchange.missingMoney()).isEmpty();
            assertThat(exchange.unbackedMoney()).isEmpty();
        }
    }

    @Test
    void oneAtomOutOfPlaceIsNoticed() {
        generator.generateUpTo(10_000);
        exchange.venue.accounts.values().iterator().next().funds(2).balance--;
        exchange.venue.insuranceFund++;

        assertThat(exchange.missingMoney()).isEqualTo(Map.of(1, -1L, 2, 1L));
    }

    @Test
    void aProfitThatNobodyLostIsNoticed() {
        generator.generateUpTo(10_000);
        Venue venue = exchange.venue;
        venue.insuranceFund += Math.max(0, -venue.cover());
        venue.everyAccount.get(0).collateral.balance += venue.asset(1).supply;
        venue.everyAccount.get(0).funds(2).balance += venue.asset(2).supply;

        assertThat(exchange.unbackedMoney()).containsOnlyKeys(1, 2);
    }

    private void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
        generator.onOutput(channel, key, number, message, offset, length);
    }
}
