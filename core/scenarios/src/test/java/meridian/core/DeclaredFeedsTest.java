package meridian.core;

import static meridian.core.fixture.Exchange.COINS;
import static org.assertj.core.api.Assertions.assertThat;

import meridian.core.fixture.Crowd;
import meridian.core.fixture.Sender;
import meridian.core.view.FeedView;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.ListInstrumentEncoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimelineCause;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only an operator says who a book's feeds are, and without a quorum of them a perpetual only closes (K12, M12, U12). */
class DeclaredFeedsTest {
    private static final int BOOK = 1;
    private static final int FIRST = 100;
    private static final int SECOND = 101;
    private static final int THIRD = 102;
    private static final int SPARE = 103;
    private static final long SIX_SECONDS_NANOS = 6_000_000_000L;

    private final Crowd venue = new Crowd(0);
    private final Sender send = venue.send;
    private final int buyer = venue.open(1, 1_000);
    private final int seller = venue.open(2, 100_000);

    DeclaredFeedsTest() {
        send.listAsset(COINS, 0);
        for (int feed = FIRST; feed <= THIRD; feed++) {
            send.openSession(feed, SessionKind.PriceFeed, 0);
        }
    }

    @Test
    void aListingOfTheEarlierSchemaGetsEveryEnabledFeedAndAMajority() {
        send.openSession(SPARE, SessionKind.PriceFeed, 0);
        send.disable(SECOND, Flag.Yes);

        send.listing(BOOK, InstrumentKind.Perpetual, 0, 100);
        send.message().putShort(0, (short) ListInstrumentEncoder.feedsEncodingOffset());
        send.request(Sender.OPERATOR);

        assertThat(venue.core.instrument(BOOK).feeds()).map(FeedView::sessionId).containsExactly(FIRST, THIRD, SPARE);
        assertThat(venue.core.instrument(BOOK).quorum()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aPerpetualHasFewerThanThreeFeedsOnlyIfTheOperatorSaysSo(int feeds) {
        for (int feed = FIRST + feeds; feed <= THIRD; feed++) {
            send.disable(feed, Flag.Yes);
        }

        assertThat(list(InstrumentKind.Perpetual, Flag.No)).isEqualTo(RejectReason.TooFewFeeds);
        assertThat(list(InstrumentKind.Perpetual, Flag.Yes)).isNull();
    }

    @Test
    void aNewPerpetualOpensOnceAQuorumHasSpoken() {
        list(InstrumentKind.Perpetual, Flag.No);
        assertThat(buy()).isEqualTo(RejectReason.NoPriceQuorum);

        price(FIRST, 100);
        price(FIRST, 100);
        price(Sender.OPERATOR, 100);
        assertThat(buy()).isEqualTo(RejectReason.NoPriceQuorum);

        price(THIRD, 100);
        assertThat(buy()).isNull();
    }

    @Test
    void afterSixSecondsWithoutAQuorumOnlyClosingOrdersAreTaken() {
        openPositions();
        venue.order(seller, BOOK, Side.Sell, 1, 110);
        send.advance(SIX_SECONDS_NANOS);
        price(FIRST, 100);
        assertThat(buy()).isNull();

        send.advance(1);

        assertThat(buy()).isEqualTo(RejectReason.NoPriceQuorum);
        send.replace(seller, 2, 110, 2);
        assertThat(venue.rejection()).isEqualTo(RejectReason.NoPriceQuorum);
        venue.trade(seller, buyer, BOOK, 90, 100);
        assertThat(venue.core.instrument(BOOK).openInterest()).isZero();
    }

    @Test
    void anOperatorCannotOverruleAQuorumButCanKeepLiquidationGoingWithoutOne() {
        openPositions();
        assertThat(price(Sender.OPERATOR, 90)).isEqualTo(RejectReason.QuorumAlive);
        assertThat(venue.core.markPrice(BOOK)).isEqualTo(100);

        send.advance(10 * SIX_SECONDS_NANOS);
        assertThat(price(Sender.OPERATOR, 90)).isNull();
        send.liquidate(1, BOOK, 0, 2);

        assertThat(venue.core.positionSize(1, BOOK)).isLessThan(90);
    }

    @Test
    void aFeedThatIsNotDeclaredHasNoVote() {
        openPositions();
        send.openSession(SPARE, SessionKind.PriceFeed, 0);

        price(THIRD, 50);

        assertThat(price(SPARE, 50)).isEqualTo(RejectReason.UndeclaredFeed);
        assertThat(venue.core.markPrice(BOOK)).isEqualTo(100);
    }

    @Test
    void replacingOneFeedEndsItsVoteAndKeepsTheBookOpen() {
        openPositions();
        send.openSession(SPARE, SessionKind.PriceFeed, 0);
        price(THIRD, 50);

        send.setFeeds(BOOK, SPARE, FIRST, SECOND);

        assertThat(buy()).isNull();
        price(FIRST, 50);
        assertThat(venue.core.markPrice(BOOK)).isEqualTo(100);
    }

    @Test
    void twoWrongFeedsOfFiveMoveNothing() {
        openPositions();
        send.openSession(SPARE, SessionKind.PriceFeed, 0);
        send.openSession(SPARE + 1, SessionKind.PriceFeed, 0);
        send.setFeeds(BOOK, FIRST, SECOND, THIRD, SPARE, SPARE + 1);

        price(SPARE, 50);
        price(SPARE + 1, 50);
        assertThat(venue.core.markPrice(BOOK)).isEqualTo(100);

        price(THIRD, 98);
        assertThat(venue.core.markPrice(BOOK)).isEqualTo(98);
    }

    @Test
    void noFeedsPriceOutlivesItsTimeline() {
        openPositions();

        send.startTimeline(7, TimelineCause.ColdStart);
        price(THIRD, 100);
        assertThat(buy()).isEqualTo(RejectReason.StaleIndex);

        price(FIRST, 100);
        assertThat(buy()).isNull();
    }

    @Test
    void aSpotBookNeedsNoQuorum() {
        list(InstrumentKind.Spot, Flag.No);

        assertThat(buy()).isNull();
    }

    private void openPositions() {
        list(InstrumentKind.Perpetual, Flag.No);
        price(FIRST, 100);
        price(SECOND, 100);
        venue.trade(buyer, seller, BOOK, 90, 100);
        assertThat(venue.core.instrument(BOOK).openInterest()).isEqualTo(90);
    }

    private RejectReason list(InstrumentKind kind, Flag allowFewerFeeds) {
        send.listing(BOOK, kind, COINS, 100).allowFewerFeeds(allowFewerFeeds);
        send.request(Sender.OPERATOR);
        return venue.rejection();
    }

    private RejectReason buy() {
        venue.order(buyer, BOOK, Side.Buy, 1, 90);
        return venue.rejection();
    }

    private RejectReason price(int session, long price) {
        send.index(session, BOOK, price, send.nowNanos());
        return venue.rejection();
    }
}
