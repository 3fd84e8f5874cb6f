package meridian.core;

import static meridian.core.fixture.Exchange.DOLLARS;
import static meridian.core.fixture.Exchange.MARK;
import static meridian.core.fixture.Exchange.USD;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.function.IntConsumer;
import meridian.core.fixture.Cores;
import meridian.core.fixture.Crowd;
import meridian.core.fixture.RiskReplicas;
import meridian.core.fixture.Sender;
import meridian.core.view.FeedView;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.ListInstrumentEncoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.Side;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One feed is wrong while the others are right, and a long of $4.8 million has a tenth of that behind it (K12). */
class BrokenFeedTest {
    private static final int BOOK = 1;
    private static final int LONG = 1;
    private static final long SIZE = 80_000_000;
    private static final long FUND = 1_000_000 * USD;
    private static final int SOUND = 100;
    private static final int ALSO_SOUND = 101;
    private static final int BROKEN = 102;
    private static final int FOURTH = 103;
    private static final long SECOND_NANOS = 1_000_000_000;

    private final Crowd venue = new Crowd(6, 0);
    private final Sender send = venue.send;
    private final RiskReplicas risk = new RiskReplicas(venue.core, send, 2);

    BrokenFeedTest() {
        send.fundInsurance(FUND);
        send.listing(BOOK, InstrumentKind.Perpetual, 0, MARK)
                .priceDecimals((short) 2)
                .quantityDecimals((short) 6)
                .maxPrice(2 * MARK)
                .maxQuantity(SIZE)
                .tierQuantity(SIZE + 1)
                .maxOpenInterest(SIZE)
                .liquidationFeeBps((short) 0)
                .indexStepBps((short) 250)
                .indexTimeoutMillis(60_000);
        send.request(Sender.OPERATOR);
        venue.trade(venue.open(LONG, 480_001 * USD), venue.open(2, 4_800_000 * USD), BOOK, SIZE, MARK);
        assertThat(venue.core.positionSize(LONG, BOOK)).isEqualTo(SIZE);
        for (int feed = SOUND; feed <= BROKEN; feed++) {
            send.openSession(feed, SessionKind.PriceFeed, 0);
        }
        send.setFeeds(BOOK, SOUND, ALSO_SOUND, BROKEN);
    }

    @ParameterizedTest(name = "at {0}% of the first price")
    @ValueSource(ints = {50, 100, 150})
    void oneOfThreeDoesNotHoldUpLiquidationThoughItAlwaysHasTheLastWord(int wrong) {
        fall(percent -> {
            for (int feed = SOUND; feed <= ALSO_SOUND; feed++) {
                price(feed, percent);
                price(BROKEN, wrong);
            }
        });

        assertThat(venue.core.markPrice(BOOK)).isEqualTo(MARK * 86 / 100);
        expectNoLoss();
    }

    @Test
    void norKeepTheBookInDoubt() {
        price(SOUND, 100);
        price(ALSO_SOUND, 100);

        price(BROKEN, 50);
        price(BROKEN, 50);

        assertThat(venue.rejection()).isEqualTo(RejectReason.SuspectIndex);
        assertThat(venue.core.markPrice(BOOK)).isEqualTo(MARK);
        assertThat(venue.core.instrument(BOOK).staleIndex()).isFalse();
    }

    @Test
    void norUndoAJumpThatTheOthersHaveSeen() {
        for (int feed = SOUND; feed <= BROKEN; feed++) {
            price(feed, 100);
        }

        price(SOUND, 130);
        price(BROKEN, 100);
        price(ALSO_SOUND, 130);
        price(BROKEN, 100);

        assertThat(venue.core.markPrice(BOOK)).isEqualTo(MARK * 130 / 100);
    }

    /** The others then need two seconds to log in, and three more for their next prices. */
    @ParameterizedTest(name = "of {0} s")
    @ValueSource(ints = {4, 6, 59, 61})
    void norSetTheMarkByBeingFirstAfterAnOutage(int seconds) {
        for (int feed = SOUND; feed <= BROKEN; feed++) {
            price(feed, 100);
        }
        send.advance(seconds * SECOND_NANOS);

        for (int tenth = 0; tenth < 50; tenth++) {
            price(BROKEN, 99 - tenth);
            risk.run(100);
        }

        assertThat(venue.core.markPrice(BOOK)).isEqualTo(MARK);
        assertThat(venue.core.positionSize(LONG, BOOK)).isEqualTo(SIZE);
    }

