package meridian.core;

import static meridian.core.fixture.Exchange.MARK;
import static meridian.core.fixture.Exchange.USD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import meridian.core.fixture.Crowd;
import meridian.core.fixture.RiskReplicas;
import meridian.core.fixture.Sender;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.Side;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In a wave of liquidations, three risk replicas cost the sequence little more than one, and any of them is enough. */
@Tag("slow")
class DuplicateProposalsTest {
    private static final int BOOK = 1;
    private static final int TRADERS = 20_000;
    private static final long QUANTITY = 1_600;

    @ParameterizedTest(name = "with bids: {0}")
    @ValueSource(booleans = {true, false})
    void threeReplicasProposeLittleMoreThanOne(boolean withBids) {
        Wave alone = new Wave(1, withBids);
        Wave three = new Wave(3, withBids);

        int millis = alone.finish();

        assertThat(three.finish()).isLessThanOrEqualTo(millis + 10);
        assertThat(three.risk.proposals()).isLessThan(alone.risk.proposals() * 3 / 2);
    }

    @ParameterizedTest(name = "replica {0} is left, with bids: {1}")
    @CsvSource({"0, true", "1, true", "2, true", "0, false", "1, false", "2, false"})
    void theDeathOfTheOthersCostsNoMoreThanTheLongestWait(int survivor, boolean withBids) {
        Wave three = new Wave(3, withBids);
        int before = 0;
        for (; three.untouched() > TRADERS / 2; before += 10) {
            three.risk.run(10);
        }

        IntStream.of(2, 1, 0).filter(replica -> replica != survivor).forEach(three.risk::kill);

        assertThat(before + three.finish()).isLessThanOrEqualTo(new Wave(1, withBids).finish() + 30);
    }

    /** One price puts every trader under. Without bids it is low enough for deleveraging. */
    private static final class Wave {
        private final Crowd venue = new Crowd(6, 0);
        private final RiskReplicas risk;

        Wave(int replicas, boolean withBids) {
            Sender send = venue.send;
            send.listing(BOOK, InstrumentKind.Perpetual, 0, MARK)
                    .priceDecimals((short) 2)
                    .quantityDecimals((short) 6)
                    .maxPrice(2 * MARK)
                    .maxQuantity(10_000_000_000L)
                    .tierQuantity(10_000_000_000L)
                    .maxOpenInterest(10_000_000_000L)
                    .indexTimeoutMillis(60_000);
            send.request(Sender.OPERATOR);
            int[] sellers = IntStream.rangeClosed(1, TRADERS / 10)
                    .map(each -> venue.open(TRADERS + 1 + each, 1_000 * USD))
                    .toArray();
            for (int account = 1; account <= TRADERS; account++) {
                venue.trade(venue.open(account, 10 * USD), sellers[account % sellers.length], BOOK, QUANTITY, MARK);
                assertThat(venue.rejection()).isNull();
            }
            int maker = venue.open(TRADERS + 1, 1_000_000_000 * USD);
            risk = new RiskReplicas(venue.core, send, replicas);
            risk.run(500);
            send.index(BOOK, MARK * (withBids ? 93 : 91) / 100);
            if (withBids) {
                venue.order(maker, BOOK, Side.Buy, 2 * TRADERS * QUANTITY, venue.core.markPrice(BOOK));
            }
        }

        long untouched() {
            return IntStream.rangeClosed(1, TRADERS)
                    .filter(account -> venue.core.account(account).liquidationCount() == 0)
                    .count();
        }

        /** Returns how many more milliseconds it took until every trader had been liquidated. */
        int finish() {
            int millis = 0;
            for (; untouched() > 0; millis += 10) {
                assertThat(millis).isLessThan(5_000);
                risk.run(10);
            }
            return millis;
        }
    }
}
