package meridian.core;

import static meridian.core.fixture.Exchange.COINS;
import static meridian.core.fixture.Exchange.DOLLARS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import meridian.core.fixture.Cores;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Sender;
import meridian.core.trading.Liquidations;
import meridian.protocol.OutputHandler;
import meridian.protocol.sbe.ExtendedOrderEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TriggerKind;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The liquidation and the stop-losses of an account that has more orders than one record cancels. The reference model must agree on each record. */
@Tag("slow")
class ManyOrdersTest {
    private static final int BOOK = 1;
    private static final int OTHER_BOOK = 2;
    private static final int SPOT = 3;
    private static final int TRADER = 2;
    private static final int HEDGE = 3;
    private static final int MAKER = 4;
    private static final long PRICE = 10_000;
    private static final long SIZE = 1_000_000;
    private static final long INITIAL = PRICE * SIZE / 10;
    private static final long URGENT_PRICE = 9_200;

    private final Map<List<Object>, ByteBuffer> fromCore = new HashMap<>();
    private final Map<List<Object>, ByteBuffer> fromModel = new HashMap<>();
    private final Core core = new Core(collectInto(fromCore));
    private final meridian.reference.model.Exchange model =
            new meridian.reference.model.Exchange(collectInto(fromModel));
    private Core restored;
    private final Sender send = new Sender((sequence, time, kind, writer, payload, offset, length) -> {
        core.onRecord(sequence, time, kind, writer, payload, offset, length);
        model.onRecord(sequence, time, kind, writer, payload, offset, length);
        if (restored != null) {
            restored.onRecord(sequence, time, kind, writer, payload, offset, length);
        }
        assertThat(fromCore.equals(fromModel)).as("record %d", sequence).isTrue();
        fromCore.clear();
        fromModel.clear();
    });

    ManyOrdersTest() {
        send.genesis(Core.newestRules());
        send.listAsset(DOLLARS, 0);
        send.listAsset(COINS, 0);
        for (int book = BOOK; book <= SPOT; book++) {
            send.listing(book, book == SPOT ? InstrumentKind.Spot : InstrumentKind.Perpetual, COINS, PRICE)
                    .maxQuantity(10 * SIZE)
                    .tierQuantity(10 * SIZE)
                    .indexTimeoutMillis(Integer.MAX_VALUE);
            send.request(Sender.OPERATOR);
        }
        for (int account = TRADER; account <= MAKER; account++) {
            send.openAccount(account, 0, 1_000_000);
            send.openSession(account, SessionKind.Trader, account);
            send.deposit(account, DOLLARS, account == TRADER ? INITIAL : 100 * INITIAL);
            send.deposit(account, COINS, 100_000);
        }
        open(BOOK, Side.Buy, SIZE);
    }

    @Test
    void aRecordThatClosesCancelsNothingAndOneThatCannotCloseDoes() {
        pileUp(SPOT, Side.Sell, PRICE, 20_001);
        send.index(BOOK, URGENT_PRICE);

        liquidate(BOOK);
        expect(SIZE, 10_001);
        liquidate(BOOK, HEDGE);

        assertThat(core.belowMaintenance(TRADER)).isFalse();
        assertThat(core.account(TRADER).openOrders()).isEqualTo(10_001);
    }

    /** The hedge fills a lot of a resting bid before each record, so there is always something to close. */
    @Test
    void dustDoesNotKeepItsOrdersOpen() {
        send.deposit(TRADER, DOLLARS, INITIAL / 100);
        order(TRADER, OTHER_BOOK, Side.Buy, 9_800, 1_000);
        pileUp(SPOT, Side.Buy, PRICE / 100, 20_000);
        order(HEDGE, OTHER_BOOK, Side.Sell, 9_800, 1);
        send.index(BOOK, 8_900);
        liquidate(BOOK, HEDGE);

        for (int record = 2; record <= 8; record++) {
            order(HEDGE, OTHER_BOOK, Side.Sell, 9_800, 1);
            assertThat(core.account(TRADER).openOrders()).isEqualTo(20_001);
            liquidate(OTHER_BOOK, HEDGE);
        }

        expect(0, 10_001);
    }

    @Test
    void norCanItPutBackThoseThatAreCancelled() {
        pileUp(SPOT, Side.Sell, PRICE, 9_999);
        send.index(BOOK, URGENT_PRICE);

        pileUp(SPOT, Side.Sell, PRICE, 2);

        expect(SIZE, 10_000);
    }

    @Test
    void marginForOrdersIsNoReasonToClose() {
        send.deposit(TRADER, DOLLARS, 4 * INITIAL);
        open(OTHER_BOOK, Side.Buy, 1);
        pileUp(SPOT, Side.Sell, PRICE, 10_001);
        order(TRADER, OTHER_BOOK, Side.Buy, PRICE, 3 * SIZE);
        send.index(BOOK, 5_500);
        assertThat(2 * core.margin(TRADER).equity())
                .isLessThan(core.margin(TRADER).maintenance());

        liquidate(BOOK, HEDGE);

        expect(SIZE, 2);
    }