    @Test
    void norByOvertakingThePricesOfSlowerFeeds() {
        for (int second = 0; second < 10; second++) {
            price(BROKEN, 50);
            send.index(SOUND, BOOK, MARK, send.nowNanos() - 2 * SECOND_NANOS);
            send.index(ALSO_SOUND, BOOK, MARK, send.nowNanos() - 2 * SECOND_NANOS);
            risk.run(1_000);
        }

        assertThat(venue.core.markPrice(BOOK)).isEqualTo(MARK);
    }

    /** Just before each sound feed speaks, its last word is too old to outvote anybody. */
    @ParameterizedTest(name = "at {0}% of the first price")
    @ValueSource(ints = {50, 100, 150})
    void evenIfTheirWordsGrowOldBeforeTheNext(int wrong) {
        fallBesideLateFeeds(wrong, 13);
    }

    @Test
    void orBeforeTheOthersNext() {
        fallBesideLateFeeds(150, 22);
    }

    /** By 0.5% a second. The sound feeds take turns, a second apart. */
    private void fallBesideLateFeeds(int wrong, int tenthsLate) {
        for (int tenth = 0; tenth <= 280; tenth++) {
            if (tenth % 10 == 0) {
                long observedNanos = send.nowNanos() - tenthsLate * SECOND_NANOS / 10;
                send.index(SOUND + tenth / 10 % 2, BOOK, MARK * (2_000 - tenth) / 2_000, observedNanos);
            }
            price(BROKEN, tenth < 20 ? 100 : wrong);
            risk.run(100);
        }

        assertThat(venue.core.markPrice(BOOK)).isLessThanOrEqualTo(MARK * 87 / 100);
        assertThat(venue.core.markPrice(BOOK)).isGreaterThanOrEqualTo(MARK * 86 / 100);
        expectNoLoss();
    }

    @ParameterizedTest(name = "of {0} ms")
    @ValueSource(ints = {1_001, 2_500, 10_000})
    void norByHavingSpokenAloneJustBeforeAnOutage(int millis) {
        price(SOUND, 100);
        price(ALSO_SOUND, 100);
        for (int tenth = 0; tenth < 28; tenth++) {
            risk.run(100);
            price(BROKEN, 100);
        }
        send.advance(millis * SECOND_NANOS / 1_000);

        for (int tenth = 0; tenth < 59; tenth++) {
            price(BROKEN, 50);
            send.advance(SECOND_NANOS / 10);
        }

        assertThat(venue.core.markPrice(BOOK)).isEqualTo(MARK);
    }

    @Test
    void evenIfTheSoundOnesWereALittleLate() {
        send.advance(SECOND_NANOS);
        send.index(SOUND, BOOK, MARK, send.nowNanos() - SECOND_NANOS * 8 / 10);
        send.index(ALSO_SOUND, BOOK, MARK, send.nowNanos() - SECOND_NANOS * 8 / 10);
        for (int tenth = 0; tenth < 24; tenth++) {
            send.advance(SECOND_NANOS / 10);
            price(BROKEN, 100);
        }
        send.advance(4 * SECOND_NANOS);

        for (int tenth = 0; tenth < 59; tenth++) {
            price(BROKEN, 50);
            send.advance(SECOND_NANOS / 10);
        }

        assertThat(venue.core.markPrice(BOOK)).isEqualTo(MARK);
    }

    @Test
    void aSlowFeedThatOutlivesTwoOthersIsBelievedOnceTheOperatorHasDeclaredItAlone() {
        price(BROKEN, 100);
        price(ALSO_SOUND, 100);
        send.setFeeds(BOOK, SOUND);

        for (int turn = 0; turn < 5; turn++) {
            price(SOUND, 100 - 2 * turn);
            tickFor(29);
        }

        assertThat(venue.core.markPrice(BOOK)).isEqualTo(MARK * 92 / 100);
    }

    @ParameterizedTest(name = "though {0} others are disabled")
    @ValueSource(ints = {0, 1, 2})
    void untilThenItMovesNothing(int disabled) {
        price(SOUND, 100);
        price(ALSO_SOUND, 100);
        for (int feed = SOUND; feed < SOUND + disabled; feed++) {
            send.disable(feed, Flag.Yes);
        }

        for (int second = 0; second <= 61; second++) {
            price(BROKEN, second % 3 < 2 ? 50 : 99);
            tickFor(10);
            assertThat(venue.core.markPrice(BOOK)).isEqualTo(MARK);
        }

        price(Sender.OPERATOR, 100);
        tickFor(601);
        price(BROKEN, 99);
        assertThat(venue.core.instrument(BOOK).staleIndex()).isTrue();
    }

