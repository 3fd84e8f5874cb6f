package meridian.core;

import static meridian.core.fixture.Exchange.COINS;
import static meridian.core.fixture.Exchange.DOLLARS;
import static meridian.core.fixture.Exchange.PERPETUAL;
import static meridian.core.fixture.Exchange.SPOT;
import static meridian.core.fixture.Exchange.level;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Sender;
import meridian.core.fixture.Trader;
import meridian.protocol.Channel;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.StartAuctionEncoder;
import meridian.protocol.sbe.TimeInForce;
import org.junit.jupiter.api.Test;

class AuctionsTest {
    private static final long SECOND = 1_000_000_000;

    private final Exchange exchange = new Exchange(
            2, listing -> listing.auctionMillis(1_000).maxQuantity(20_000).maxOpenInterest(20_000));
    private final Sender send = exchange.send;
    private final Trader alice = exchange.trader(SPOT, 10_000_000);
    private final Trader bob = exchange.trader(SPOT, 10_000_000);
    private final Trader carol = exchange.trader(SPOT, 10_000_000);

    @Test
    void allThatCrossesTradesAtOnePriceAndTheOlderOrderIsTheMaker() {
        alice.buys(5).at(110);
        bob.sells(8).at(102);
        carol.buys(10).at(104);
        carol.buys(1).atMarket();
        carol.isRefused(RejectReason.NotInAuction);
        send.tick();
        exchange.expectFeed(SPOT, "auction: 8 at 104, imbalance 7");

        endTheAuction();

        bob.hears("filled #1: 5 at 104 as Taker, 3 open, fee 0", "filled #1: 3 at 104 as Maker, 0 open, fee 0");
        alice.has(DOLLARS, 10_000_000 - 520, 0);
        exchange.expectBids(SPOT, level(7, 104));
        assertThat(status(SPOT)).isEqualTo(InstrumentStatus.Open);
    }

    @Test
    void theReferenceDecidesAmongPricesThatAreAsGood() {
        alice.buys(5).at(110);
        bob.sells(5).at(90);
        send.index(SPOT, 97);
        endTheAuction();
        alice.hears("filled #1: 5 at 97 as Maker, 0 open, fee 0");
    }

    @Test
    void noOtherPriceWouldTradeMore() {
        SplittableRandom random = new SplittableRandom(1);
        Trader buyer = alice.on(PERPETUAL);
        for (int round = 0; round < 50; round++) {
            long[] wanted = new long[10];
            long[] offered = new long[10];
            for (int placed = 0; placed < 4; placed++) {
                int bid = random.nextInt(10);
                int ask = random.nextInt(10);
                long quantity = 2L + random.nextInt(5);
                buyer.buys(quantity).at(95 + bid);
                bob.on(PERPETUAL).sells(9 - quantity).showing(1).at(95 + ask);
                IntStream.rangeClosed(0, bid).forEach(price -> wanted[price] += quantity);
                IntStream.range(ask, 10).forEach(price -> offered[price] += 9 - quantity);
            }
            long before = buyer.size();
            send.index(PERPETUAL, 100);
            endTheAuction();

            assertThat(IntStream.range(0, 10)
                            .mapToLong(price -> Math.min(wanted[price], offered[price]))
                            .max())
                    .hasValue(buyer.size() - before);
            send.massCancel(alice.session(), 0);
            send.massCancel(bob.session(), 0);
            send.setStatus(PERPETUAL, InstrumentStatus.Halted);
            reopenTheVenue();
        }
    }

    @Test
    void anAccountsBidAndAskCannotMoveThePriceAndThenCancelEachOther() {
        alice.buys(100).at(110);
        bob.sells(100).at(90);
        exchange.session(carol.account(), SPOT, session -> {}).buys(1).at(109);
        carol.replaces(carol.sells(1).at(115), 1, 109);

        endTheAuction();

        alice.hears("filled #1: 100 at 100 as Maker, 0 open, fee 0");
        exchange.expectAsks(SPOT, level(1, 109));
    }

    @Test
    void underVersionFourAnAccountThatMeetsItselfLosesNoMoreOfOneOrderThanOfTheOther() {
        Exchange older = Exchange.foundedOn(4);
        Trader both = older.trader(SPOT, 10_000_000);
        older.send.setStatus(SPOT, InstrumentStatus.Halted);
        older.send.write(new StartAuctionEncoder()::wrapAndApplyHeader).millis(1_000);
        older.send.request(Sender.OPERATOR);
        both.sells(1).at(90);
        older.trader(SPOT, 1).sells(10).at(100);
        both.buys(11).at(110);

        older.send.advance(SECOND);
        older.send.tick();

        both.hears(
                "replaced #2: 10 open at 110, kept place Yes",
                "cancelled #1: 1 SelfTrade",
                "filled #2: 10 at 100 as Taker, 0 open, fee 0");
        both.has(COINS, 1_010, 0);
    }

    @Test
    void aLapsedOrderSetsNoPriceAndStopsWaitForTheOpening() {
        alice.on(PERPETUAL).buys(100).at(100);
        carol.on(PERPETUAL).sells(1).stop(95).at(99);
        send.index(PERPETUAL, 90);
        bob.on(PERPETUAL).sells(5).at(89);
        alice.on(PERPETUAL).buys(5).at(91);

        endTheAuction();

        alice.hears("cancelled #1: 100 MarkMoved", "filled #2: 5 at 90 as Taker, 0 open, fee 0");
        carol.hears("triggered #1: 1 at 99, refusal 0");
    }

