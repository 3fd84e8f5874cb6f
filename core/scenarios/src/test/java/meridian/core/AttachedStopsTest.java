package meridian.core;

import static meridian.core.fixture.Exchange.PERPETUAL;
import static meridian.protocol.sbe.Attachment.Order;
import static meridian.protocol.sbe.Attachment.Position;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Sender;
import meridian.core.fixture.Trader;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.ReplaceStopEncoder;
import org.junit.jupiter.api.Test;

/** Stops that are attached to an order or a position, and stops that trail. The mark begins at 100. */
class AttachedStopsTest {
    private final Exchange exchange = new Exchange(2);
    private final Sender send = exchange.send;
    private final Trader alice = exchange.trader(PERPETUAL, 10_000);
    private final Trader bob = exchange.trader(PERPETUAL, 1_000_000);

    @Test
    void aStopLossEndsWhenATakeProfitClosesThePosition() {
        aliceBuysTen();
        alice.sells(10).attachedTo(Position).stop(98).atMarket();
        alice.sells(10).attachedTo(Position).takeProfit(102).atMarket();
        bob.buys(10).at(101);

        moveTo(102);

        assertThat(alice.size()).isZero();
        assertThat(exchange.core.openOrders()).isZero();
    }

    @Test
    void aPairForOnePartOfAPositionClosesItOnce() {
        aliceBuysTen();
        alice.sells(3).attachedTo(Position).stop(98).atMarket();
        alice.sells(3).attachedTo(Position).takeProfit(102).pairedWith(-1).atMarket();
        bob.buys(3).at(101);

        moveTo(102);

        assertThat(alice.size()).isEqualTo(7);
        assertThat(exchange.core.openOrders()).isZero();
    }

    @Test
    void cancellingOneOfSuchAPairLeavesTheOther() {
        aliceBuysTen();
        alice.sells(3).attachedTo(Position).stop(98).atMarket();
        alice.sells(3).attachedTo(Position).takeProfit(102).pairedWith(2).atMarket();

        alice.cancels(3);

        alice.hears("cancelled #3: 3 Requested");
    }

    @Test
    void itAlsoEndsWhenThePositionChangesSides() {
        aliceBuysTen();
        alice.sells(10).attachedTo(Position).stop(98).atMarket();
        bob.buys(15).at(100);

        alice.sells(15).at(100);

        alice.hears(
                "accepted #3: Sell 15 at 100",
                "filled #3: 15 at 100 as Taker, 0 open, fee 0",
                "cancelled #2: 10 PositionClosed");
    }

    @Test
    void noneOfAPositionsStopsCanTriggerBeforeTheLastHasBeenJudged() {
        aliceBuysTen();
        bob.buys(10).at(101);
        alice.sells(10).attachedTo(Order).takeProfit(102).atMarket();
        moveTo(102);

        alice.sells(10).attachedTo(Position).withStops(1).stop(98).atMarket();

        alice.hears("rejected: WouldTrigger 1", "cancelled #2: 10 ParentEnded");
        assertThat(alice.size()).isEqualTo(10);
        assertThat(exchange.core.openOrders()).isEqualTo(1);
    }

    @Test
    void theLastOnesOwnRejectionTakesTheOthersAway() {
        aliceBuysTen();
        alice.sells(10).attachedTo(Order).takeProfit(102).atMarket();

        alice.sells(10).attachedTo(Position).withStops(1).stop(105).atMarket();

        alice.hears("rejected: WouldTrigger 0", "cancelled #2: 10 ParentEnded");
    }

    @Test
    void norIsTheLastAcceptedWithoutThem() {
        aliceBuysTen();
        alice.sells(0).attachedTo(Order).takeProfit(102).atMarket();

        alice.sells(10).attachedTo(Position).withStops(1).stop(98).atMarket();

        alice.isRefused(RejectReason.UnknownOrder);
    }

    @Test
    void togetherTheyAreArmedAndEndWithThePosition() throws IOException {
        aliceBuysTen();
        bob.buys(10).at(101);
        alice.sells(10).attachedTo(Order).takeProfit(102).atMarket();
        alice.sells(10).attachedTo(Position).withStops(1).stop(98).atMarket();
        exchange.goOnBesideACopy();

        moveTo(102);

        assertThat(alice.size()).isZero();
        assertThat(exchange.core.openOrders()).isZero();
    }