    @Test
    void norSetTheMarkOfANewListing() throws IOException {
        for (int feed = BROKEN; feed >= SOUND; feed--) {
            price(feed, 100);
        }

        itDoesNotSetTheMarkOfANewListing(ALSO_SOUND);
    }

    private int listAt100(int book, int... feeds) {
        ListInstrumentEncoder listing = send.listing(book, InstrumentKind.Perpetual, 0, 100)
                .quantityDecimals((short) 6)
                .indexStepBps((short) 250);
        for (int place = 0; place < feeds.length; place++) {
            listing.feeds(place, feeds[place]);
        }
        send.request(Sender.OPERATOR);
        assertThat(venue.rejection()).isNull();
        return book;
    }

    private void itDoesNotSetTheMarkOfANewListing(int secondSoundFeed) throws IOException {
        int listed = listAt100(BOOK + 1, SOUND, secondSoundFeed, BROKEN);
        Core restored = Cores.copy(venue.core);
        venue.alsoTo(restored);

        send.index(BROKEN, listed, 50, send.nowNanos());
        send.index(BROKEN, listed, 50, send.nowNanos());
        assertThat(venue.core.markPrice(listed)).isEqualTo(100);
        assertThat(restored.stateHash()).isEqualTo(venue.core.stateHash());

        send.index(SOUND, listed, 101, send.nowNanos());
        send.index(secondSoundFeed, listed, 101, send.nowNanos());
        assertThat(venue.core.markPrice(listed)).isEqualTo(101);
    }

    @ParameterizedTest(name = "as a replacement: {0}")
    @ValueSource(booleans = {false, true})
    void norByKeepingQuietBesideAFourth(boolean replacement) throws IOException {
        send.openSession(FOURTH, SessionKind.PriceFeed, 0);
        for (int feed : new int[] {BROKEN, SOUND, ALSO_SOUND, FOURTH}) {
            price(feed, 100);
        }
        if (replacement) {
            send.disable(ALSO_SOUND, Flag.Yes);
        }

        itDoesNotSetTheMarkOfANewListing(FOURTH);
    }

    @Test
    void norByNeverHavingSpokenBesideTwoThatHave() throws IOException {
        price(SOUND, 100);
        price(ALSO_SOUND, 100);

        itDoesNotSetTheMarkOfANewListing(ALSO_SOUND);
    }

    /** The sound feeds are silent meanwhile. Each spare speaks once, and is then disabled. */
    @ParameterizedTest(name = "{0} of them")
    @ValueSource(ints = {1, 2, 3})
    void norOnceSparesHaveComeAndGone(int spares) throws IOException {
        for (int feed = SOUND; feed <= BROKEN; feed++) {
            price(feed, 100);
        }
        for (int spare = FOURTH; spare < FOURTH + spares; spare++) {
            send.openSession(spare, SessionKind.PriceFeed, 0);
            price(spare, 100);
        }
        for (int spare = FOURTH; spare < FOURTH + spares; spare++) {
            send.disable(spare, Flag.Yes);
        }

        for (int second = 0; second < 10; second++) {
            tickFor(10);
            price(BROKEN, 50);
        }

        assertThat(venue.core.markPrice(BOOK)).isEqualTo(MARK);
        itDoesNotSetTheMarkOfANewListing(ALSO_SOUND);
    }

    @Test
    void norByBeingTheFirstEverToSpeak() {
        price(BROKEN, 50);
        price(BROKEN, 50);
        risk.run(1_000);

        assertThat(venue.core.markPrice(BOOK)).isEqualTo(MARK);
        expectNoLoss();
    }

    /** Only the declaration tells this from the case above. */
    @Test
    void butThreeFeedsThatEachHaveBooksOfTheirOwnAreBelieved() {
        send.setFeeds(BOOK, SOUND);
        fall(percent -> price(SOUND, percent));

        assertThat(venue.core.markPrice(BOOK)).isEqualTo(MARK * 86 / 100);
        expectNoLoss();
        for (int feed = ALSO_SOUND; feed <= BROKEN; feed++) {
            int ownBook = listAt100(feed, feed);
            send.index(feed, ownBook, 101, send.nowNanos());
            assertThat(venue.core.markPrice(ownBook)).isEqualTo(101);
        }
    }

