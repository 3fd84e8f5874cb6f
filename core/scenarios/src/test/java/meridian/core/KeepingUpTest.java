package meridian.core;

import static meridian.core.fixture.Exchange.COINS;
import static meridian.core.fixture.Exchange.DOLLARS;
import static meridian.core.fixture.Exchange.MARK;
import static meridian.core.fixture.Exchange.USD;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import meridian.core.fixture.Crowd;
import meridian.core.fixture.RiskReplicas;
import meridian.core.fixture.Sender;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.Side;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The real liquidators keep up at the venue's stated size, so that moves which docs/solvency.md calls harmless cost the fund nothing. Books
 * have the command line's margins, with quantities of $0.06.
 */
@Tag("slow")
class KeepingUpTest {
    private static final int BOOK = 1;
    private static final long WHALE_DOLLARS = 4_800_000;
    private static final long FUND = 50_000_000 * USD;
    private static final long SLOW_LOOK_NANOS = 400_000;

    private final Crowd venue = new Crowd(6, 0);
    private final Sender send = venue.send;
    private final Core core = venue.core;
    private int accounts;
    private final int hedge = open(1_000_000_000);
    private final int maker = open(1_000_000_000);
    private RiskReplicas risk = new RiskReplicas(core, send, 2);

    KeepingUpTest() {
        send.fundInsurance(FUND);
    }

    @Test
    void slightlyLargerDecoysDoNotUseUpTheProposals() {
        int quiet = 2;
        int spot = 3;
        list(2);
        send.listAsset(COINS, 0);
        send.listing(spot, InstrumentKind.Spot, COINS, 1).maxPrice(1).maxQuantity(1);
        send.request(Sender.OPERATOR);
        IntStream.range(0, 30).forEach(each -> leveragedLong(BOOK, 170_000, hedge));
        int[] decoys = IntStream.range(0, 1_000)
                .map(each -> leveragedLong(quiet, 190_000, hedge))
                .toArray();
        IntStream.of(decoys).forEach(session -> send.deposit(session - 1, COINS, 1));
        send.index(quiet, MARK * 94 / 100);

        fall(
                1,
                12,
                0,
                millis -> IntStream.of(decoys)
                        .filter(session -> (session + millis) % 4 == 0)
                        .forEach(session -> venue.order(session, spot, Side.Sell, 1, 1)));

        expectNoLoss();
    }

    @Test
    void aFallOnManyBooksDoesNotWaitForTheirRankings() {
        list(400);
        IntStream.rangeClosed(1, 400).forEach(book -> leveragedLong(book, 240_000, hedge));
        IntStream.range(accounts, 60_000).forEach(idle -> open(1));

        fall(400, 20, Integer.MAX_VALUE, millis -> {});

        expectNoLoss();
    }

    /** With 1.2 million other positions on the venue, a ranking takes a second. */
    @Test
    void norDoesOneAccountWithAPositionOnEach() {
        list(400);
        int dealer = open(WHALE_DOLLARS / 10 + 10);
        IntStream.rangeClosed(1, 400)
                .forEach(book -> venue.trade(dealer, hedge, book, quantity(WHALE_DOLLARS / 400), MARK));
        for (int pair = 0; pair < 30_000; pair++) {
            int buyer = open(1_000);
            int seller = open(1_000);
            for (int each = 0; each < 20; each++) {
                venue.trade(buyer, seller, 1 + (20 * pair + each) % 400, 1, MARK);
            }
        }

        fall(400, 14, Integer.MAX_VALUE, millis -> {});

        expectNoLoss();
    }

    /** A replica that is behind ranks at a quarter of its pace, so to it these are as nine million positions. */
    @Test
    void norDoesDustThatMakesARankingOutlastTheMargin() {
        list(400);
        for (int pair = 0; pair < 2_800; pair++) {
            int buyer = open(1_000);
            int seller = open(1_000);
            IntStream.rangeClosed(1, 400).forEach(book -> venue.trade(buyer, seller, book, 1, MARK));
        }
        int dealer = open(WHALE_DOLLARS / 10 + 10);
        int last = open(WHALE_DOLLARS);
        IntStream.rangeClosed(1, 400)
                .forEach(book -> venue.trade(dealer, last, book, quantity(WHALE_DOLLARS / 400), MARK));
        risk.fallBehind();

        fall(400, 14, Integer.MAX_VALUE, millis -> {});

        expectNoLoss();
    }