    @Test
    void theOpenInterestStaysWithinItsLimit() {
        Trader dave = exchange.trader(PERPETUAL, 10_000_000);
        alice.on(PERPETUAL).buys(15_000).at(100);
        carol.on(PERPETUAL).buys(15_000).at(100);
        bob.on(PERPETUAL).sells(15_000).at(100);
        dave.sells(15_000).at(100);

        endTheAuction();

        dave.hears("cancelled #1: 15000 Unfilled");
    }

    @Test
    void neitherAnOutageNorAStaleIndexLetsAnAuctionEnd() {
        send.advance(20 * SECOND);
        send.tick();
        assertThat(status(SPOT)).isEqualTo(InstrumentStatus.Auction);

        endTheAuction();

        assertThat(status(SPOT)).isEqualTo(InstrumentStatus.Open);
        assertThat(status(PERPETUAL)).isEqualTo(InstrumentStatus.Auction);
    }

    @Test
    void aBookThatIsHaltedWhileCrossedReopensOnlyByAnotherAuction() {
        alice.buys(5).at(101);
        bob.sells(5).at(99);
        send.setStatus(SPOT, InstrumentStatus.Halted);
        endTheAuction();
        send.setStatus(SPOT, InstrumentStatus.Open);
        exchange.expectOperator("rejected: BookCrossed 0");

        reopenTheVenue();
        endTheAuction();

        alice.has(COINS, 1_005, 0);
    }

    @Test
    void aLargeAuctionTakesManyRecordsAndSurvivesASnapshotAndAMassCancel() throws IOException {
        Trader buyer = alice.on(PERPETUAL);
        for (int placed = 0; placed < 2_600; placed++) {
            (placed < 2_400 ? buyer : carol.on(PERPETUAL)).buys(1).at(101);
            bob.on(PERPETUAL).sells(1).at(99);
        }
        buyer.buys(7).at(100);
        endTheAuction();
        assertThat(buyer.size()).isZero();
        exchange.goOnBesideACopy();
        alice.cancels(1);
        alice.isRefused(RejectReason.InstrumentNotOpen);

        send.massCancel(carol.session(), 0); // The count has got as far as her orders.
        while (exchange.core.wantsToProceed()) {
            send.tick();
        }
        send.tick();

        assertThat(buyer.size()).isEqualTo(2_400);
        assertThat(carol.on(PERPETUAL).size()).isEqualTo(200);
        assertThat(status(PERPETUAL)).isEqualTo(InstrumentStatus.Open);
    }

    @Test
    void aPostOnlyOrderThatIsReducedUnderRulesOneIsStillTheMaker() {
        send.alive(Sender.NODE, 2);
        send.activate(1, SPOT);
        exchange.expectOperator("done");
        long bid = alice.buys(5).with(TimeInForce.PostOnly).at(100);
        bob.sells(5).at(100);
        alice.replaces(bid, 4, 100);

        endTheAuction();

        alice.hears("filled #1: 4 at 100 as Maker, 0 open, fee 0");
    }

    /** Carol's bid would pass the limit. Bob's ask then still crosses Dave's, which closes, but only below the price. */
    @Test
    void theLimitOnOpenInterestBringsNoSecondPrice() {
        Trader dave = exchange.trader(PERPETUAL, 10_000_000);
        alice.on(PERPETUAL).buys(10).at(100);
        dave.sells(10).at(100);
        endTheAuction();
        send.setStatus(PERPETUAL, InstrumentStatus.Halted);
        reopenTheVenue();
        alice.on(PERPETUAL).buys(2).at(103);
        bob.on(PERPETUAL).sells(7).at(98);
        carol.on(PERPETUAL).buys(5).at(102);
        dave.buys(5).at(99);
        dave.hears("accepted #2: Buy 5 at 99");
        send.setLimits(PERPETUAL, 0, 12, 12);

        endTheAuction();

        bob.hears("filled #1: 2 at 100 as Taker, 5 open, fee 0", "cancelled #1: 5 Unfilled");
        exchange.expectBids(PERPETUAL, level(5, 99));
        assertThat(status(PERPETUAL)).isEqualTo(InstrumentStatus.Open);
    }

    @Test
    void noUpdateGivesAnIcebergsReserveAwayBeforeItTrades() {
        alice.buys(500).showing(10).at(100);
        bob.sells(30).at(100);
        send.tick();
        exchange.expectFeed(SPOT, "auction: 10 at 100, imbalance -20");

        endTheAuction();

        assertThat(exchange.heard(Channel.FEED, SPOT)).contains("auction: 30 at 100, imbalance 0");
        alice.has(COINS, 1_030, 0);
    }

    private void endTheAuction() {
        send.advance(SECOND);
        send.tick();
    }

    private void reopenTheVenue() {
        send.write(new StartAuctionEncoder()::wrapAndApplyHeader).millis(1_000);
        send.request(Sender.OPERATOR);
    }

    private InstrumentStatus status(int book) {
        return exchange.core.instrument(book).status();
    }
}
