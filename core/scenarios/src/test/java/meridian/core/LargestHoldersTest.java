package meridian.core;

import static meridian.core.trading.Liquidations.LARGEST_HOLDERS;
import static meridian.core.trading.Liquidations.ROLL_CALL;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import meridian.core.fixture.Cores;
import meridian.core.fixture.Crowd;
import meridian.core.fixture.Sender;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.Side;
import org.junit.jupiter.api.Test;

/** What the core finds for itself when a risk replica cannot, with more holders than the generated sequences have. Account N has session N + 1. */
class LargestHoldersTest {
    private static final int BOOK = 1;
    private static final int WHALE = 1;
    private static final long BANKRUPTING = 89;
    private static final long SECOND = 1_000_000_000;

    private final Crowd venue = new Crowd(1);
    private final Sender send = venue.send;
    private final Core core = venue.core;
    private int accounts;

    @Test
    void theyGoByTheirSizesAtThatMomentWhateverTheCoreHasKept() throws IOException {
        Random random = new Random(1);
        send.fundInsurance(1_000_000); // So the whale stays bankrupt, and all of its position is wanted.
        open(IntStream.range(0, 5_000).map(each -> 2 + random.nextInt(8)).toArray());
        send.index(BOOK, BANKRUPTING);

        for (int round = 0; round < 3; round++) {
            Core restored = Cores.copy(core);
            venue.alsoTo(restored::onRecord);
            List<Integer> expected = holders().stream().skip(1_000).toList();
            send.liquidate(WHALE, BOOK, round, LARGEST_HOLDERS);
            assertThat(holders()).isEqualTo(expected);
            assertThat(restored.chain()).isEqualTo(core.chain());
            for (int move = 0; move < 2_000; move++) {
                int buyer = expected.get(random.nextInt(expected.size()));
                int seller = expected.get(random.nextInt(expected.size()));
                venue.trade(buyer + 1, seller + 1, BOOK, 1 + random.nextInt(2), BANKRUPTING);
            }
        }
    }

    @Test
    void theFirstFewAreFoundWithoutAVisitToAllTheOthers() {
        open(IntStream.range(0, 20_000)
                .map(each -> each / 100 == 80 ? 2_000 : 1)
                .toArray());
        send.index(BOOK, 92);
        long visitsBefore = core.visits();

        send.liquidate(WHALE, BOOK, 0, LARGEST_HOLDERS);

        assertThat(holders()).hasSizeBetween(19_900, 19_999);
        assertThat(core.belowMaintenance(WHALE)).isFalse();
        assertThat(core.visits() - visitsBefore).isLessThan(3_000);
    }

    /** Between the rounds the core forgets its order, and keeps ceilings of holders who have shrunk, left or changed sides. */
    @Test
    void theyAreFoundBelowCeilingsThatAreOutOfDate() {
        Random random = new Random(2);
        send.fundInsurance(10_000_000);
        open(IntStream.range(0, 9_000).map(each -> 1 + random.nextInt(40)).toArray());
        send.index(BOOK, BANKRUPTING);

        for (int round = 0; round < 3; round++) {
            List<Integer> left = holders();
            for (int move = 0; move < 3_000; move++) {
                int buyer = left.get(random.nextInt(move % 2 == 0 ? 300 : left.size()));
                int seller = left.get(random.nextInt(300, left.size()));
                if (buyer != seller) { // Or an order would be left for the liquidation to meet.
                    venue.trade(buyer + 1, seller + 1, BOOK, 1 + random.nextInt(30), BANKRUPTING);
                }
            }
            assertThat(core.openOrders()).isZero();
            List<Integer> expected = holders().stream().skip(1_000).toList();
            send.liquidate(WHALE, BOOK, round, LARGEST_HOLDERS);
            assertThat(holders()).as("round %d", round).hasSameSizeAs(expected).isEqualTo(expected);
            send.advance(4 * SECOND);
            send.riskAlive(send.nowNanos());
            send.tick();
        }
    }

    @Test
    void thoseWhoAreNamedGoFirst() {
        open(10, 990);
        send.index(BOOK, 91);

        send.liquidate(WHALE, BOOK, 0, LARGEST_HOLDERS, 2);

        assertThat(holders()).containsExactly(3);
        assertThat(core.belowMaintenance(WHALE)).isFalse();
    }

    @Test
    void theirCancelledOrdersCountTowardsTheLimit() {
        open(IntStream.range(0, 30).map(each -> 100).toArray());
        for (int order = 0; order < 30 * 99; order++) {
            send.order(BOOK, Side.Buy, 1, 1).reduceOnly(Flag.Yes);
            send.request(3 + order % 30);
            assertThat(venue.rejection()).isNull();
        }
        send.index(BOOK, BANKRUPTING);

        send.liquidate(WHALE, BOOK, 0, LARGEST_HOLDERS);

        assertThat(holders()).hasSize(20);
    }

    @Test
    void aRollCallWaitsForAQuarterOfMaintenance() {
        open(1_000);
        send.index(BOOK, 92);
        send.callRoll();
        assertThat(core.account(WHALE).liquidationCount()).isZero();

        send.index(BOOK, 91);
        send.callRoll();

        assertThat(core.account(WHALE).liquidationCount()).isOne();
        assertThat(core.belowMaintenance(WHALE)).isFalse();
    }

    @Test
    void andStopsAfterAThousandExecutions() {
        open(IntStream.range(0, 2_500).map(each -> 1).toArray());
        send.index(BOOK, BANKRUPTING);

        send.callRoll();

        assertThat(holders()).hasSize(1_500);
        send.liquidate(ROLL_CALL, 0, 0);
        assertThat(holders()).as("after the next").hasSize(500);
    }

    @Test
    void butDoesNothingWhileAnyRiskReplicaIsPrompt() {
        open(1_000);
        send.silenceRisk();
        send.index(BOOK, 91);
        send.riskAlive(send.nowNanos());
        send.advance(SECOND);

        send.liquidate(ROLL_CALL, 0, 0);
        send.tick();
        assertThat(core.account(WHALE).liquidationCount()).isZero();

        send.advance(1);
        send.tick();
        assertThat(core.account(WHALE).liquidationCount()).isOne();
    }

    @Test
    void rollCallsLookAtEachAccountFourTimesASecondHoweverManyThereAre() {
        open(1_000);
        send.silenceRisk();
        send.index(BOOK, 92);
        send.callRoll();
        long visitsBefore = core.visits();

        for (int call = 0; call < 10_000; call++) {
            send.advance(SECOND / 10_000);
            send.liquidate(ROLL_CALL, 0, 0);
        }

        assertThat(core.visits() - visitsBefore).isEqualTo(4);
    }

    /** The whale, at full leverage, and those who are short against it. */
    private void open(int... sizes) {
        int whale = venue.open(++accounts, IntStream.of(sizes).sum() * Crowd.PRICE / 10);
        for (int size : sizes) {
            venue.trade(whale, venue.open(++accounts, 100_000), BOOK, size, Crowd.PRICE);
            assertThat(venue.rejection()).isNull();
        }
    }

    private List<Integer> holders() {
        return IntStream.rangeClosed(2, accounts)
                .filter(account -> core.positionSize(account, BOOK) < 0)
                .boxed()
                .sorted(Comparator.comparingLong(account -> core.positionSize(account, BOOK)))
                .toList();
    }
}
