package meridian.reference.model;

import static meridian.reference.generate.SequenceGenerator.VERSION_FOUR;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import meridian.protocol.Channel;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.Side;
import meridian.reference.generate.SequenceGenerator;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the model keeps in order to be fast must equal what it would work out from scratch. */
@Tag("slow")
class KeptFiguresTest {
    private final Exchange exchange = new Exchange(this::onOutput);
    private SequenceGenerator generator;

    /** Asking brings the figures up to date, so they are asked for both often and seldom. */
    @ParameterizedTest
    @ValueSource(ints = {1, 13, 997, VERSION_FOUR + 2})
    void afterEverySoManyRecords(int seed) {
        int step = seed % VERSION_FOUR;
        generator = new SequenceGenerator(seed, true, exchange);
        for (int records = step; records <= Math.min(300_000, 30_000 * step); records += step) {
            generator.generateUpTo(records);

            exchange.venue.everyAccount.forEach(this::expectFreshSums);
            exchange.venue.instruments.values().stream()
                    .filter(instrument -> instrument.perpetual)
                    .forEach(this::expectLargestHolders);
            assertThat(exchange.venue.trustsEveryIndex())
                    .isEqualTo(exchange.venue.instruments.values().stream()
                            .filter(instrument ->
                                    instrument.perpetual && instrument.status != InstrumentStatus.Delisted)
                            .allMatch(instrument -> instrument.indexIsTrusted(exchange.venue.nowNanos)));
        }
    }

    @Test
    void aSessionWithManyOrdersFindsThoseOnOneInstrument() {
        generator = new SequenceGenerator(1, true, exchange);
        int mostOrders = 0;
        for (int records = 3_000; records <= 300_000; records += 3_000) {
            generator.generateUpTo(records);

            for (Session session : exchange.venue.sessions.values()) {
                mostOrders = Math.max(mostOrders, session.ordersByRef.size());
                for (Instrument instrument : exchange.venue.instruments.values()) {
                    assertThat(session.ordersOn(instrument.id).collect(Collectors.toSet()))
                            .isEqualTo(session.ordersByRef.values().stream()
                                    .filter(order -> order.instrument.id == instrument.id)
                                    .collect(Collectors.toSet()));
                }
            }
        }
        assertThat(mostOrders).isGreaterThan(Session.MANY_ORDERS);
    }

    private void expectFreshSums(Account account) {
        Positions positions = account.perpetuals;
        assertThat(positions.unrealised()).isEqualTo(positions.sum(Position::unrealised));
        assertThat(positions.initialMargin()).isEqualTo(positions.sum(Position::initialMargin));
        assertThat(positions.maintenanceMargin()).isEqualTo(positions.sum(Position::maintenanceMargin));
        assertThat(positions.notionalThousands()).isEqualTo(positions.sum(Position::notionalThousands));
    }

    private void expectLargestHolders(Instrument instrument) {
        for (Side side : List.of(Side.Buy, Side.Sell)) {
            exchange.venue.everyAccount.stream()
                    .filter(account -> account.perpetuals.byInstrument.containsKey(instrument.id)
                            && account.position(instrument).opposite(side) > 0)
                    .min(Comparator.<Account>comparingLong(
                                    account -> -account.position(instrument).opposite(side))
                            .thenComparingInt(account -> account.id))
                    .ifPresent(largest -> assertThat(instrument.largestHolders.reducedBy(side))
                            .isSameAs(largest));
        }
    }

    private void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
        generator.onOutput(channel, key, number, message, offset, length);
    }
}