    @Test
    void evenIfItsAccountsAreRicherThanTheRealHolders() {
        fallBehindDust(20_000);
    }

    @Test
    void orRicherForEachOfTheirPositions() {
        fallBehindDust(400 * 20_000);
    }

    /** The replica is current here, so it calls no roll. Its ranking takes over two seconds. */
    @Test
    void anUrgentAccountWaitsOnlyASecondForARanking() {
        int dealer = dealBehindDust(20_000) - 1;
        IntStream.rangeClosed(1, 400).forEach(book -> send.index(book, MARK * 92 / 100));

        risk.run(1_500);

        assertThat(core.account(dealer).liquidationCount()).isPositive();
        assertThat(2 * core.margin(dealer).equity())
                .isGreaterThan(core.margin(dealer).maintenance());
    }

    @Test
    @ExpectedToFail(
            value = "X36: without a backstop, only below half of its margin is an account closed without bids",
            withExceptions = AssertionError.class)
    void evenAnAccountThatIsNotUrgentWaitsOnlyASecondForBids() {
        list(1);
        expectNoLongWaitForBids();
    }

    @Test
    void withABackstopItDoes() {
        list(1);
        send.setFundCap(venue.open(++accounts, 0) - 1, FUND / 10);
        expectNoLongWaitForBids();
    }

    private void expectNoLongWaitForBids() {
        int account = leveragedLong(BOOK, 170_000, hedge) - 1;
        send.index(BOOK, MARK * 94 / 100);

        risk.run(1_000);

        assertThat(core.margin(account).equity())
                .isGreaterThanOrEqualTo(core.margin(account).maintenance());
    }

    @Test
    void butMakersHaveAMomentToBidBeforeTheBackstopTakesOver() {
        list(1);
        send.enrol(maker - 1, FUND);
        int account = leveragedLong(BOOK, 170_000, hedge) - 1;
        send.index(BOOK, MARK * 94 / 100);

        risk.run(200);

        assertThat(core.account(account).liquidationCount()).isZero();
    }

    @Test
    void aBackstopThatIsFullCostsNoProposals() {
        list(1);
        send.enrol(maker - 1, 1);
        int account = leveragedLong(BOOK, 170_000, hedge) - 1;
        send.index(BOOK, MARK * 94 / 100);

        risk.run(3_000);

        assertThat(core.account(account).liquidationCount()).isZero();
    }

    private void fallBehindDust(long dollarsEach) {
        dealBehindDust(dollarsEach);
        risk.fallBehind();

        fall(400, 14, Integer.MAX_VALUE, millis -> {});

        expectNoLoss();
    }

    /** Each real holder has one position, and $12,000. Returns the dealer's session. */
    private int dealBehindDust(long dollarsEach) {
        risk = new RiskReplicas(core, send, 1);
        list(400);
        for (int pair = 0; pair < 2_800; pair++) {
            int buyer = open(dollarsEach);
            int seller = open(dollarsEach);
            IntStream.rangeClosed(1, 400).forEach(book -> venue.trade(buyer, seller, book, 1, MARK));
        }
        int dealer = open(WHALE_DOLLARS / 10 + 10);
        long share = WHALE_DOLLARS / 400;
        IntStream.rangeClosed(1, 400).forEach(book -> venue.trade(dealer, open(share), book, quantity(share), MARK));
        return dealer;
    }

    @Test
    void norOneThatFacesEverybodyOnSeveralBooks() {
        int books = 8;
        list(books);
        int dealer = open(WHALE_DOLLARS / 10 + 10);
        for (int holder = 0; holder < 60_000; holder++) {
            int seller = open(100);
            IntStream.rangeClosed(1, books)
                    .forEach(book -> venue.trade(dealer, seller, book, quantity(WHALE_DOLLARS / 60_000 / books), MARK));
        }
        assertThat(venue.rejection()).isNull();

        fall(books, 14, Integer.MAX_VALUE, millis -> {});

        expectNoLoss();
    }

