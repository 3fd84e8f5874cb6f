package meridian.core;

import static meridian.core.fixture.Exchange.PERPETUAL;
import static meridian.core.fixture.Exchange.SPOT;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import meridian.core.fixture.Cores;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Trader;
import meridian.protocol.Channel;
import meridian.protocol.RecordKind;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An account's orders are found in one way while they are few, and in another from the 128th on. */
class MassCancelOrderTest {
    private final Exchange exchange = new Exchange(2);
    private final Trader alice = exchange.trader(SPOT, 1_000_000);
    private final Trader colleague = exchange.session(alice.account(), SPOT, session -> {});

    @ParameterizedTest
    @ValueSource(ints = {3, 126, 127, 128, 129, 300})
    void itTakesOneSessionsOrdersByBookAndOldestFirstHoweverManyTheAccountHas(int orders) throws IOException {
        for (int life = 0; life < 2; life++) {
            List<Long> onSpot = new ArrayList<>();
            List<Long> onPerpetual = new ArrayList<>();
            for (int count = 0; count < orders; count++) {
                long price = 95 + count % 4;
                switch (count % 3) {
                    case 0 -> onPerpetual.add(alice.on(PERPETUAL).buys(1).at(price));
                    case 1 -> colleague.buys(1).at(price);
                    default -> onSpot.add(alice.buys(1).at(price));
                }
            }
            Core restored = Cores.copy(exchange.core);
            exchange.send.massCancel(alice.session(), 0);

            assertThat(cancelledRefs())
                    .isEqualTo(
                            Stream.concat(onSpot.stream(), onPerpetual.stream()).toList());
            restored.onRecord(
                    exchange.send.sequence(),
                    exchange.send.nowNanos(),
                    RecordKind.REQUEST,
                    alice.session(),
                    exchange.send.message(),
                    0,
                    exchange.send.length());
            assertThat(restored.chain()).isEqualTo(exchange.core.chain());
            exchange.send.massCancel(colleague.session(), SPOT);
            assertThat(exchange.core.openOrders()).isZero();
        }
    }

    private List<Long> cancelledRefs() {
        return exchange.heard(Channel.RESPONSE, alice.session()).stream()
                .filter(response -> response.startsWith("cancelled"))
                .map(response -> Long.parseLong(response.replaceAll("\\D*(\\d+).*", "$1")))
                .toList();
    }
}
