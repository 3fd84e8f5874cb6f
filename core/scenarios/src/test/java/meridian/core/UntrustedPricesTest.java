package meridian.core;

import static meridian.core.fixture.Exchange.COIN;
import static meridian.core.fixture.Exchange.COINS;
import static meridian.core.fixture.Exchange.DOLLARS;
import static meridian.core.fixture.Exchange.MARK;
import static meridian.core.fixture.Exchange.PERPETUAL;
import static meridian.core.fixture.Exchange.SPOT;
import static meridian.core.fixture.Exchange.USD;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import meridian.core.fixture.Cores;
import meridian.core.fixture.Crowd;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Sender;
import meridian.core.fixture.Trader;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimelineCause;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An old price is never taken for a new one (M1), and nothing leaves an account on a price that is not trusted (M2). */
class UntrustedPricesTest {
    private static final long SECOND_NANOS = 1_000_000_000;
    private static final int FEED = 100;
    private static final int OTHER = 3;

    private final Exchange exchange = Exchange.bitcoin(terms -> {});
    private final Sender send = exchange.send;
    private final Trader maker = exchange.trader(PERPETUAL, 100_000_000 * USD);
    private final Trader trader = exchange.trader(PERPETUAL, 4_800_000 * USD);

    enum Doubt {
        STALE,
        SUSPECT
    }

    UntrustedPricesTest() {
        send.openSession(FEED, SessionKind.PriceFeed, 0);
        send.setFeeds(PERPETUAL, FEED);
        send.index(FEED, PERPETUAL, MARK, send.nowNanos());
    }

    @Test
    void aPriceThatWaitedThroughAnOutageDoesNotOpenTheBook() {
        long sentNanos = send.nowNanos();
        send.advance(40 * SECOND_NANOS);

        send.index(FEED, PERPETUAL, MARK, sentNanos);
        trader.buys(COIN).at(MARK);

        trader.isRefused(RejectReason.StaleIndex);
    }

    @Test
    void norDoesAFeedsPriceWithNoTimeOrWithOneFarAhead() {
        send.advance(40 * SECOND_NANOS);

        send.index(FEED, PERPETUAL, MARK, 0);
        send.index(FEED, PERPETUAL, MARK, send.nowNanos() + 60 * SECOND_NANOS);

        assertThat(exchange.core.instrument(PERPETUAL).staleIndex()).isTrue();
    }

    @Test
    void anIndexAgesFromWhenItWasObserved() {
        send.advance(40 * SECOND_NANOS);
        send.index(FEED, PERPETUAL, MARK, send.nowNanos() - 4 * SECOND_NANOS);
        send.advance(6 * SECOND_NANOS);
        send.tick();
        assertThat(exchange.core.instrument(PERPETUAL).staleIndex()).isFalse();

        send.advance(1);
        send.tick();

        assertThat(exchange.core.instrument(PERPETUAL).staleIndex()).isTrue();
    }

    @Test
    void aPriceThatWasOvertakenDoesNotTakeTheIndexBack() {
        send.advance(4 * SECOND_NANOS);
        send.index(FEED, PERPETUAL, MARK - 100, send.nowNanos());

        send.index(FEED, PERPETUAL, MARK, send.nowNanos() - 3 * SECOND_NANOS);

        assertThat(exchange.core.markPrice(PERPETUAL)).isEqualTo(MARK - 100);
    }

    @Test
    void norDoesOneEndADoubtThatANewerPriceRaised() {
        long seenNanos = send.nowNanos();
        send.advance(4 * SECOND_NANOS);
        send.index(FEED, PERPETUAL, MARK * 7 / 10, send.nowNanos());

        send.index(FEED, PERPETUAL, MARK, seenNanos);
        trader.buys(COIN).at(MARK);

        trader.isRefused(RejectReason.StaleIndex);
    }

    @Test
    void norCanPricesThatAreEachALittleOlderWalkItBack() {
        send.advance(4 * SECOND_NANOS);
        long newestNanos = send.nowNanos();
        send.index(FEED, PERPETUAL, MARK - 300, newestNanos);
        send.index(FEED, PERPETUAL, MARK - 200, newestNanos - SECOND_NANOS);

        send.index(FEED, PERPETUAL, MARK, newestNanos - 2 * SECOND_NANOS);

        assertThat(exchange.core.markPrice(PERPETUAL)).isEqualTo(MARK - 200);
    }

    /** The market fell, and came back while the venue heard nothing. */
    @ParameterizedTest
    @ValueSource(ints = {11, 60})
    void aSuspectPriceFromBeforeAnOutageDoesNotConfirmAWildOneAfterIt(int seconds) {
        send.index(FEED, PERPETUAL, MARK * 7 / 10, send.nowNanos());
        send.advance(seconds * SECOND_NANOS);

        send.index(FEED, PERPETUAL, 1, send.nowNanos());

        assertThat(exchange.core.markPrice(PERPETUAL)).isEqualTo(MARK);
    }

