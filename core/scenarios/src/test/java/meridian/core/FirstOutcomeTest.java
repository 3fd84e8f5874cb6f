package meridian.core;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static meridian.core.fixture.Exchange.SPOT;
import static meridian.core.fixture.Exchange.level;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Sender;
import meridian.core.fixture.Trader;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.ShedTaggedEncoder;
import meridian.protocol.sbe.TimeInForce;
import meridian.protocol.sbe.TriggerKind;
import org.junit.jupiter.api.Test;

class FirstOutcomeTest {
    private final Exchange exchange = new Exchange(2);
    private final Sender send = exchange.send;
    private final Trader alice = exchange.trader(SPOT, 1_000);
    private final Trader alicesOther = exchange.session(alice.account(), SPOT, session -> {});
    private long nonces;

    @Test
    void aCopyGetsTheSameRejectionAndFiguresFromAnySessionAndAfterASnapshot() throws IOException {
        alice.buys(20).tagged("a").at(99);
        alice.isRefused(RejectReason.InsufficientFunds, 1_000, 1_980);
        send.deposit(alice.account(), Exchange.DOLLARS, 5_000);
        exchange.goOnBesideACopy();

        alicesOther.buys(20).tagged("a").at(99);

        alicesOther.isRefused(RejectReason.InsufficientFunds, 1_000, 1_980);
        exchange.expectBids(SPOT);
    }

    @Test
    void soDoesOneOfAnOrderThatWasLateOrShedOrMetAHaltedBook() {
        alice.buys(1).tagged("late").with(order -> order.deadline(1)).at(99);
        send.write(new ShedTaggedEncoder()::wrapAndApplyHeader).tag("shed");
        send.request(alice.session());
        send.setStatus(SPOT, InstrumentStatus.Halted);
        alice.buys(1).tagged("halted").at(99);
        send.setStatus(SPOT, InstrumentStatus.Open);

        expectOfACopy("late", RejectReason.DeadlinePassed);
        expectOfACopy("shed", RejectReason.Overloaded);
        expectOfACopy("halted", RejectReason.InstrumentNotOpen);
    }

    @Test
    void soDoesOneOfAnOrderThatPassedItsRateLimit() {
        Trader slow = exchange.session(
                alice.account(), SPOT, session -> session.ordersPerSecond(1).burst(1));
        slow.buys(1).with(TimeInForce.ImmediateOrCancel).at(99);
        slow.buys(1).tagged("a").at(99);
        send.advance(SECONDS.toNanos(5));

        expectOfACopy("a", RejectReason.RateLimit);
    }

    @Test
    void soDoesOneOfAnOrderForWhichThereWasNoRoom() {
        send.alive(Sender.NODE, 2, 1);
        expectOfACopy("a", RejectReason.VenueFull);
        send.alive(Sender.NODE, 2, 4_096);

        expectOfACopy("a", RejectReason.VenueFull);
    }

    @Test
    void aCopyOfAnAcceptedOrderNamesItHoweverLateOrUnwelcomeItIs() {
        alice.buys(1).tagged("a").at(99);
        String duplicate = "rejected: DuplicateTag " + send.sequence();

        alice.buys(1).tagged("a").with(order -> order.deadline(1)).at(99);
        alice.hears(duplicate);
        send.write(new ShedTaggedEncoder()::wrapAndApplyHeader).tag("a");
        send.request(alice.session());
        alice.hears(duplicate);
    }

    @Test
    void aKeyThatMayOnlyReadCannotUseUpItsAccountsTags() {
        Trader reader = exchange.session(alice.account(), SPOT, session -> session.readOnly(Flag.Yes));
        reader.buys(1).tagged("a").at(99);
        reader.isRefused(RejectReason.NotPermitted);

        alice.buys(1).tagged("a").at(99);

        exchange.expectBids(SPOT, level(1, 99));
    }

    @Test
    void aCopyThatOutlivesTheMemoryOfItsRejectionStillDoesNotExecute() {
        long madeMillis = NANOSECONDS.toMillis(send.nowNanos());
        send.alive(Sender.NODE, 2, 1);
        send.tick();
        for (int count = 0; count < 600; count++) {
            alice.buys(0).tagged("b" + count).at(99);
            if (count == 300) {
                // Only a rejection for which the account had no place is forgotten within five minutes.
                buyOnce("a", 20, madeMillis + 1_000);
                alice.isRefused(RejectReason.VenueFull);
            }
        }
        send.alive(Sender.NODE, 2, 4_096);
        send.deposit(alice.account(), Exchange.DOLLARS, 5_000);
        send.advance(SECONDS.toNanos(30));

        buyOnce("a", 20, madeMillis + 2_000);
        alice.isRefused(RejectReason.TagForgotten);

        buyOnce("fresh", 3, NANOSECONDS.toMillis(send.nowNanos()));
        exchange.expectBids(SPOT, level(3, 99));
    }

    @Test
    void aStopOfEitherKindWaitsForThePriceToMoveToItsTrigger() {
        assertThat(kindOfABuyAt(105)).isEqualTo(TriggerKind.Stop);
        assertThat(kindOfABuyAt(95)).isEqualTo(TriggerKind.TakeProfit);
    }

    private TriggerKind kindOfABuyAt(long trigger) {
        long orderRef = alice.buys(1)
                .extended(order -> order.triggerKind(TriggerKind.Either).triggerPrice(trigger))
                .at(trigger);
        return exchange.core
                .ownOrders()
                .find(alice.account(), alice.session(), orderRef)
                .conditions()
                .triggerKind();
    }

    private void buyOnce(String tag, long quantity, long madeMillis) {
        alice.buys(quantity).tagged(tag).order().price(99);
        send.requestOnce(alice.session(), ++nonces, madeMillis);
    }

    private void expectOfACopy(String tag, RejectReason reason) {
        alice.buys(1).tagged(tag).at(99);
        alice.isRefused(reason);
        exchange.expectBids(SPOT);
    }
}
