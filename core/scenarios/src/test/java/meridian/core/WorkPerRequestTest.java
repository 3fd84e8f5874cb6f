package meridian.core;

import static meridian.core.fixture.Crowd.PRICE;
import static meridian.core.fixture.Exchange.DOLLARS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Arrays;
import java.util.stream.IntStream;
import meridian.core.fixture.Cores;
import meridian.core.fixture.Crowd;
import meridian.core.fixture.Sender;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.Side;
import org.junit.jupiter.api.Test;

/** A burst of cheap requests must not make the core visit the same records again and again. The work is counted, not timed. */
class WorkPerRequestTest {
    private static final int BOOKS = 100;

    private final Crowd venue = new Crowd(BOOKS);
    private final Sender send = venue.send;
    private final Core core = venue.core;
    private final int maker = venue.open(1, 1_000_000_000_000L);

    @Test
    void aBatchOfWithdrawalsDoesNotVisitEveryAccountEachTime() {
        for (int account = 2; account <= 5_000; account++) {
            venue.trade(venue.open(account, 1_100), maker, 1, 100, PRICE);
        }

        long visits = visitsIn(() -> IntStream.rangeClosed(2, 501).forEach(account -> {
            send.index(1 + account % BOOKS, PRICE);
            send.withdraw(account, DOLLARS, 1);
            assertThat(venue.rejection()).isNull();
        }));

        assertThat(visits).isLessThan(10 * 5_000);
    }

    @Test
    void norEveryBankruptOne() {
        send.fundInsurance(1_000_000_000);
        for (int account = 2; account <= 5_000; account++) {
            venue.trade(venue.open(account, 1_100), maker, 1, 100, PRICE);
        }
        send.index(1, PRICE / 2);

        long visits = visitsIn(() -> IntStream.range(0, 500).forEach(each -> send.withdraw(1, DOLLARS, 1)));

        assertThat(venue.rejection()).isNull();
        assertThat(visits).isLessThan(10 * 5_000);
    }

    @Test
    void notEvenTheFirstAfterAGapDoes() {
        for (int account = 2; account <= 20_000; account++) {
            venue.trade(venue.open(account, 1_100), maker, 1, 100, PRICE);
        }
        send.index(1, PRICE / 2);

        assertThat(visitsIn(() -> send.withdraw(1, DOLLARS, 1))).isLessThan(10_000);
    }

    @Test
    void norOneThatTheFundCanPayAfterEachPriceWhileManyAreBankrupt() {
        send.fundInsurance(1_000_000_000);
        for (int account = 2; account <= 20_000; account++) {
            int session = venue.open(account, 2_200);
            venue.trade(session, maker, 1, 100, PRICE);
            venue.trade(session, maker, 2, 100, PRICE);
        }
        IntStream.range(0, 100).forEach(tick -> send.tick());

        for (long price = PRICE / 2; price > PRICE / 2 - 5; price--) {
            send.index(1, price);
            assertThat(visitsIn(() -> send.withdraw(1, DOLLARS, 1))).isLessThan(1_000);
            assertThat(venue.rejection()).isNull();
        }
    }

    @Test
    void norOneAfterASingleBookHasJumped() {
        openIdlePositions();
        IntStream.range(0, 100).forEach(tick -> send.tick());
        send.index(1, PRICE * 3 / 2);

        assertThat(visitsIn(() -> send.withdraw(1, DOLLARS, 1))).isLessThan(200 * BOOKS / 10);
    }

    @Test
    void norOneAfterARushOfOrdersOnAVenueThatPaysOut() {
        int[] sessions = IntStream.rangeClosed(2, 30_000)
                .map(account -> venue.open(account, 1_100))
                .toArray();
        send.withdraw(1, DOLLARS, 1);
        send.tick();

        Arrays.stream(sessions).forEach(session -> venue.trade(session, maker, 1, 100, PRICE));

        assertThat(visitsIn(() -> send.withdraw(1, DOLLARS, 1))).isLessThan(5_000);
    }

    @Test
    void aRushOnAVenueThatPaysNothingOutLeavesTheCoverAlone() {
        IntStream.rangeClosed(2, 10_000).forEach(account -> venue.open(account, 1_100));

        assertThat(visitsIn(send::tick)).isZero();
        assertThat(visitsIn(send::tick)).isPositive();
    }