    /** These hold only coins. Cancelling a million takes seconds, however soon it is proposed. */
    @Test
    void anAccountsOwnOrdersDoNotPutOffItsLiquidation() {
        int spot = 2;
        list(1);
        send.listAsset(COINS, 0);
        send.listing(spot, InstrumentKind.Spot, COINS, 1).maxPrice(1).maxQuantity(1);
        send.request(Sender.OPERATOR);
        int trader = leveragedLong(BOOK, WHALE_DOLLARS, hedge) - 1;
        send.deposit(trader, COINS, 30_000);
        IntStream.range(0, 30_000).forEach(each -> venue.order(trader + 1, spot, Side.Sell, 1, 1));
        send.index(BOOK, MARK * 92 / 100);

        send.liquidate(trader, BOOK, 0, hedge - 1);

        assertThat(core.belowMaintenance(trader)).isFalse();
    }

    @Test
    void anAccountWithAHighIdDoesNotSlowTheSearch() {
        list(1);
        int trader = leveragedLong(BOOK, WHALE_DOLLARS, hedge) - 1;
        send.openAccount(999_999, 0, 1);
        risk.run(100);

        send.index(BOOK, MARK * 91 / 100);
        risk.run(400);

        assertThat(core.belowMaintenance(trader)).isFalse();
    }

    @ParameterizedTest(name = "after {0} ms")
    @ValueSource(ints = {10_000, 10_500, 11_000, 11_500})
    void anAccountThatHasLongBeenInDistressIsNotLeftToRest(int waitMillis) {
        list(1);
        leveragedLong(BOOK, WHALE_DOLLARS, hedge);
        long price = MARK * 926 / 1_000;
        send.index(BOOK, price);
        risk.run(waitMillis);

        for (int move = 0; move < 3; move++) {
            send.index(BOOK, price = price * 981 / 1_000);
            risk.run(1_000);
        }

        expectNoLoss();
    }

    @ParameterizedTest(name = "{0} longs, {1} shorts, bids from second {2}, {3} replicas")
    @CsvSource({"60000, 1, 0, 2", "1, 60000, 99, 2", "30000, 30000, 99, 2", "60000, 1, 99, 1"})
    void sixtyThousandAccountsDoNotOutrunIt(int longs, int shorts, int bidsFromSecond, int replicas) {
        risk = new RiskReplicas(core, send, replicas);
        list(1);
        trade(longs, shorts);

        fall(1, 18, bidsFromSecond, millis -> {});

        expectNoLoss();
    }

    @Test
    void nothingIsProposedThatCouldCloseNothing() {
        list(1);
        IntStream.range(0, 100).forEach(each -> leveragedLong(BOOK, 1_000, hedge));
        send.index(BOOK, MARK * 94 / 100);

        risk.run(3_000);

        assertThat(risk.proposals()).isZero();
    }

    @Test
    void norMuchMoreThanTheBidsCouldTake() {
        list(1);
        int[] sessions = IntStream.range(0, 5_000)
                .map(each -> leveragedLong(BOOK, 100, hedge))
                .toArray();
        send.index(BOOK, MARK * 94 / 100);
        risk.run(1_000);

        risk.run(2_000, millis -> {
            if (millis % 20 == 0) {
                venue.order(maker, BOOK, Side.Buy, quantity(200), core.markPrice(BOOK));
            }
        });

        long restored = IntStream.of(sessions)
                .filter(session -> !core.belowMaintenance(session - 1))
                .count();
        assertThat(restored).isGreaterThan(500);
        assertThat(risk.proposals()).as("from two replicas").isLessThan(4 * restored);
    }

    @Test
    void butThoseWhoWaitForBidsAreClosedSoonAfterSomeCome() {
        list(1);
        int[] sessions = IntStream.range(0, 15_000)
                .map(each -> leveragedLong(BOOK, 100, hedge))
                .toArray();
        send.index(BOOK, MARK * 94 / 100);
        risk.run(3_000);

        venue.order(maker, BOOK, Side.Buy, quantity(WHALE_DOLLARS), core.markPrice(BOOK));
        risk.run(800);

        assertThat(IntStream.of(sessions)
                        .filter(session -> core.belowMaintenance(session - 1))
                        .count())
                .isZero();
    }

    @Test
    void liquidationGoesOnWhileTheRiskReplicasAreBehind() {
        list(1);
        leveragedLong(BOOK, WHALE_DOLLARS, hedge);
        risk.fallBehind();

        fall(1, 12, 0, millis -> {});

        expectNoLoss();
    }

