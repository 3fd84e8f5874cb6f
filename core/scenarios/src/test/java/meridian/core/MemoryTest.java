package meridian.core;

import static meridian.core.fixture.Crowd.PRICE;
import static meridian.core.fixture.Exchange.DOLLARS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import meridian.core.fixture.Cores;
import meridian.core.fixture.Crowd;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Sender;
import meridian.core.fixture.Trader;
import meridian.protocol.sbe.ClearingLogonEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.FundInsuranceEncoder;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.NodeAliveEncoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.SetVersionEncoder;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import meridian.protocol.sbe.TimelineCause;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The venue takes on nothing that its replicas' heaps could not hold (M4, K21), and forgets no transfer (K8). */
@Tag("slow")
class MemoryTest {
    private static final int BOOKS = 100;
    private static final int HEAP_MEGABYTES = 100;

    private final Crowd venue = new Crowd(BOOKS);
    private final Sender send = venue.send;

    @Test
    void scatteredAccountsCostLittleMoreThanNeighbours() throws IOException {
        for (int account = 1; account < 1_000_000; account += 33_000) {
            int session = venue.open(account, 1_000_000);
            IntStream.rangeClosed(1, BOOKS).forEach(book -> venue.order(session, book, Side.Buy, 1, PRICE));
        }

        assertThat(venue.core.openOrders()).isEqualTo(31 * BOOKS);
        assertThat(venue.core.stateBytes()).isLessThan(40 << 20);
        assertThat(Cores.copy(venue.core).stateBytes()).isLessThan(40 << 20);
    }

    /** Fewer and fewer accounts hold more and more orders each, so no index fits the room that an earlier one has left. */
    @Test
    void indexesOfEverySizeInTurnLeaveNothingBehind() {
        int[] sessions = IntStream.rangeClosed(1, 512)
                .map(account -> venue.open(account, 1_000_000_000))
                .toArray();
        long afterFirst = 0;
        for (int accounts = sessions.length; accounts >= 1; accounts /= 2) {
            for (int each = 0; each < 100_000; each++) {
                venue.order(sessions[each % accounts], 1, Side.Buy, 1, PRICE);
            }
            afterFirst = afterFirst == 0 ? venue.core.stateBytes() : afterFirst;
            Arrays.stream(sessions, 0, accounts).forEach(session -> send.massCancel(session, 0));
            IntStream.range(0, 10).forEach(tick -> send.tick());
            assertThat(venue.core.openOrders()).isZero();
        }

        assertThat(venue.core.stateBytes() - afterFirst).isLessThan(4 << 20);
    }

    @Test
    void aCapacityIsRefusedUntilEveryReplicaCouldHoldIt() {
        send.alive(Sender.NODE, 2, 16_384);
        send.alive(Sender.NODE + 1, 2, 4_096);
        send.setCapacity(8_000_000);
        assertThat(venue.rejection()).isEqualTo(RejectReason.VenueFull);

        send.alive(Sender.NODE + 1, 2, 16_384);
        send.setCapacity(8_000_000);

        assertThat(venue.core.capacity()).isEqualTo(8_000_000);
    }

    @Test
    void aWitnessCountsHoweverLongItHasBeenSilent() {
        send.alive(Sender.NODE, 2, 4_096);
        send.advance(60_000_000_000L);
        send.alive(Sender.NODE + 1, 2, 16_384);

        send.setCapacity(8_000_000);

        assertThat(venue.rejection()).isEqualTo(RejectReason.VenueFull);
    }

    @Test
    void positionsStopBeforeTheHeapIsFullAndCanStillBeClosedAndPaidOut() {
        send.alive(Sender.NODE, 2, HEAP_MEGABYTES);
        int maker = venue.open(1, 1_000_000_000_000L);
        int[] sessions = IntStream.rangeClosed(2, 10_000)
                .map(account -> venue.open(account, 10_000))
                .toArray();

        fill(sessions.length * BOOKS, each -> venue.trade(sessions[each / BOOKS], maker, 1 + each % BOOKS, 1, PRICE));

        send.order(2, Side.Sell, PRICE, 1).timeInForce(TimeInForce.ImmediateOrCancel);
        send.request(sessions[0]);
        assertThat(venue.rejection()).isNull();
        send.withdraw(2, DOLLARS, 1);
        assertThat(venue.rejection()).isNull();
    }

