package meridian.core;

import static meridian.core.fixture.Exchange.PERPETUAL;
import static meridian.core.fixture.Exchange.SPOT;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Sender;
import meridian.core.fixture.Trader;
import meridian.core.view.OwnOrderView;
import meridian.core.view.OwnOrders;
import meridian.core.view.SessionView;
import meridian.protocol.Channel;
import meridian.protocol.sbe.CancelAccountOrderEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.MassCancelEncoder;
import meridian.protocol.sbe.NodeAliveEncoder;
import meridian.protocol.sbe.OpenSessionEncoder;
import meridian.protocol.sbe.OrderStatus;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.ReplaceAccountOrderEncoder;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.SetVersionEncoder;
import meridian.protocol.sbe.TimeInForce;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class TagsTest {
    private static final long SECOND = 1_000_000_000;

    private Exchange exchange = new Exchange(2);
    private Trader alice = exchange.trader(SPOT, 1_000_000);
    private Trader alicesOther = exchange.session(alice.account(), SPOT, session -> {});
    private Trader bob = exchange.trader(SPOT, 1_000_000);

    @Test
    void aRepeatFromAnySessionNamesTheFirstOrderEvenOnAHaltedBook() {
        long first = alice.buys(5).tagged("a").at(99);
        long orderId = exchange.send.sequence();
        bob.buys(5).tagged("a").at(99);
        bob.hears("accepted #1: Buy 5 at 99");
        alice.buys(5).tagged("A").at(99);
        alice.hears("accepted #2: Buy 5 at 99");

        exchange.send.setStatus(SPOT, InstrumentStatus.Halted);
        alicesOther.buys(5).tagged("a").at(99);
        alicesOther.hears("rejected: DuplicateTag " + orderId);
        exchange.expectBreach(alice.session(), first);
    }

    @Test
    void underVersionFourATagOutlivesItsOrderByTwoMinutesInWhichTheVenueRuns() {
        exchange = Exchange.foundedOn(4);
        alice = exchange.trader(SPOT, 1_000_000);
        bob = exchange.trader(SPOT, 1_000_000);
        bob.sells(2).at(100);
        alice.buys(5).tagged("a").atMarket();
        exchange.send.advance(3_600 * SECOND);
        exchange.send.tick();
        tickFor(120);

        OwnOrderView ended = tagged(exchange.core, "a");
        assertThat(List.of(ended.quantity(), ended.filledQuantity(), ended.filledValue()))
                .containsExactly(5L, 2L, 200L);
        assertThat(ended.status()).isEqualTo(OrderStatus.Cancelled);

        tickFor(1);
        assertThat(tagged(exchange.core, "a")).isNull();
        alice.buys(5).tagged("a").at(99);
        alice.hears("accepted #2: Buy 5 at 99");
    }

    @Test
    void underVersionFiveARejectedOrderTakesNoTag() {
        foundOnVersionFive();
        alice.buys(5).tagged("a").at(121);
        alice.isRefused(RejectReason.OutsidePriceBand, 120, 121);
        alice.buys(5).tagged("a b").at(99);
        alice.isRefused(RejectReason.InvalidField, 0, 0);
        alice.buys(5).extended(order -> order.tag(1, (byte) 'a')).at(99);
        alice.isRefused(RejectReason.InvalidField);
        alice.buys(5).tagged("a").at(99);
        alice.hears("accepted #4: Buy 5 at 99");
    }

    @Test
    void tagsAndTheirQueueSurviveASnapshot() throws IOException {
        String longest = "~!0123456789abcdefghijklmnopqrstuvw~";
        alice.buys(5).tagged(longest).at(99);
        alice.cancels(alice.buys(5).tagged("ended").at(99));
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        exchange.core.writeSnapshot(bytes);

        Core loaded = Core.readSnapshot(
                new ByteArrayInputStream(bytes.toByteArray()), (channel, key, number, message, offset, length) -> {});

        loaded.verify();
        assertThat(tagged(loaded, longest))
                .isEqualTo(tagged(exchange.core, longest))
                .extracting(OwnOrderView::tag)
                .isEqualTo(longest);
        assertThat(tagged(loaded, "ended")).isNotNull().isEqualTo(tagged(exchange.core, "ended"));
    }

    @Test
    void anotherSessionOfTheAccountReplacesAndCancelsByTag() {
        alice.buys(5).tagged("a").at(99);

        exchange.send
                .write(new ReplaceAccountOrderEncoder()::wrapAndApplyHeader)
                .tag("a")
                .price(98);
        exchange.send.request(alicesOther.session());
        alice.hears("replaced #1: 5 open at 98, kept place No");
        alicesOther.hears("done for #1 of session " + alice.session());

        cancel(alicesOther, request -> request.tag("a").instrumentId((short) PERPETUAL));
        alicesOther.isRefused(RejectReason.UnknownOrder);
        cancel(alicesOther, request -> request.tag("a"));
        alice.hears("cancelled #1: 5 Requested");
        cancel(alice, request -> request.tag("a"));
        alice.isRefused(RejectReason.UnknownOrder);
    }

    @Test
    void anotherAccountCannotNameAnOrder() {
        long order = alice.buys(5).tagged("a").at(99);

        cancel(bob, request -> request.tag("a"));
        bob.isRefused(RejectReason.UnknownOrder);
        cancel(bob, request -> request.sessionId(alice.session()).orderRef(order));
        bob.isRefused(RejectReason.UnknownOrder);
        assertThat(exchange.core.ownOrders().find(bob.account(), alice.session(), order))
                .isNull();
        assertThat(exchange.core
                        .ownOrders()
                        .list(bob.account(), 0, new OwnOrders.Place(alice.session(), SPOT, 0, 0), 10))
                .isNull();
    }

    @Test
    void aMassCancelOfTheAccountTellsEachSessionOfItsOwn() {
        alice.buys(5).at(99);
        alicesOther.buys(6).at(99);
        bob.buys(7).at(99);

        exchange.send.write(new MassCancelEncoder()::wrapAndApplyHeader).wholeAccount(Flag.Yes);
        exchange.send.request(alicesOther.session());

        alice.hears("cancelled #1: 5 MassCancel");
        alicesOther.hears("cancelled #1: 6 MassCancel", "mass cancelled 2");
        bob.hears();
    }

    @ParameterizedTest
    @ValueSource(ints = {30, 600})
    void aListGoesOnAfterAnOrderThatHasGone(int orders) {
        for (int order = 0; order < orders; order++) {
            (order % 2 == 0 ? alice : alicesOther)
                    .on(order % 3 == 0 ? SPOT : PERPETUAL)
                    .buys(1)
                    .at(99);
        }
        OwnOrders own = exchange.core.ownOrders();
        var place = new OwnOrders.Place(0, 0, 0, 0);
        List<OwnOrderView> whole = own.list(alice.account(), 0, place, 1_000);
        assertThat(own.list(alice.account(), SPOT, place, 1_000)).hasSize(orders / 3);

        List<OwnOrderView> paged = new ArrayList<>();
        for (var page = own.list(alice.account(), 0, place, 7);
                !page.isEmpty();
                page = own.list(alice.account(), 0, place, 7)) {
            paged.addAll(page);
            OwnOrderView last = page.get(page.size() - 1);
            place = new OwnOrders.Place(last.sessionId(), last.instrumentId(), last.orderId(), last.orderRef());
            if (paged.size() % 2 == 0) {
                exchange.send.cancel(last.sessionId(), last.orderRef());
            }
        }

        assertThat(paged).hasSize(orders).isEqualTo(whole);
    }

    @Test
    void aReadOnlyKeyCanMakeNoRequest() {
        Trader reader = exchange.session(
                alice.account(), SPOT, session -> session.readOnly(Flag.Yes).keyNonce(7));
        alice.buys(5).tagged("a").at(99);

        reader.buys(5).at(99);
        reader.isRefused(RejectReason.NotPermitted);
        cancel(reader, request -> request.tag("a"));
        reader.isRefused(RejectReason.NotPermitted);
        assertThat(exchange.core.apiKeys(alice.account()))
                .extracting(SessionView::id)
                .containsExactly(reader.session());
    }

    @Test
    void aSessionIsReadOnlyEvenIfItsRequestEndsWithThatField() {
        exchange.send.session(99, SessionKind.Trader, alice.account()).readOnly(Flag.Yes);
        exchange.send.message().putShort(0, (short) OpenSessionEncoder.keyNonceEncodingOffset());
        exchange.send.request(Sender.OPERATOR);

        assertThat(exchange.core.session(99).readOnly()).isTrue();
    }

    @Test
    void underVersionFiveAStalledSessionsTagOutlastsAnyTimeAndItsAccountsOtherOrders() throws IOException {
        foundOnVersionFive();
        bob.sells(10).at(100);
        alice.buys(5).tagged("a").atMarket();
        long orderId = exchange.send.sequence();
        tickFor(305);
        exchange.goOnBesideACopy();
        for (int count = 0; count <= 4_096; count++) {
            alicesOther
                    .buys(1)
                    .with(TimeInForce.ImmediateOrCancel)
                    .tagged("b" + count)
                    .at(99);
        }
        tickFor(610);
        exchange.goOnBesideACopy();

        alice.buys(5).tagged("a").atMarket();

        alice.hears("rejected: DuplicateTag " + orderId);
        assertThat(tagged(exchange.core, "b0")).isNull();
        assertThat(tagged(exchange.core, "b1")).isNotNull();
    }

    @Test
    void untilVersionFiveIsFinalATagLastsNoLongerThanARollbackCouldBear() {
        exchange = Exchange.foundedOn(4);
        exchange.send.write(new NodeAliveEncoder()::wrapAndApplyHeader).newestVersion(5);
        exchange.send.service(Sender.NODE);
        exchange.send.write(new SetVersionEncoder()::wrapAndApplyHeader).clusterVersion(5);
        exchange.send.request(Sender.OPERATOR);
        exchange.expectOperator("done");
        alice = exchange.trader(SPOT, 1_000_000);
        alice.cancels(alice.buys(5).tagged("a").at(99));

        tickFor(121);

        assertThat(tagged(exchange.core, "a")).isNull();
    }

    @Test
    void underVersionFiveABusySessionsTagLastsFiveMinutes() {
        foundOnVersionFive();
        expectADuplicateAfterOtherOrdersAnd(300);
    }

    @Test
    void noAgeEndsATagWhileThereIsRoom() {
        expectADuplicateAfterOtherOrdersAnd(3_600);
    }

    private void expectADuplicateAfterOtherOrdersAnd(int seconds) {
        for (int count = 0; count <= 4_096; count++) {
            alice.buys(1)
                    .with(TimeInForce.ImmediateOrCancel)
                    .tagged("a" + count)
                    .at(99);
        }
        tickFor(seconds);

        alice.buys(1).tagged("a0").at(99);

        assertThat(exchange.heard(Channel.RESPONSE, alice.session()))
                .singleElement()
                .asString()
                .contains("DuplicateTag");
    }

    /** A heap of 1 MB keeps 102. */
    @Test
    void whenVersionFiveCanKeepNoMoreTheSessionWithMostLosesItsOldest() {
        foundOnVersionFive();
        alice.cancels(alice.buys(5).tagged("a").at(99));
        for (int count = 0; count < 110; count++) {
            alicesOther.cancels(alicesOther.buys(1).tagged("b" + count).at(99));
        }
        exchange.send.alive(Sender.NODE, 2, 1);

        tickFor(305);

        assertThat(Stream.of("a", "b8", "b9").filter(tag -> tagged(exchange.core, tag) != null))
                .containsExactly("a", "b9");
    }

    private void foundOnVersionFive() {
        exchange = Exchange.foundedOn(5);
        alice = exchange.trader(SPOT, 1_000_000);
        alicesOther = exchange.session(alice.account(), SPOT, session -> {});
        bob = exchange.trader(SPOT, 1_000_000);
    }

    private void cancel(Trader sender, Consumer<CancelAccountOrderEncoder> name) {
        name.accept(exchange.send.write(new CancelAccountOrderEncoder()::wrapAndApplyHeader));
        exchange.send.request(sender.session());
    }

    private OwnOrderView tagged(Core core, String tag) {
        return core.ownOrders().tagged(alice.account(), Arrays.copyOf(tag.getBytes(StandardCharsets.US_ASCII), 36));
    }

    private void tickFor(int seconds) {
        for (int second = 0; second < seconds; second++) {
            exchange.send.advance(SECOND);
            exchange.send.tick();
        }
    }
}