    @Test
    void itsOwnBidsDoNotShieldIt() {
        send.deposit(TRADER, DOLLARS, INITIAL / 50);
        pileUp(BOOK, Side.Buy, 9_150, 20_000);
        send.index(BOOK, 9_150);

        IntStream.range(0, 7).forEach(each -> liquidate(BOOK, HEDGE));

        assertThat(core.belowMaintenance(TRADER)).isFalse();
    }

    @Test
    void aReduceOnlyOrderCannotOutliveThePosition() {
        send.order(BOOK, Side.Sell, PRICE, SIZE).reduceOnly(Flag.Yes);
        send.request(TRADER);
        pileUp(SPOT, Side.Sell, PRICE, 10_000);
        send.index(BOOK, 8_900);

        liquidate(BOOK, HEDGE);

        expect(0, 10_000);
    }

    /** The fund is empty, so a true shortfall would come out of the hedge's profit. */
    @Test
    void nobodyPaysForMoneyThatIsOnlyHeld() {
        send.deposit(TRADER, DOLLARS, INITIAL);
        pileUp(SPOT, Side.Sell, PRICE + 1, 10_000);
        order(TRADER, SPOT, Side.Buy, PRICE, INITIAL / PRICE);
        order(MAKER, BOOK, Side.Buy, 8_499, SIZE);
        send.index(BOOK, 8_500);

        liquidate(BOOK, HEDGE);

        expect(0, 10_001);
        assertThat(core.margin(HEDGE).equity()).isEqualTo(100 * INITIAL + (PRICE - 8_500) * SIZE);
        liquidate(BOOK);
        liquidate(BOOK);
        assertThat(core.cover()).isZero();
    }

    /** Each has 1,000 orders to cancel, so one record has time for ten. */
    @Test
    void thoseWhomARollCallHasNoTimeForAreLeftToTheNext() throws IOException {
        int[] names = IntStream.range(10, 35).toArray();
        for (int name : names) {
            send.openAccount(name, 0, 1_000);
            send.openSession(name, SessionKind.Trader, name);
            send.deposit(name, DOLLARS, INITIAL / 100);
            send.deposit(name, COINS, 1_000);
            order(HEDGE, BOOK, Side.Sell, PRICE, SIZE / 100);
            order(name, BOOK, Side.Buy, PRICE, SIZE / 100);
            IntStream.range(0, 1_000).forEach(each -> order(name, SPOT, Side.Sell, PRICE + 1, 1));
        }
        send.index(BOOK, 9_100);
        assertThat(core.openOrders()).isEqualTo(25_000);

        send.callRoll();
        assertThat(core.openOrders()).isEqualTo(15_000);
        restored = Cores.copy(core);
        send.callRoll();
        send.liquidate(Liquidations.ROLL_CALL, 0, 0);

        assertThat(core.openOrders()).isZero();
        assertThat(IntStream.of(names)).noneMatch(core::belowMaintenance);
        assertThat(restored.chain()).isEqualTo(core.chain());
        core.verify();
    }

    @Test
    void theModelAgreesWhateverTheOrdersAndTheMove() {
        Random random = new Random(1);
        for (int episode = 0; episode < Integer.getInteger("episodes", 40); episode++) {
            new ManyOrdersTest().play(random);
        }
    }

    private void play(Random random) {
        send.fundInsurance(1 + random.nextInt(3) * INITIAL / 4);
        send.deposit(TRADER, DOLLARS, INITIAL);
        if (random.nextBoolean()) {
            open(OTHER_BOOK, random.nextBoolean() ? Side.Buy : Side.Sell, SIZE / 4);
        }
        for (int book = BOOK; book <= OTHER_BOOK; book++) {
            for (Side side : List.of(Side.Buy, Side.Sell)) {
                send.order(book, side, side == Side.Buy ? PRICE - 1 : PRICE + 1, 1 + random.nextLong(SIZE / 4))
                        .reduceOnly(random.nextInt(3) > 0 ? Flag.Yes : Flag.No);
                send.request(TRADER);
            }
        }
        long price = 7_700 + random.nextInt(1_300);
        pileUp(BOOK, Side.Buy, Math.max(8_000, price), random.nextBoolean() ? 0 : random.nextInt(2_500));
        pileUp(SPOT, Side.Sell, PRICE + 1, 9_990 + random.nextInt(20));
        order(TRADER, SPOT, Side.Buy, PRICE, 1 + random.nextInt(50_000));
        for (int move = 0; move < 6; move++, price -= random.nextInt(300)) {
            send.index(BOOK, price);
            order(MAKER, BOOK, Side.Buy, price + 50 - random.nextInt(200), 1 + random.nextLong(SIZE / 4));
            switch (random.nextInt(5)) {
                case 0 -> liquidate(BOOK);
                case 1 -> liquidate(OTHER_BOOK, HEDGE);
                case 2 -> liquidate(BOOK, Liquidations.LARGEST_HOLDERS);
                case 3 -> send.callRoll();
                default -> liquidate(BOOK, HEDGE);
            }
            order(MAKER, random.nextBoolean() ? SPOT : BOOK, Side.Sell, price, 1 + random.nextInt(1_000));
            core.verify();
        }
        assertThat(model.missingMoney()).isEmpty();
        Exchange.checkInvariants(core);
    }