    @Test
    void soDoOrdersThatAreWithinTheCapacity() {
        send.alive(Sender.NODE, 2, HEAP_MEGABYTES);
        int session = venue.open(1, 1_000_000_000_000L);

        fill(700_000, each -> venue.order(session, 1 + each % BOOKS, Side.Sell, 1, PRICE + each / BOOKS * 128));
    }

    /** The footprint never falls, so the others would be refused for good, on an empty venue. */
    @Test
    void aLargeAccountCannotUseUpTheRoomForOthers() {
        send.alive(Sender.NODE, 2, HEAP_MEGABYTES);
        int large = venue.open(1, 1_000_000_000_000L);
        int[] small = IntStream.rangeClosed(2, 20)
                .map(account -> venue.open(account, 1_000_000))
                .toArray();
        fill(700_000, each -> venue.order(large, 1, Side.Sell, 1, PRICE));
        int filled = venue.core.openOrders();

        for (int session : small) {
            IntStream.rangeClosed(1, BOOKS).forEach(book -> venue.order(session, book, Side.Buy, 1, PRICE - 1));
        }

        assertThat(venue.core.openOrders()).isEqualTo(filled + small.length * BOOKS);
    }

    /** 60,000 accounts with two sessions each, 200 perpetuals, a coin for each of 200 spot books, and a million orders. */
    @Test
    void theStatedSizeFitsTheDefaultHeap() {
        Crowd stated = new Crowd(200);
        stated.send.alive(Sender.NODE, 2, 4_090);
        IntStream.rangeClosed(2, 201).forEach(asset -> stated.send.listAsset(asset, 0));
        int[] sessions = IntStream.rangeClosed(1, 60_000)
                .map(account -> stated.open(account, 1_000_000))
                .toArray();
        stated.send.openSession(120_000, SessionKind.Trader, 1);

        for (int each = 0; each < 1_000_000; each++) {
            stated.order(sessions[each / 200], 1 + each % 200, Side.Buy, 1, PRICE);
        }

        assertThat(stated.core.openOrders()).isEqualTo(1_000_000);
    }

    /** With 700 perpetuals, 300 spot books that each have a coin, 120,000 sessions, 500,000 positions and two million orders. */
    @Test
    void aMillionAccountsAndAThousandBooksFitAHeapOfEightGigabytes() {
        Crowd target = new Crowd(0);
        target.send.alive(Sender.NODE, 2, 7_600);
        for (int book = 1; book <= 700; book++) {
            target.send.listing(book, InstrumentKind.Perpetual, 0, PRICE).maxOpenInterest(100_000_000);
            target.send.request(Sender.OPERATOR);
        }
        for (int coin = 2; coin <= 301; coin++) {
            target.send.listAsset(coin, 0);
            target.send.listing(699 + coin, InstrumentKind.Spot, coin, PRICE);
            target.send.request(Sender.OPERATOR);
        }
        int[] sessions = IntStream.rangeClosed(1, 120_000)
                .map(account -> target.open(account, 1_000_000))
                .toArray();
        for (int account = sessions.length + 1; account <= 999_999; account++) {
            target.send.openAccount(account, 0, 100);
            target.send.deposit(account, DOLLARS, 1_000);
            target.send.deposit(account, 2 + account % 300, 1_000);
        }
        for (int each = 0; each < 500_000; each += 2) {
            int buyer = each % sessions.length;
            target.trade(sessions[buyer], sessions[buyer + 1], 1 + each % 699, 1, PRICE);
        }
        for (int each = 0; each < 2_000_000; each++) {
            target.order(sessions[each % sessions.length], 1 + each % 500_000 % 699, Side.Buy, 1, PRICE - each % 5);
        }

        assertThat(target.core.instrument(1_000)).isNotNull();
        assertThat(target.core.account(999_999).balances()).hasSize(2);
        assertThat(target.core.openOrders()).isEqualTo(2_000_000);
        assertThat(target.core.stateBytes()).isLessThan(target.core.footprintBytes());
        assertThat(target.core.stateBytes()).isLessThan(1_500L << 20);
    }

    @Test
    void andTransfers() {
        send.alive(Sender.NODE, 2, HEAP_MEGABYTES);

        fill(1_000_000, each -> send.fundInsurance(1));
    }

    @Test
    void andAccounts() {
        send.alive(Sender.NODE, 2, HEAP_MEGABYTES);

        fill(999_999, each -> send.openAccount(1 + each, 0, 1));
    }