    /** At full load, what a replica spends on looks is added to its lag. */
    @Test
    void butTakesNoMoreThanATwentiethOfTheirTime() {
        fallWithSlowLooks(Integer.MAX_VALUE);

        assertThat(risk.looks() * SLOW_LOOK_NANOS).isLessThan(20_000_000_000L / 20);
    }

    @Test
    void whichIsEnoughWhereThereAreBids() {
        fallWithSlowLooks(0);

        expectNoLoss();
    }

    @Test
    void orWhereThereAreNone() {
        fallWithSlowLooks(Integer.MAX_VALUE);

        expectNoLoss();
    }

    private void fallWithSlowLooks(int bidsFromSecond) {
        risk = new RiskReplicas(core, send, 1);
        list(1);
        trade(2_000, 38_000);
        risk.fallBehind();
        fall(1, 20, bidsFromSecond, millis -> {});
    }

    @ParameterizedTest(name = "{0} longs, {1} shorts, bids from second {2}, {3} ms behind")
    @CsvSource({
        "1, 1, 0, 4000",
        "1, 1, 99, 4000",
        "5000, 5000, 99, 2000",
        "30000, 30000, 99, 1000",
        "60000, 1, 99, 950",
        "2000, 38000, 99, 30000",
        "1, 60000, 99, 2000"
    })
    void evenIfAllThatTheySeeIsSecondsOld(int longs, int shorts, int bidsFromSecond, int behindMillis)
            throws IOException {
        list(1);
        trade(longs, shorts);
        risk.fallBehind(venue, behindMillis);

        fall(1, 20, bidsFromSecond, millis -> {});

        expectNoLoss();
    }

    @ParameterizedTest(name = "{0} longs, {1} shorts, {2} ms behind")
    @CsvSource({"5000, 5000, 2000", "60000, 1, 950"})
    void orIfTheNewestRecordsReachThemJustAsLate(int longs, int shorts, int behindMillis) throws IOException {
        risk.delayNewestRecords(behindMillis);
        evenIfAllThatTheySeeIsSecondsOld(longs, shorts, 99, behindMillis);
    }

    @Test
    void replicasThatAreBehindProposeNothingThatCouldCloseNothing() throws IOException {
        int account = distressedAndSeenLate();

        assertThat(core.account(account).liquidationCount()).isZero();
    }

    @Test
    void unlessTheyCannotKnowTheNewestPrices() throws IOException {
        risk.delayNewestRecords(800);

        assertThat(core.account(distressedAndSeenLate()).liquidationCount()).isPositive();
    }

    @Test
    void theyDoNotWaitForTheirCoresToReachAPriceThatMakesAnAccountUrgent() throws IOException {
        int account = distressedAndSeenLate();

        send.index(BOOK, MARK * 92 / 100);
        risk.run(200);

        assertThat(core.belowMaintenance(account)).isFalse();
    }

    /** Returns an account that has been below maintenance for 3 s, with no bids. */
    private int distressedAndSeenLate() throws IOException {
        list(1);
        int account = leveragedLong(BOOK, 1_000, hedge) - 1;
        risk.fallBehind(venue, 800);
        risk.run(2_000);
        send.index(BOOK, MARK * 94 / 100);
        risk.run(3_000);
        assertThat(core.belowMaintenance(account)).isTrue();
        return account;
    }

    @Test
    void orOlderThanTheFallTakesToUseUpAMargin() throws IOException {
        list(1);
        trade(1, 1);
        risk.fallBehind(venue, 8_000);

        fall(1, 16, 0, millis -> {});

        expectNoLoss();
    }

    /** A proposal whose counterparties have gone would fall short, and the next comes a whole lag later. */
    @Test
    void orOlderThanHalfOfThatWithNoBids() throws IOException {
        for (int accounts : new int[] {5_000, 6_000}) {
            new KeepingUpTest().evenIfAllThatTheySeeIsSecondsOld(accounts, accounts, 99, 3_000);
        }
    }

    @ParameterizedTest(name = "{0} of them")
    @ValueSource(ints = {1, 8})
    void evenForAccountsThatFaceEverybody(int longs) throws IOException {
        evenIfAllThatTheySeeIsSecondsOld(longs, 60_000, 99, 8_000);
    }