    @Test
    void theFirstWithdrawalAfterARestartVisitsNoIdlePositions() throws IOException {
        openIdlePositions();
        Core restarted = Cores.copy(core);
        long before = restarted.visits();

        restarted.cover();

        assertThat(restarted.visits() - before).isLessThan(2 * 200);
    }

    @Test
    void norDoesOneAfterTheMarksHaveTravelledFar() {
        openIdlePositions();
        for (int second = 0; second < 60; second++) {
            send.index(1, PRICE + second % 2);
            IntStream.range(0, 10).forEach(tick -> send.tick());
        }

        assertThat(visitsIn(() -> send.withdraw(1, DOLLARS, 1))).isLessThan(200 * BOOKS / 10);
    }

    @Test
    void norOneInAFallThatBankruptsNobody() {
        for (int account = 2; account <= 20_000; account++) {
            venue.trade(venue.open(account, account % 2 == 0 ? 1_100 : 10_000), maker, 1, 100, PRICE);
        }

        for (long price = PRICE; price > PRICE * 93 / 100; price--) {
            IntStream.range(0, 10).forEach(tick -> send.tick());
            for (int book = 1; book <= BOOKS; book++) {
                send.index(book, price);
            }
            assertThat(visitsIn(() -> send.withdraw(1, DOLLARS, 1))).isLessThan(1_000);
            assertThat(venue.rejection()).isNull();
        }
    }

    @Test
    void massCancelsBookByBookAreSpreadOverTheTicks() {
        IntStream.range(0, 50_000).forEach(each -> venue.order(maker, 1 + each % 5, Side.Buy, 1, PRICE));

        IntStream.rangeClosed(1, 5).forEach(book -> send.massCancel(maker, book));
        assertThat(core.openOrders()).isEqualTo(50_000 - 10_001);

        send.massCancel(maker, 0);
        IntStream.range(0, 4).forEach(tick -> send.tick());
        assertThat(core.openOrders()).isZero();
    }

    @Test
    void anOverdrawnAccountsFillsDoNotWalkItsBooks() {
        int session = venue.open(2, 5_000);
        IntStream.range(1, BOOKS).forEach(book -> venue.order(session, book, Side.Buy, 1, PRICE / 2));
        venue.trade(session, maker, BOOKS, 100, PRICE);
        send.index(BOOKS, 2 * PRICE);
        send.withdraw(2, DOLLARS, core.margin(2).free());
        venue.trade(session, maker, 1, 1, PRICE);
        venue.trade(maker, session, 1, 1, PRICE - 1);
        assertThat(core.account(2).balances().get(0).balance()).isNegative();

        long visits = visitsIn(
                () -> IntStream.range(0, 50).forEach(each -> venue.trade(session, maker, BOOKS, 1, 2 * PRICE)));

        assertThat(core.positionSize(2, BOOKS)).isEqualTo(150);
        assertThat(visits).isLessThan(5 * BOOKS);
    }

    @Test
    void ordersThatJustMissTheMarginDoNotWalkItsPositions() {
        int session = venue.open(2, 10 * BOOKS + 9);
        IntStream.rangeClosed(1, BOOKS).forEach(book -> venue.trade(session, maker, book, 1, PRICE));

        long visits =
                visitsIn(() -> IntStream.range(0, 500).forEach(each -> venue.order(session, 1, Side.Buy, 1, PRICE)));

        assertThat(venue.rejection()).isEqualTo(RejectReason.InsufficientMargin);
        assertThat(visits).isLessThan(5 * BOOKS);
    }

    @Test
    void norDoClosingOrdersOfAnAccountBelowItsMargin() {
        int session = venue.open(2, 10 * BOOKS + 1_000);
        IntStream.rangeClosed(1, BOOKS).forEach(book -> venue.trade(session, maker, book, book == 1 ? 100 : 1, PRICE));
        send.index(1, 85);

        long visits =
                visitsIn(() -> IntStream.range(0, 500).forEach(each -> venue.order(session, 1, Side.Sell, 1, 85)));

        assertThat(venue.rejection()).isEqualTo(RejectReason.InsufficientMargin);
        assertThat(visits).isLessThan(5 * BOOKS);
    }

    private void openIdlePositions() {
        for (int account = 2; account <= 200; account++) {
            int session = venue.open(account, 1_000_000_000);
            IntStream.rangeClosed(1, BOOKS).forEach(book -> venue.trade(session, maker, book, 1, PRICE));
        }
    }

    private long visitsIn(Runnable requests) {
        long before = core.visits();
        requests.run();
        return core.visits() - before;
    }
}