    @Test
    void ordersBeyondTheFirstTenThousandDoNotBlockAStopLoss() throws IOException {
        stopLossBehind(Side.Sell);

        expect(SIZE, 11_002);
        restored = Cores.copy(core);
        send.tick();
        send.tick();

        expect(0, 0);
        assertThat(restored.chain()).isEqualTo(core.chain());
    }

    @Test
    void andNoneOnTheOtherSideMakesWay() {
        stopLossBehind(Side.Buy);

        expect(0, 21_000);
    }

    private void stopLossBehind(Side many) {
        send.deposit(TRADER, DOLLARS, INITIAL);
        pileUp(BOOK, many, many == Side.Buy ? 9_000 : 11_000, 21_000);
        order(TRADER, BOOK, Side.Sell, 11_000, SIZE);
        order(MAKER, BOOK, Side.Buy, 9_800, SIZE);
        stopLoss(Flag.Yes, 9_900, 9_800, SIZE);
        send.index(BOOK, 9_900);
    }

    @Test
    void anOfferBeyondThemGoesBeforeAStopLossAmongThem() {
        send.deposit(TRADER, DOLLARS, INITIAL);
        stopLoss(Flag.No, 9_950, 9_950, SIZE / 2);
        send.index(BOOK, 9_950);
        pileUp(BOOK, Side.Buy, 9_000, 10_000);
        order(TRADER, BOOK, Side.Sell, 11_000, 10);
        stopLoss(Flag.Yes, 9_900, 9_900, SIZE / 2);

        send.index(BOOK, 9_900);
        send.tick();

        assertThat(core.levels(BOOK, Side.Sell, 10))
                .containsExactly(Exchange.level(SIZE / 2, 9_900), Exchange.level(SIZE / 2, 9_950));
    }

    /** It is one to take profit, since a stop-loss is not refused but goes to the band's edge. */
    @Test
    void aStopOutsideTheBandClearsNoneOfThem() {
        pileUp(BOOK, Side.Sell, 11_000, 10_001);
        stop(TriggerKind.TakeProfit, Flag.Yes, 10_010, 1, SIZE);
        expect(SIZE, 10_002);

        send.index(BOOK, 10_010);

        expect(SIZE, 10_001);
    }

    private void stopLoss(Flag reduceOnly, long trigger, long price, long quantity) {
        stop(TriggerKind.Stop, reduceOnly, trigger, price, quantity);
    }

    private void stop(TriggerKind kind, Flag reduceOnly, long trigger, long price, long quantity) {
        new ExtendedOrderEncoder()
                .wrapAndApplyHeader(
                        send.order(BOOK, Side.Sell, price, quantity)
                                .reduceOnly(reduceOnly)
                                .buffer(),
                        0,
                        new MessageHeaderEncoder())
                .triggerKind(kind)
                .triggerPrice(trigger);
        send.request(TRADER);
    }

    private void liquidate(int book, int... counterparties) {
        send.liquidate(TRADER, book, core.account(TRADER).liquidationCount(), counterparties);
    }

    private void expect(long size, int orders) {
        assertThat(core.positionSize(TRADER, BOOK)).isEqualTo(size);
        assertThat(core.account(TRADER).openOrders()).isEqualTo(orders);
        Exchange.checkInvariants(core);
    }

    private void open(int book, Side side, long quantity) {
        order(HEDGE, book, side == Side.Buy ? Side.Sell : Side.Buy, PRICE, quantity);
        order(TRADER, book, side, PRICE, quantity);
    }

    private void pileUp(int book, Side side, long price, int orders) {
        IntStream.range(0, orders).forEach(each -> order(TRADER, book, side, price, 1));
    }

    private void order(int session, int book, Side side, long price, long quantity) {
        send.order(book, side, price, quantity);
        send.request(session);
    }

    private static OutputHandler collectInto(Map<List<Object>, ByteBuffer> outputs) {
        return (channel, key, number, message, offset, length) -> {
            byte[] bytes = new byte[length];
            message.getBytes(offset, bytes);
            outputs.put(List.of(channel, key, number), ByteBuffer.wrap(bytes));
        };
    }
}