    @Test
    void theHighestSessionIdThatIsAcceptedLeavesRoomToTrade() {
        openTheHighestAndTrade(id -> send.openSession(id, SessionKind.Trader, 1));
    }

    @Test
    void soDoesTheHighestAccountId() {
        openTheHighestAndTrade(id -> send.openAccount(id, 0, 1));
    }

    private void openTheHighestAndTrade(IntConsumer open) {
        send.alive(Sender.NODE, 2, HEAP_MEGABYTES);
        int session = venue.open(1, 1_000_000);
        int id = 1_000_000;
        do {
            id -= 100;
            open.accept(id);
        } while (venue.rejection() == RejectReason.VenueFull);
        assertThat(venue.rejection()).isNull();
        assertThat(id).isGreaterThan(5_000);

        send.withdraw(1, DOLLARS, 1);
        assertThat(venue.rejection()).isNull();
        IntStream.range(0, 1_000).forEach(each -> venue.order(session, 1, Side.Buy, 1, PRICE));
        assertThat(venue.core.openOrders()).isEqualTo(1_000);
    }

    @Test
    void aReferenceMovesMoneyOnceHoweverManyCameBetween() {
        IntStream.rangeClosed(0, 10_000_000).forEach(each -> send.fundInsurance(1));

        send.write(new FundInsuranceEncoder()::wrapAndApplyHeader).amount(1).reference(1);
        send.request(Sender.OPERATOR);

        assertThat(venue.rejection()).isEqualTo(RejectReason.DuplicateReference);
    }

    @Test
    void theFootprintCoversSessionsThatSpeakFix() {
        for (int account = 1; account <= 200_000; account++) {
            send.openAccount(account, 0, 1);
            for (int session = 4 * account; session < 4 * account + 4; session++) {
                send.openSession(session, SessionKind.Trader, account);
                send.login(session);
                send.write(new ClearingLogonEncoder()::wrapAndApplyHeader)
                        .sessionId(session)
                        .msgSeqNum(1)
                        .resets(Flag.Yes);
                send.service(Sender.NODE);
            }
        }
        send.startTimeline(7, TimelineCause.ColdStart);

        assertThat(venue.core.stateBytes()).isLessThan(venue.core.footprintBytes());
    }

    @Test
    void versionFiveWaitsForAHeapInWhichTradersCouldGoOn() {
        Exchange older = Exchange.foundedOn(4);
        Trader bidder = older.trader(Exchange.SPOT, 1_000_000);
        IntStream.range(0, 2_000).forEach(each -> bidder.buys(1).at(99));
        long neededBytes = older.core.footprintBytes() * 16 / 14 * 5 / 2;
        int justEnoughMegabytes = (int) (neededBytes >> 20) + 1;

        older.send.alive(Sender.NODE, 2, justEnoughMegabytes);
        assertThat(older.core.control().isTooFullForVersionFive()).isTrue();
        older.send.alive(Sender.NODE, 2, justEnoughMegabytes + 1);
        assertThat(older.core.control().isTooFullForVersionFive()).isFalse();

        activateVersionFive(older.send, justEnoughMegabytes + 1);
        older.expectOperator("done");
        bidder.buys(1).at(99);
        bidder.hears("accepted #2001: Buy 1 at 99");
    }

    /** It is a record of version 4, which release 0.4.0 accepts. */
    @Test
    void butTheCoreItselfRefusesNoActivationForMemory() {
        Exchange older = Exchange.foundedOn(4);

        activateVersionFive(older.send, 1);

        older.expectOperator("done");
    }

    private static void activateVersionFive(Sender send, int heapMegabytes) {
        send.write(new NodeAliveEncoder()::wrapAndApplyHeader)
                .heapMegabytes(heapMegabytes)
                .newestVersion(5);
        send.service(Sender.NODE);
        send.write(new SetVersionEncoder()::wrapAndApplyHeader).clusterVersion(5);
        send.request(Sender.OPERATOR);
    }

    private void fill(int most, IntConsumer grow) {
        for (int each = 0; each < most && venue.rejection() == null; each++) {
            grow.accept(each);
        }
        assertThat(venue.rejection()).isEqualTo(RejectReason.VenueFull);
        assertThat(2 * venue.core.stateBytes()).isLessThan(HEAP_MEGABYTES << 20);
    }
}
