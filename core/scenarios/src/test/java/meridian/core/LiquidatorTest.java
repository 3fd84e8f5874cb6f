package meridian.core;

import static meridian.core.fixture.Exchange.COIN;
import static meridian.core.fixture.Exchange.COINS;
import static meridian.core.fixture.Exchange.DOLLARS;
import static meridian.core.fixture.Exchange.MARK;
import static meridian.core.fixture.Exchange.USD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Sender;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.Side;
import meridian.risk.liquidation.Liquidator;
import meridian.risk.liquidation.Proposer;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * Ways to hold up the risk replica's liquidator, played against the core on a simulated clock. Each gives it the time in
 * which a fast market would use up the rest of the margin, or less. Journal 127 has what they cost the fund.
 */
class LiquidatorTest implements Proposer {
    private static final int BOOK = 1;
    private static final int DECOY = 2;
    private static final int BOOKS = 300;
    private static final long WHALE = 80 * COIN;
    private static final long WHALE_MARGIN = 480_000;
    // For a long at full leverage: below its maintenance margin, and below half of that.
    private static final long UNHEALTHY = MARK * 94 / 100;
    private static final long URGENT = MARK * 91 / 100;

    private final Core core = new Core((channel, key, number, message, offset, length) -> {});
    private final Sender send = new Sender(core::onRecord);
    private final Liquidator liquidator = new Liquidator(this, send.nowNanos());
    private final TreeMap<Long, List<Runnable>> tasks = new TreeMap<>();
    private final int hedge;
    private int accounts;
    private Runnable beforeProposal = () -> {};

    LiquidatorTest() {
        send.genesis(1);
        send.listAsset(DOLLARS, 6);
        for (int book = 1; book <= BOOKS; book++) {
            send.listing(book, InstrumentKind.Perpetual, 0, MARK)
                    .priceDecimals((short) 2)
                    .quantityDecimals((short) 4)
                    .maxPrice(2 * MARK)
                    .maxQuantity(500 * COIN)
                    .maxOpenInterest(500 * COIN)
                    .indexTimeoutMillis(60_000)
                    .impactNotional(100_000_000 * USD);
            send.request(Sender.OPERATOR);
        }
        hedge = account(100_000_000);
    }

    @AfterEach
    void moneyIsConserved() {
        Exchange.checkInvariants(core);
    }

    @Test
    void aLargerPositionThatShrinksByDustDoesNotShieldAnother() {
        int thief = account(2 * WHALE_MARGIN + 6_000);
        trade(thief, hedge, BOOK, WHALE, MARK);
        trade(thief, hedge, DECOY, WHALE + COIN, MARK);
        send.index(BOOK, MARK * 88 / 100);
        order(hedge, BOOK, Side.Buy, WHALE, MARK * 88 / 100);

        run(1_000, () -> {
            if (core.levels(DECOY, Side.Buy, 1).isEmpty()) {
                order(hedge, DECOY, Side.Buy, 1, MARK);
            }
        });

        assertThat(core.belowMaintenance(thief)).isFalse();
    }

    @Test
    void dustAtTheHeadOfTheQueueDoesNotHoldUpDeleveraging() {
        int thief = whale();
        send.index(BOOK, URGENT);
        int[] dust = IntStream.range(0, 40).map(each -> account(2)).toArray();

        run(1_000, () -> {
            for (int holder : dust) {
                if (core.positionSize(holder, BOOK) == 0) {
                    trade(hedge, holder, BOOK, 1, MARK);
                }
            }
        });

        assertThat(core.belowMaintenance(thief)).isFalse();
    }

    @Test
    void aHolderThatMovesItsPositionIsFoundAgain() {
        int thief = whale();
        int heir = account(100_000_000);
        send.index(BOOK, URGENT);

        // The first proposal names the hedge, which gets out of its way.
        beforeProposal = () -> {
            if (core.account(thief).liquidationCount() == 0) {
                trade(hedge, heir, BOOK, WHALE, URGENT);
            }
        };
        run(700, () -> {});

        assertThat(core.positionSize(hedge, BOOK)).isZero();
        assertThat(core.belowMaintenance(thief)).isFalse();
    }

    @Test
    void manySmallHoldersAreNotRankedAgainForEachProposal() {
        int whale = account(WHALE_MARGIN);
        for (int holder = 0; holder < 4_000; holder++) {
            trade(whale, account(200), BOOK, WHALE / 4_000, MARK);
        }
        send.index(BOOK, URGENT);
        assertThat(2 * core.margin(whale).equity())
                .isLessThan(core.margin(whale).maintenance());

        run(4_000, () -> {});

        // Deleveraging goes no further than this, and there are no bids.
        assertThat(2 * core.margin(whale).equity())
                .isGreaterThanOrEqualTo(core.margin(whale).maintenance());
    }

    @Test
    void dustOnManyBooksDoesNotKeepTheLargestPositionWaiting() {
        int thief = whale();
        send.deposit(thief, DOLLARS, 1_000 * USD);
        for (int book = DECOY; book <= BOOKS; book++) {
            trade(thief, hedge, book, 1, MARK);
        }
        send.index(BOOK, UNHEALTHY);
        run(500, () -> {});

        send.index(BOOK, URGENT);
        run(1_000, () -> {});

        assertThat(core.belowMaintenance(thief)).isFalse();
    }