    @Test
    void aNewTimelineOutlastsAnyTimeout() {
        Crowd venue = new Crowd(1);
        int buyer = venue.open(1, 1_000);
        venue.trade(buyer, venue.open(2, 1_000), 1, 1, Crowd.PRICE);
        venue.send.advance(59 * SECOND_NANOS);
        venue.send.withdraw(1, DOLLARS, 1);
        assertThat(venue.rejection()).isNull();

        venue.send.startTimeline(7, TimelineCause.ColdStart);
        venue.send.withdraw(1, DOLLARS, 1);
        assertThat(venue.rejection()).isEqualTo(RejectReason.StaleIndex);
        venue.order(buyer, 1, Side.Buy, 1, Crowd.PRICE);
        assertThat(venue.rejection()).isEqualTo(RejectReason.StaleIndex);

        venue.send.index(1, Crowd.PRICE);
        venue.order(buyer, 1, Side.Buy, 1, Crowd.PRICE);
        assertThat(venue.rejection()).isNull();
    }

    /** The feed's clock ran on through an outage that venue time missed. */
    @Test
    void pricesFromTheFutureDoNotOpenTheBookInANewTimeline() {
        goLong(trader);
        send.startTimeline(7, TimelineCause.ColdStart);

        for (int second = 6; second <= 600; second++) {
            send.index(FEED, PERPETUAL, MARK, send.nowNanos() + second * SECOND_NANOS);
        }

        send.withdraw(trader.account(), DOLLARS, 1);
        exchange.expectOperator("rejected: StaleIndex 0");
        send.index(FEED, PERPETUAL, MARK, send.nowNanos());
        send.withdraw(trader.account(), DOLLARS, 1);
        exchange.expectOperator("done");
    }

    @Test
    void aListingThatWaitedThroughAnOutageIsNotTrusted() {
        list(send.nowNanos() - 40 * SECOND_NANOS);

        trader.on(OTHER).buys(COIN).at(MARK);

        trader.isRefused(RejectReason.StaleIndex);
    }

    @ParameterizedTest
    @EnumSource
    void collateralStaysUntilThePriceIsKnown(Doubt doubt) throws IOException {
        goLong(trader);
        raise(doubt);

        send.withdraw(trader.account(), DOLLARS, 1);
        exchange.expectOperator("rejected: StaleIndex 0");
        trader.on(SPOT).buys(COIN).at(MARK);
        trader.isRefused(RejectReason.StaleIndex);
        assertThat(trader.margin().free()).isZero();
        assertThat(Cores.copy(exchange.core).margin(trader.account()).free()).isZero();
        send.withdraw(trader.account(), COINS, 1);
        exchange.expectOperator("done");

        send.index(FEED, PERPETUAL, MARK, send.nowNanos());
        send.withdraw(trader.account(), DOLLARS, 1);
        exchange.expectOperator("done");
    }

    @ParameterizedTest
    @EnumSource
    void norCanItBeGivenAwayOnAnotherBook(Doubt doubt) {
        list(send.nowNanos());
        send.index(FEED, OTHER, MARK, send.nowNanos());
        goLong(trader);
        goLong(trader.on(OTHER));
        raise(doubt);
        send.index(FEED, OTHER, MARK, send.nowNanos());

        trader.on(OTHER).buys(COIN).at(MARK * 11 / 10);
        trader.isRefused(RejectReason.StaleIndex);
        trader.on(OTHER).sells(COIN).at(MARK * 9 / 10);
        trader.isRefused(RejectReason.InsufficientMargin);

        trader.on(OTHER).sells(COIN).atMarket();
        trader.hears("accepted #5: Sell 10000 at 5700000", "cancelled #5: 10000 Unfilled");
    }

    @Test
    void anAccountWithNothingOnThatBookIsNotHeldBack() {
        raise(Doubt.STALE);

        send.withdraw(trader.account(), DOLLARS, 1);

        exchange.expectOperator("done");
    }

    @ParameterizedTest
    @EnumSource
    void positionsAreNotSettledAtAPriceThatIsNotTrusted(Doubt doubt) {
        goLong(trader);
        raise(doubt);

        send.setStatus(PERPETUAL, InstrumentStatus.Delisted);
        exchange.expectOperator("rejected: StaleIndex 0");

        send.index(FEED, PERPETUAL, MARK, send.nowNanos());
        send.setStatus(PERPETUAL, InstrumentStatus.Delisted);
        send.advance(60 * SECOND_NANOS);
        send.withdraw(trader.account(), DOLLARS, 1);
        exchange.expectOperator("done");
    }

    private void raise(Doubt doubt) {
        if (doubt == Doubt.STALE) {
            send.advance(60 * SECOND_NANOS);
        } else {
            send.index(FEED, PERPETUAL, MARK * 7 / 10, send.nowNanos());
        }
    }

    private void goLong(Trader buyer) {
        maker.on(buyer.book()).sells(80 * COIN).at(MARK);
        buyer.buys(80 * COIN).at(MARK);
    }

    private void list(long observedNanos) {
        send.listing(OTHER, InstrumentKind.Perpetual, 0, MARK)
                .priceDecimals((short) 2)
                .quantityDecimals((short) 4)
                .maxPrice(20 * MARK)
                .observedAt(observedNanos);
        send.request(Sender.OPERATOR);
        exchange.expectOperator("done");
    }
}
