package meridian.core;

import static meridian.core.fixture.Exchange.COINS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import meridian.core.fixture.Crowd;
import meridian.core.fixture.RiskReplicas;
import meridian.core.fixture.Sender;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.Side;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** While no risk replica is current, no position is opened, and the core itself looks for those in distress (U12, C2). */
class NoRiskReplicaTest {
    private static final int BOOK = 1;
    private static final int SPOT = 2;
    private static final long MILLI_NANOS = 1_000_000;

    private final Crowd venue = new Crowd(1);
    private final Sender send = venue.send;
    private final int buyer = venue.open(1, 10_000_000);
    private final int seller = venue.open(2, 10_000_000);

    NoRiskReplicaTest() {
        send.listAsset(COINS, 0);
        send.listing(SPOT, InstrumentKind.Spot, COINS, 100);
        send.request(Sender.OPERATOR);
        venue.trade(buyer, seller, BOOK, 10, 100);
        send.silenceRisk();
    }

    @Test
    void afterSixSecondsOfSilencePerpetualsTakeOnlyClosingOrders() {
        tickFor(6_000);
        assertThat(buy(BOOK)).isNull();

        send.advance(1);

        assertThat(buy(BOOK)).isEqualTo(RejectReason.NoRiskReplica);
        assertThat(venue.core.riskIsCurrent()).isFalse();
        assertThat(buy(SPOT)).isNull();
        venue.trade(seller, buyer, BOOK, 10, 100);
        assertThat(venue.core.instrument(BOOK).openInterest()).isZero();
        send.riskAlive(send.nowNanos());
        assertThat(buy(BOOK)).isNull();
    }

    @Test
    void aReplicaThatSeesOnlyOldStatesDoesNotCountNorUndoAnotherThatIsCurrent() {
        long longAgoNanos = send.nowNanos();
        tickFor(7_000);

        send.riskAlive(longAgoNanos + 500 * MILLI_NANOS);
        assertThat(buy(BOOK)).isEqualTo(RejectReason.NoRiskReplica);

        send.riskAlive(send.nowNanos());
        send.riskAlive(longAgoNanos);
        assertThat(buy(BOOK)).isNull();
    }

    @Test
    void noReplicaCanVouchForTheFuture() {
        send.riskAlive(Long.MAX_VALUE);

        tickFor(6_100);

        assertThat(buy(BOOK)).isEqualTo(RejectReason.NoRiskReplica);
    }

    @Test
    void anOutageIsNeitherHeldAgainstThemNorForgivesTheirSilence() {
        tickFor(5_000);
        send.advance(30_000 * MILLI_NANOS);
        assertThat(buy(BOOK)).isNull();

        tickFor(1_100);
        send.advance(30_000 * MILLI_NANOS);
        assertThat(buy(BOOK)).isEqualTo(RejectReason.NoRiskReplica);
    }

    @ParameterizedTest(name = "account {0}")
    @ValueSource(ints = {3, 20_000, 20_001, 60_000})
    void withEveryRiskReplicaDeadAFallStillCostsTheFundNothing(int account) {
        venue.trade(venue.open(account, 10_000), seller, BOOK, 1_000, 100);

        for (int price = 99; price >= 85; price--) {
            send.index(BOOK, price);
            tickFor(1_000);
            assertThat(venue.core.cover()).isNotNegative();
        }

        assertThat(venue.core.positionSize(account, BOOK)).isLessThan(1_000);
    }

    @ParameterizedTest(name = "of {0} ms")
    @ValueSource(ints = {3_000, 5_400, 5_900, 7_000, 30_000})
    void norDoesAnAccountThatIsOpenedAndRuinedWithinTheirLag(int lagMillis) throws IOException {
        RiskReplicas risk = new RiskReplicas(venue.core, send, 2);
        risk.fallBehind(venue, lagMillis);
        venue.trade(venue.open(3, 10_000), seller, BOOK, 1_000, 100);

        risk.run(15_000, millis -> {
            if (millis % 1_000 == 0) {
                send.index(BOOK, 99 - millis / 1_000);
            }
            if (millis % 500 == 0) {
                send.riskAlive(send.nowNanos() - lagMillis * MILLI_NANOS);
            }
            if (millis % 100 == 0) {
                send.tick();
                assertThat(venue.core.cover()).isNotNegative();
            }
        });

        assertThat(venue.core.positionSize(3, BOOK)).isLessThan(1_000);
    }

    private RejectReason buy(int book) {
        venue.order(buyer, book, Side.Buy, 1, 90);
        return venue.rejection();
    }

    private void tickFor(int millis) {
        for (int passed = 0; passed < millis; passed += 100) {
            send.advance(100 * MILLI_NANOS);
            send.tick();
        }
    }
}