    @Test
    void smallPositionsAreClosedWhileTheLargestCannotBe() {
        int trader = whale();
        send.deposit(trader, DOLLARS, 20_000 * USD);
        IntStream.range(DECOY, DECOY + 3).forEach(book -> trade(trader, hedge, book, COIN, MARK));
        order(hedge, DECOY + 2, Side.Buy, COIN, MARK);
        send.index(BOOK, UNHEALTHY);

        run(1_000, () -> {});

        assertThat(core.positionSize(trader, DECOY + 2)).isZero();
    }

    @Test
    void anOrderThatIsPutBackAfterEachCancelDoesNotShieldAPosition() {
        int spot = BOOKS + 1;
        send.listAsset(COINS, 0);
        send.listing(spot, InstrumentKind.Spot, COINS, MARK).maxPrice(MARK).maxQuantity(1);
        send.request(Sender.OPERATOR);
        int thief = whale();
        send.deposit(thief, COINS, 1);
        Runnable keepAnOrderOpen = () -> {
            if (core.account(thief).openOrders() == 0) {
                order(thief, spot, Side.Sell, 1, MARK);
                assertThat(core.account(thief).openOrders()).isOne();
            }
        };
        send.index(BOOK, UNHEALTHY);
        run(500, keepAnOrderOpen);
        assertThat(core.belowMaintenance(thief)).isTrue();

        order(hedge, BOOK, Side.Buy, WHALE, UNHEALTHY);
        run(1_000, keepAnOrderOpen);

        assertThat(core.positionSize(thief, BOOK)).isLessThan(WHALE);
        assertThat(core.belowMaintenance(thief)).isFalse();
    }

    @Test
    void aLargeAccountDoesNotWaitBehindThousandsOfSmallOnes() {
        swarm();
        int whale = whale();
        send.index(BOOK, UNHEALTHY);
        order(hedge, BOOK, Side.Buy, 2 * WHALE, UNHEALTHY);

        run(1_000, () -> {});

        assertThat(core.belowMaintenance(whale)).isFalse();
    }

    @Test
    void norDoesOneThatHasGrownSinceItWasFound() {
        int thief = swarm();
        send.index(BOOK, UNHEALTHY);
        run(500, () -> {});
        send.deposit(thief, DOLLARS, WHALE_MARGIN * USD);
        trade(thief, hedge, BOOK, WHALE, UNHEALTHY);
        send.index(BOOK, UNHEALTHY * 93 / 100);
        order(hedge, BOOK, Side.Buy, 2 * WHALE, UNHEALTHY * 93 / 100);

        run(1_000, () -> {});

        assertThat(core.positionSize(thief, BOOK)).isPositive().isLessThan(WHALE);
    }

    @Override
    public boolean current() {
        return true;
    }

    /** The look is taken a millisecond later, and certified two after that. */
    @Override
    public <T> void ask(Function<Core, T> look, Consumer<T> answer) {
        inMillis(1, () -> {
            T seen = look.apply(core);
            inMillis(2, () -> answer.accept(seen));
        });
    }

    private void inMillis(int millis, Runnable task) {
        tasks.computeIfAbsent(send.nowNanos() + TimeUnit.MILLISECONDS.toNanos(millis), due -> new ArrayList<>())
                .add(task);
    }

    @Override
    public boolean hasRoom() {
        return true;
    }

    @Override
    public void propose(DirectBuffer message) {
        beforeProposal.run();
        send.message().putBytes(0, message, 0, message.capacity());
        send.service(Sender.NODE);
    }

    private void run(int millis, Runnable everyMillisecond) {
        for (int past = 0; past < millis; past++) {
            send.advance(TimeUnit.MILLISECONDS.toNanos(1));
            everyMillisecond.run();
            while (!tasks.isEmpty() && tasks.firstKey() <= send.nowNanos()) {
                tasks.pollFirstEntry().getValue().forEach(Runnable::run);
            }
            liquidator.poll(send.nowNanos());
        }
    }

    private int whale() {
        int whale = account(WHALE_MARGIN);
        trade(whale, hedge, BOOK, WHALE, MARK);
        return whale;
    }

    /** Three seconds' worth of proposals. Returns the last account. */
    private int swarm() {
        for (int small = 0; small < 6_000; small++) {
            trade(account(3), hedge, BOOK, 5, MARK);
        }
        return accounts;
    }

    /** Its session has the next ID after its own. */
    private int account(long dollars) {
        send.openAccount(++accounts, 0, 10);
        send.openSession(accounts + 1, SessionKind.Trader, accounts);
        send.deposit(accounts, DOLLARS, dollars * USD);
        return accounts;
    }

    private void trade(int buyer, int seller, int book, long quantity, long price) {
        long before = core.positionSize(buyer, book);
        order(seller, book, Side.Sell, quantity, price);
        order(buyer, book, Side.Buy, quantity, price);
        assertThat(core.positionSize(buyer, book)).isEqualTo(before + quantity);
    }

    private void order(int account, int book, Side side, long quantity, long price) {
        send.order(book, side, price, quantity);
        send.request(account + 1);
    }
}