    @Test
    void oneThatIsStuckDoesNotOpenTheBookAtTheOldPriceAfterAnOutage() {
        for (int feed = SOUND; feed <= BROKEN; feed++) {
            price(feed, 100);
        }
        send.advance(60 * SECOND_NANOS);

        price(BROKEN, 100);
        price(BROKEN, 100);

        venue.order(venue.open(3, 1_000 * USD), BOOK, Side.Buy, 1, MARK);
        assertThat(venue.rejection()).isEqualTo(RejectReason.NoPriceQuorum);
        send.advance(1); // The last moment of the index's own timeout has passed.
        send.tick();
        assertThat(venue.core.instrument(BOOK).staleIndex()).isTrue();
    }

    /** The feed that is back shows that the market has fallen, and the old word of the other is near the wrong price. */
    @Test
    void norByAgreeingWithAWordFromBeforeIt() {
        price(SOUND, 100);
        send.advance(SECOND_NANOS);
        price(ALSO_SOUND, 100);
        send.advance(40 * SECOND_NANOS);

        price(SOUND, 70);
        price(BROKEN, 98);

        assertThat(venue.core.instrument(BOOK).staleIndex()).isTrue();
    }

    /** Each word is over 3 s old when the next comes, and none of them ever speaks alone. */
    @ParameterizedTest(name = "{0} of them")
    @ValueSource(ints = {2, 3})
    void slowFeedsThatTakeTurnsConfirmEachOthersJump(int feeds) {
        for (int turn = 0; turn < 5; turn++) {
            price(SOUND + turn % feeds, turn < 3 ? 100 : 96);
            risk.run(3_500);
        }

        assertThat(venue.core.markPrice(BOOK)).isEqualTo(MARK * 96 / 100);
        assertThat(venue.core.instrument(BOOK).staleIndex()).isFalse();
    }

    @Test
    void norStopLiquidationWithAClockThatIsAhead() {
        fall(percent -> {
            price(SOUND, percent);
            price(ALSO_SOUND, percent);
            priceFromTheFuture(BROKEN, percent);
        });

        expectNoLoss();
    }

    @Test
    void ifAllClocksAreAheadTheQuorumIsLost() {
        for (int feed = SOUND; feed <= BROKEN; feed++) {
            price(feed, 100);
        }

        for (int second = 0; second < 7; second++) {
            tickFor(10);
            for (int feed = SOUND; feed <= BROKEN; feed++) {
                priceFromTheFuture(feed, 100);
                assertThat(venue.rejection()).isEqualTo(RejectReason.StaleIndex);
            }
        }

        assertThat(venue.core.instrument(BOOK).feeds()).noneMatch(FeedView::fresh);
    }

    /** The others take turns, and each has moved by more than a step since the other's last price. */
    @Test
    void oneThatIsStuckDoesNotHoldTheIndexBetweenTwoThatDiffer() {
        for (int turn = 0; turn <= 5; turn++) {
            price(BROKEN, 100);
            price(SOUND + turn % 2, 100 - 3 * turn);
            price(BROKEN, 100);
            risk.run(1_400);
        }

        assertThat(venue.core.markPrice(BOOK)).isEqualTo(MARK * 88 / 100);
        assertThat(venue.core.instrument(BOOK).staleIndex()).isTrue();
        expectNoLoss();
    }

    @Test
    void oneWildPriceAfterWhichItStopsHoldsNothingUp() {
        fall(percent -> {
            price(SOUND, percent);
            price(ALSO_SOUND, percent);
            if (percent == 93) {
                price(BROKEN, 150);
            }
        });

        expectNoLoss();
    }

    /** By 1% a second, with no bids. */
    private void fall(IntConsumer everySecond) {
        for (int percent = 100; percent >= 86; percent--) {
            everySecond.accept(percent);
            risk.run(1_000);
        }
    }

    /** Time that passes with no record at all is an outage. */
    private void tickFor(int tenths) {
        for (int tenth = 0; tenth < tenths; tenth++) {
            send.advance(SECOND_NANOS / 10);
            send.tick();
        }
    }

    private void expectNoLoss() {
        assertThat(venue.core.cover() - venue.core.asset(DOLLARS).fees()).isEqualTo(FUND);
    }

    private void priceFromTheFuture(int feed, int percent) {
        send.index(feed, BOOK, MARK * percent / 100, send.nowNanos() + 6 * SECOND_NANOS);
    }

    private void price(int feed, int percent) {
        send.index(feed, BOOK, MARK * percent / 100, send.nowNanos());
    }
}