    @Test
    void noReplaceTakesAnOrderPastItsOwnStop() {
        alice.sells(10).attachedTo(Order).stop(96).atMarket();
        alice.buys(10).withStops(1).at(98);

        alice.replaces(2, 10, 96);
        alice.isRefused(RejectReason.WouldTrigger, 96, 96);

        send.write(new ReplaceStopEncoder()::wrapAndApplyHeader)
                .orderRef(1)
                .quantity(10)
                .triggerPrice(98)
                .deadline(Long.MAX_VALUE);
        send.request(alice.session());
        alice.isRefused(RejectReason.WouldTrigger, 98, 98);
    }

    @Test
    void itNeedsAPosition() {
        alice.sells(10).attachedTo(Position).stop(98).atMarket();

        alice.isRefused(RejectReason.WouldNotReduce);
    }

    @Test
    void anOrdersStopsSleepUntilItFills() throws IOException {
        alice.sells(10).attachedTo(Order).takeProfit(101).atMarket();
        alice.buys(10).withStops(1).at(99);
        exchange.goOnBesideACopy();
        moveTo(102);
        alice.hears();
        moveTo(99);
        bob.sells(10).at(99);
        bob.buys(10).at(100);

        moveTo(101);

        assertThat(alice.size()).isZero();
        assertThat(exchange.core.openOrders()).isZero();
    }

    @Test
    void theyEndWithAnOrderThatNeverFilled() {
        alice.sells(10).attachedTo(Order).stop(95).atMarket();
        alice.buys(10).withStops(1).at(99);

        alice.cancels(2);

        alice.hears("cancelled #2: 10 Requested", "cancelled #1: 10 ParentEnded");
    }

    @Test
    void anOrderIsNotAcceptedWithoutAllOfItsStops() {
        alice.sells(10).attachedTo(Order).takeProfit(105).atMarket();
        alice.sells(10).attachedTo(Order).stop(-1).atMarket();
        alice.hears("rejected: InvalidTriggerPrice 0", "cancelled #1: 10 ParentEnded");

        alice.buys(10).withStops(2).at(99);

        alice.isRefused(RejectReason.UnknownOrder);
    }

    @Test
    void aStopLossAboveItsOrdersPriceIsRefused() {
        alice.sells(10).attachedTo(Order).stop(99).atMarket();

        alice.buys(10).withStops(1).at(97);

        alice.hears("rejected: WouldTrigger 0", "cancelled #1: 10 ParentEnded");
    }

    @Test
    void aStopThatActsCancelsTheRestOfItsOrder() {
        alice.sells(10).attachedTo(Order).takeProfit(101).atMarket();
        alice.buys(10).withStops(1).at(100);
        bob.sells(4).at(100);
        bob.buys(4).at(99);

        moveTo(101);

        assertThat(alice.size()).isZero();
        exchange.expectBids(PERPETUAL);
    }

    @Test
    void aStopThatIsAParentStillTriggers() {
        alice.sells(10).attachedTo(Order).stop(95).atMarket();
        alice.buys(10).stop(101).withStops(1).atMarket();
        bob.sells(10).at(101);

        moveTo(101);

        assertThat(alice.size()).isEqualTo(10);
    }

    @Test
    void aTrailingStopTriggersAtItsDistanceFromTheBestMark() throws IOException {
        aliceBuysTen();
        alice.sells(10).attachedTo(Position).trailing(3).atMarket();
        moveTo(106);
        exchange.goOnBesideACopy();
        bob.buys(10).at(102);
        moveTo(104);
        assertThat(alice.size()).isEqualTo(10);

        moveTo(103);

        assertThat(alice.size()).isZero();
    }

    @Test
    void aLaterOneKnowsNothingOfAnEarlierPeak() {
        bob.sells(1).trailing(9).atMarket();
        moveTo(106);
        moveTo(101);
        bob.sells(1).trailing(2).atMarket();

        assertThat(triggerOfBobs(1)).isEqualTo(97);
        assertThat(triggerOfBobs(2)).isEqualTo(99);
        moveTo(104);
        assertThat(triggerOfBobs(1)).isEqualTo(97);
        assertThat(triggerOfBobs(2)).isEqualTo(102);
        moveTo(108);
        assertThat(triggerOfBobs(1)).isEqualTo(99);
        assertThat(triggerOfBobs(2)).isEqualTo(106);
    }

    private long triggerOfBobs(long orderRef) {
        return exchange.core
                .ownOrders()
                .find(bob.account(), bob.session(), orderRef)
                .conditions()
                .trailingTrigger();
    }

    private void aliceBuysTen() {
        bob.sells(10).at(100);
        alice.buys(10).at(100);
    }

    /** A unit at a time, so that no price is suspect. */
    private void moveTo(long mark) {
        while (exchange.core.markPrice(PERPETUAL) != mark) {
            long now = exchange.core.markPrice(PERPETUAL);
            send.index(PERPETUAL, now + Long.signum(mark - now));
        }
    }
}
