package meridian.core;

import static meridian.core.fixture.Exchange.MARK;
import static meridian.core.fixture.Exchange.USD;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.core.fixture.Crowd;
import meridian.core.fixture.RiskReplicas;
import meridian.core.fixture.Sender;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.Side;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In a wave of liquidations, three risk replicas cost the sequence little more than the quickest would alone, and any of them is enough. */
@Tag("slow")
class LeadingRiskReplicaTest {
    private static final int BOOK = 1;
    private static final int TRADERS = 20_000;
    private static final long QUANTITY = 1_600;
    private static final int LEASE_MILLIS = 150;

    @ParameterizedTest(name = "{0} ms behind, with bids: {1}")
    @CsvSource({
        "0 0 0, true",
        "0 0 0, false",
        "30 0 15, true",
        "3000 300 1500, true",
        "3000 300 1500, false",
        "2000 3000 1200, true",
        "1200 1200 1200, true",
        "1200 1200 1200, false"
    })
    void theyProposeEachLiquidationOnceAndNoLater(String lags, boolean withBids) throws IOException {
        int[] lagsMillis =
                Stream.of(lags.split(" ")).mapToInt(Integer::parseInt).toArray();
        Wave quickestAlone = new Wave(IntStream.of(lagsMillis).min().orElseThrow());
        Wave three = new Wave(lagsMillis);

        int millis = quickestAlone.begin(withBids).untilLeft(0);

        assertThat(three.begin(withBids).untilLeft(0)).isLessThanOrEqualTo(millis + 50);
        three.run(3_000);
        assertThat(three.risk.proposals() - three.risk.rollCalls()).isLessThan(TRADERS * 11 / 10);
    }

    @ParameterizedTest(name = "the others are {0} ms behind, with bids: {1}")
    @CsvSource({"0, true", "0, false", "600, true", "600, false"})
    void whenTheLeaderDiesAnotherDoesTheRestAndNoMore(int lagMillis, boolean withBids) throws IOException {
        Wave three = new Wave(0, lagMillis, lagMillis).begin(withBids);
        int before = three.untilLeft(TRADERS / 2);
        assertThat(three.risk.proposals(0)).isGreaterThan(three.risk.proposals() * 9 / 10);

        three.risk.kill(0);

        int survivorAlone = new Wave(lagMillis).begin(withBids).untilLeft(0);
        assertThat(before + three.untilLeft(0)).isLessThanOrEqualTo(survivorAlone + LEASE_MILLIS);
        assertThat(three.risk.proposals() - three.risk.rollCalls()).isLessThan(TRADERS * 11 / 10);
    }

    @Test
    void aLeaderThatFallsBehindGivesWay() throws IOException {
        Wave wave = new Wave(0, 0);
        wave.risk.lagBy(wave.venue, 400, 0);
        wave.run(500);

        wave.begin(true).untilLeft(0);

        assertThat(wave.risk.proposals(1)).isGreaterThan(TRADERS * 9 / 10);
    }

    @Test
    void soDoesOneWhoseWayIntoTheSequenceIsSlow() throws IOException {
        Wave wave = new Wave(0, 200);
        wave.risk.slowDown(0);
        wave.risk.loseProposals(0);
        wave.run(100);

        assertThat(wave.begin(true).untilLeft(0)).isLessThan(600);
    }

    @Test
    void thoseWhomALeaderOverlooksAreLiquidatedAllTheSame() throws IOException {
        Wave wave = new Wave(0, 0);
        wave.risk.loseProposals(0);

        assertThat(wave.begin(true).untilLeft(TRADERS - 100)).isLessThan(300);
    }

    @Test
    void onAQuietVenueNobodyLeads() throws IOException {
        Wave wave = new Wave(0, 0);
        wave.risk.run(1_000);
        long before = wave.risk.heartbeats();

        wave.risk.run(2_000, millis -> {
            if (millis % 100 == 0) {
                wave.venue.send.tick();
            }
        });

        assertThat(wave.risk.heartbeats() - before).isEqualTo(2 * 2 * 4);
    }

    /** A busy venue, on which one price puts every trader under. Without bids that is low enough for deleveraging. */
    private static final class Wave {
        private static final int RECORDS_PER_MILLI = 25;

        private final Crowd venue = new Crowd(6, 0);
        private final RiskReplicas risk;
        private final int maker;

        Wave(int... lagsMillis) throws IOException {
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
            }
            maker = venue.open(TRADERS + 1, 1_000_000_000 * USD);
            risk = new RiskReplicas(venue.core, send, lagsMillis.length);
            risk.lagBy(venue, lagsMillis);
            run(IntStream.of(lagsMillis).max().orElseThrow() + 1_000);
        }

        Wave begin(boolean withBids) {
            venue.send.index(BOOK, MARK * (withBids ? 930 : 915) / 1_000);
            if (withBids) {
                venue.order(maker, BOOK, Side.Buy, 2 * TRADERS * QUANTITY, venue.core.markPrice(BOOK));
            }
            return this;
        }

        void run(int millis) {
            risk.run(millis, past -> IntStream.range(0, RECORDS_PER_MILLI).forEach(each -> venue.send.proceed()));
        }

        /** Returns how many more milliseconds it took until only so many traders had yet to be liquidated. */
        int untilLeft(int traders) {
            int millis = 0;
            for (; untouched() > traders; millis += 10) {
                assertThat(millis).isLessThan(5_000);
                run(10);
            }
            return millis;
        }

        private long untouched() {
            return IntStream.rangeClosed(1, TRADERS)
                    .filter(account -> venue.core.account(account).liquidationCount() == 0)
                    .count();
        }
    }
}