    /** Their orders use up the core's work for a message. */
    @ParameterizedTest(name = "{0} of them among {1} others")
    @CsvSource({"60, 0", "600, 2000"})
    void andForAccountsWithAThousandOrders(int longs, int others) throws IOException {
        int[] busy = longsAmongOthers(longs, others);
        restAThousandOrdersEach(busy);
        risk.run(1_000);
        risk.fallBehind(venue, 8_000);

        fall(1, 16, Integer.MAX_VALUE, millis -> {});

        expectNoLoss();
    }

    @Test
    void evenIfTheyHaveNotSeenThoseOrders() throws IOException {
        fallAfterUnseenOrders(60, 0);
    }

    @Test
    void norOnALargerVenue() throws IOException {
        fallAfterUnseenOrders(600, 2_000);
    }

    private void fallAfterUnseenOrders(int longs, int others) throws IOException {
        int[] busy = longsAmongOthers(longs, others);
        risk.fallBehind(venue, 30_000);
        restAThousandOrdersEach(busy);

        fall(1, 16, Integer.MAX_VALUE, millis -> {});

        expectNoLoss();
    }

    private int[] longsAmongOthers(int longs, int others) {
        risk = new RiskReplicas(core, send, 1);
        list(1);
        send.listAsset(COINS, 0);
        send.listing(BOOK + 1, InstrumentKind.Spot, COINS, 1).maxPrice(1).maxQuantity(1);
        send.request(Sender.OPERATOR);
        IntStream.range(0, others).forEach(idle -> open(1));
        return IntStream.range(0, longs)
                .map(each -> leveragedLong(BOOK, WHALE_DOLLARS / longs, hedge))
                .toArray();
    }

    private void restAThousandOrdersEach(int[] sessions) {
        for (int session : sessions) {
            send.deposit(session - 1, COINS, 1_000);
            IntStream.range(0, 1_000).forEach(each -> venue.order(session, BOOK + 1, Side.Sell, 1, 1));
        }
        assertThat(core.openOrders()).isEqualTo(1_000 * sessions.length);
    }

    private void trade(int longs, int shorts) {
        int[] buyers = IntStream.range(0, longs)
                .map(each -> open(WHALE_DOLLARS / longs / 10))
                .toArray();
        int[] sellers = IntStream.range(0, shorts)
                .map(each -> open(WHALE_DOLLARS / shorts))
                .toArray();
        int trades = Math.max(longs, shorts);
        for (int each = 0; each < trades; each++) {
            venue.trade(buyers[each % longs], sellers[each % shorts], BOOK, quantity(WHALE_DOLLARS / trades), MARK);
            assertThat(venue.rejection()).isNull();
        }
    }

    /** By 1% a second. The bids are for everything, at the mark. */
    private void fall(int books, int seconds, int bidsFromSecond, IntConsumer everyMillisecond) {
        for (int second = 1; second <= seconds; second++) {
            for (int book = 1; book <= books; book++) {
                send.index(book, MARK * (100 - second) / 100);
                if (second >= bidsFromSecond) {
                    send.massCancel(maker, book);
                    venue.order(maker, book, Side.Buy, quantity(2 * WHALE_DOLLARS), core.markPrice(book));
                }
            }
            risk.run(1_000, everyMillisecond);
        }
    }

    /** Penalties could hide what the fund has paid, so these books have none. */
    private void expectNoLoss() {
        assertThat(core.cover() - core.asset(DOLLARS).fees()).isEqualTo(FUND);
    }

    private void list(int books) {
        for (int book = 1; book <= books; book++) {
            send.listing(book, InstrumentKind.Perpetual, 0, MARK)
                    .priceDecimals((short) 2)
                    .quantityDecimals((short) 6)
                    .maxPrice(2 * MARK)
                    .maxQuantity(10_000_000_000L)
                    .tierQuantity(10_000_000_000L)
                    .maxOpenInterest(10_000_000_000L)
                    .liquidationFeeBps((short) 0)
                    .indexTimeoutMillis(60_000);
            send.request(Sender.OPERATOR);
            assertThat(venue.rejection()).isNull();
        }
    }

    /** Returns its session, whose ID is the next after its own. */
    private int open(long dollars) {
        return venue.open(++accounts, dollars * USD + USD / 100);
    }

    private int leveragedLong(int book, long dollars, int seller) {
        int session = open(dollars / 10);
        venue.trade(session, seller, book, quantity(dollars), MARK);
        assertThat(venue.rejection()).isNull();
        return session;
    }

    private static long quantity(long dollars) {
        return dollars * 100 / 6;
    }
}
