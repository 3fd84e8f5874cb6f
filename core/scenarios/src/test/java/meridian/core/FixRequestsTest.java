package meridian.core;

import static java.util.concurrent.TimeUnit.SECONDS;
import static meridian.core.fixture.Exchange.SPOT;
import static meridian.core.fixture.Exchange.level;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Maker;
import meridian.core.fixture.Sender;
import meridian.core.fixture.Trader;
import meridian.protocol.Channel;
import meridian.protocol.Envelope;
import meridian.protocol.FixedTerms;
import meridian.protocol.PasswordMark;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.CancelOrderEncoder;
import meridian.protocol.sbe.ClearingLogonEncoder;
import meridian.protocol.sbe.ClearingResumeEncoder;
import meridian.protocol.sbe.ExtendedOrderEncoder;
import meridian.protocol.sbe.FixOrderReportDecoder;
import meridian.protocol.sbe.FixRequestEncoder;
import meridian.protocol.sbe.FixRequestKind;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.OrderType;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.ReplaceStopEncoder;
import meridian.protocol.sbe.ReserveClearingNumberEncoder;
import meridian.protocol.sbe.ShedEncoder;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import meridian.protocol.sbe.TimelineCause;
import meridian.protocol.sbe.TriggerKind;
import meridian.protocol.sbe.TriggerSource;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FixRequestsTest {
    private final Exchange exchange = new Exchange(2);
    private final Sender send = exchange.send;
    private final Trader alice = exchange.trader(SPOT, 100_000);
    private final Trader bob = exchange.trader(SPOT, 100_000);
    private int book = SPOT;
    private long logon;
    private long msgSeqNum = 1;

    @BeforeEach
    void logOnFirst() {
        logOn(1, Flag.No);
        hears("logon Yes: received 0, origin 0");
    }

    @Test
    void aReplaceRenamesItsOrderAndEveryNameTellsHowItEnded() throws IOException {
        buy("a", 5, 98);
        hears("Accepted a/: 0 filled and 5 open of 5, refusal 0");
        bob.sells(2).at(99);
        replace("b", "a", 6, 99);
        hears("Replaced b/a: 0 filled and 6 open of 6, refusal 0", "Filled b/: 2 filled and 4 open of 6, refusal 0");
        replace("c", "b", 5, 99);
        hears("Replaced c/b: 2 filled and 3 open of 5, refusal 0");
        cancel("d", "c");
        hears("Cancelled d/c: 2 filled and 0 open of 5, refusal 0");

        write(FixRequestKind.Status, "", "a");
        send.request(alice.session());
        hears("Status /a: 2 filled and 0 open of 5, refusal 0");

        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        exchange.core.writeSnapshot(bytes);
        List<Long> filled = new ArrayList<>();
        Core loaded = Core.readSnapshot(
                new ByteArrayInputStream(bytes.toByteArray()), (channel, key, number, message, offset, length) -> {
                    if (channel == Channel.CLEARING) {
                        filled.add(new FixOrderReportDecoder()
                                .wrapAndApplyHeader(message, offset, new MessageHeaderDecoder())
                                .filledQuantity());
                    }
                });
        write(FixRequestKind.Status, "", "a");
        loaded.onRecord(
                send.sequence() + 1,
                send.nowNanos(),
                RecordKind.REQUEST,
                alice.session(),
                send.message(),
                0,
                send.length());
        loaded.verify();
        assertThat(filled).containsExactly(2L);
    }

    @Test
    void theNameOfTheCancelOrTheReplaceThatEndsAnOrderFindsIt() {
        buy("a", 5, 99);
        bob.sells(2).at(99);
        replace("b", "a", 2, 99);
        hears("Cancelled b/a: 2 filled and 0 open of 5, refusal 0");
        buy("c", 3, 98);
        cancel("d", "c");

        askFor("b");
        hears("Status /b: 2 filled and 0 open of 5, refusal 0");
        askFor("d");
        hears("Status /d: 0 filled and 0 open of 3, refusal 0");
    }

    @Test
    void butACancelTakesNoNameFromAnotherOrderAndIsNotRefusedForIt() {
        buy("a", 5, 98);
        buy("b", 3, 98);
        cancel("a", "b");
        hears("Cancelled a/b: 0 filled and 0 open of 3, refusal 0");

        askFor("a");
        hears("Status /a: 0 filled and 5 open of 5, refusal 0");
    }

    private void askFor(String clOrdId) {
        write(FixRequestKind.Status, "", clOrdId);
        send.request(alice.session());
    }

    @Test
    void allNamesOfAnOrderAreForgottenOnceEnoughOthersHaveFollowed() {
        buy("a", 5, 98);
        replace("b", "a", 6, 97);
        cancel("c", "b");
        overflowTheMemory();
        buy("b", 1, 98);
        replace("a", "b", 2, 98);
        hears("Replaced a/b: 0 filled and 2 open of 2, refusal 0");
    }

    @Test
    void aResentCopyOfARejectedOrderIsRejectedAgainThoughItCouldNowFill() {
        buy("a", 5_000, 99);
        hears(refused("a/", RejectReason.InsufficientFunds));
        send.deposit(alice.account(), Exchange.DOLLARS, 1_000_000);

        resendBuy("a", 5_000, send.nowNanos() + 1);

        hears(refused("a/", RejectReason.InsufficientFunds));
        exchange.expectBids(SPOT);
    }

    @Test
    void soIsOneThatWasShedOrThatTheFrontEndCouldNotRead() {
        write(FixRequestKind.NewOrder, "shed", "");
        carry(new ShedEncoder());
        send.request(alice.session());
        write(FixRequestKind.NewOrder, "unlisted", "").faultyTag(55);
        send.request(alice.session());

        resendBuy("shed", 5, 0);
        hears(refused("shed/", RejectReason.Overloaded));
        resendBuy("unlisted", 5, 0);
        hears(refused("unlisted/", RejectReason.InvalidField));
    }

    @Test
    void oneThatTheVenueHasNoRoomToRememberLeavesItsOrderUndecided() {
        send.alive(Sender.NODE, 2, 1);
        send.tick();
        for (int count = 0; count < 300; count++) {
            buy("earlier" + count, 1, 0);
        }

        buy("a", 5, 99);
        hears(refused("a/", RejectReason.VenueFull).replace("Refused", "Undecided"));

        send.alive(Sender.NODE, 2, 4_096);
        send.tick();
        buy("a", 5, 99);
        hears(refused("a/", RejectReason.VenueFull));
    }

    @Test
    void aRejectedReplaceStillNamesItsOrder() throws IOException {
        buy("a", 5, 98);
        replace("b", "a", 5_000, 99);
        replace("c", "b", 6_000, 99);
        hears("Refused c/b: 0 filled and 5 open of 5, refusal " + RejectReason.InsufficientFunds.value());
        exchange.goOnBesideACopy();

        cancel("d", "c");

        exchange.expectBids(SPOT);
    }

    @Test
    void alsoOneThatHasBeenFilled() {
        buy("a", 5, 98);
        bob.sells(5).at(98);
        replace("b", "a", 6, 98);

        cancel("c", "b");

        hears("Refused c/b: 5 filled and 0 open of 5, refusal " + RejectReason.UnknownOrder.value());
    }

    @Test
    void anOrderOfAnotherSessionIsDescribedAsItStands() {
        exchange.session(alice.account(), SPOT, session -> {})
                .buys(5)
                .tagged("a")
                .at(98);

        cancel("b", "a");

        hears("Refused b/a: 0 filled and 5 open of 5, refusal " + RejectReason.NotPermitted.value());
        exchange.expectBids(SPOT, level(5, 98));
    }

    @Test
    void soIsARejectedReplace() {
        buy("a", 5, 98);
        replace("b", "a", 5_000, 99);
        send.deposit(alice.account(), Exchange.DOLLARS, 1_000_000);

        replace("b", "a", 5_000, 99);

        hears("Refused b/a: 0 filled and 5 open of 5, refusal " + RejectReason.InsufficientFunds.value());
        exchange.expectBids(SPOT, level(5, 98));
    }

    @Test
    void anOldCopyOfAFilledOrderIsToldOfItOrElseThatItsFateIsNotKnown() {
        bob.sells(5).at(99);
        buy("a", 5, 99);
        buy("rejected", 5_000, 99);
        long deadline = send.nowNanos() + 1;
        send.advance(SECONDS.toNanos(86_400));
        overflowTheMemory();

        resendBuy("a", 5, deadline);
        hears("Status a/: 5 filled and 0 open of 5, refusal " + RejectReason.DuplicateTag.value());
        resendBuy("rejected", 5, deadline);
        hears(refused("rejected/", RejectReason.TagForgotten));
    }

    @Test
    void aCopyThatIsLateButNewerThanAnythingForgottenIsRejectedForThat() {
        overflowTheMemory();
        send.advance(SECONDS.toNanos(600));

        resendBuy("a", 5, send.nowNanos() - SECONDS.toNanos(300));

        hears(refused("a/", RejectReason.DeadlinePassed));
    }

    @Test
    void aCopyIsToldOfItsOrderEvenIfItWasShed() {
        buy("a", 5, 98);
        write(FixRequestKind.NewOrder, "a", "").resent(Flag.Yes);
        carry(new ShedEncoder());
        send.request(alice.session());
        hears("Status a/: 0 filled and 5 open of 5, refusal " + RejectReason.DuplicateTag.value());

        write(FixRequestKind.NewOrder, "b", "");
        carry(new ShedEncoder());
        send.request(alice.session());
        hears("Refused b/: 0 filled and 0 open of 0, refusal " + RejectReason.Overloaded.value());
        exchange.expectBids(SPOT, level(5, 98));
    }

    @Test
    void neitherAnEarlierConnectionNorAnEarlierNumberCanTrade() {
        buy("a", 5, 98);
        long earlier = logon;
        logOn(9, Flag.No);
        hears("logon Yes: received 2, origin 0");
        msgSeqNum = 1;
        buy("b", 5, 98);
        alice.isRefused(RejectReason.LoginEnded);
        logon = earlier;
        buy("c", 5, 98);
        alice.isRefused(RejectReason.LoginEnded);
        hears();
        exchange.expectBids(SPOT, level(5, 98));
    }

    @Test
    void anOrderThatDoesNotWaitCanBeReplacedOnlyByAStopWhoseTriggerHasBeenReached() {
        expectTheLastTradeToDecideAReplace(FixedTerms.bit(TriggerSource.Mark));
    }

    @Test
    void suchAReplaceMayLeaveOutTheSource() {
        book = Exchange.PERPETUAL;
        send.index(book, 99);

        expectTheLastTradeToDecideAReplace(0);
    }

    @Test
    void aPlainOrderCannotBeReplacedByAStopThoughItsTriggerHasBeenReached() {
        bob.sells(1).at(100);
        buy("traded", 1, 100);
        buy("a", 5, 98);

        replaceByStop("b", 100, 0);

        hears("Refused b/a: 0 filled and 5 open of 5, refusal " + RejectReason.InvalidField.value());
    }

    private void replaceByStop(String clOrdId, long trigger, long sourcesRuledOut) {
        write(FixRequestKind.Replace, clOrdId, "a");
        carry(new ReplaceStopEncoder())
                .orderRef(FixedTerms.allBut(FixedTerms.bit(TriggerKind.Stop)) | sourcesRuledOut)
                .price(99)
                .quantity(6)
                .triggerPrice(trigger);
        send.request(alice.session());
    }

    private void expectTheLastTradeToDecideAReplace(long sourcesRuledOut) {
        writeBuy("a", 5, 98)
                .triggerKind(TriggerKind.Stop)
                .triggerSource(TriggerSource.LastTrade)
                .triggerPrice(100);
        send.request(alice.session());
        bob.on(book).sells(1).at(100);
        buy("traded", 1, 100);

        for (long trigger : new long[] {101, 100}) {
            replaceByStop(trigger > 100 ? "b" : "c", trigger, sourcesRuledOut);
            hears(
                    trigger > 100
                            ? "Refused b/a: 0 filled and 5 open of 5, refusal " + RejectReason.InvalidField.value()
                            : "Replaced c/a: 0 filled and 6 open of 6, refusal 0");
        }
    }

    @Test
    void aRequestThatOvertookARepeatLeavesEachLaterFrontEndInDoubtUntilOneHasMadeIt() {
        logon = -logon;
        buy("a", 5, 98);
        logon = -logon;
        assertThat(alice.openOrders()).isOne();
        sayActedOn(1); // From before the Reject.

        assertThat(mayHaveLostRejects(3)).isTrue();
        assertThat(mayHaveLostRejects(4)).isTrue();
        sayActedOn(4);
        assertThat(mayHaveLostRejects(5)).isFalse();
    }

    private void sayActedOn(long received) {
        send.write(new ReserveClearingNumberEncoder()::wrapAndApplyHeader)
                .sessionId(alice.session())
                .logon(logon)
                .received(received);
        send.service(Sender.NODE);
    }

    private boolean mayHaveLostRejects(long number) {
        logOn(number, Flag.No);
        return exchange.numbersFell();
    }

    @Test
    void onlyAResetLowersWhatHasBeenReceived() {
        buy("a", 5, 98);
        sayActedOn(1);
        logOn(2, Flag.No);
        hears("logon No: received 2, origin 0");
        logOn(1, Flag.Yes);
        hears("logon Yes: received 0, origin 0"); // Before the report, which has no receipt.
    }

    @Test
    void aChangeMustNameTheOrdersOwnBookAndKeepItsFixedTerms() {
        buy("a", 5, 98);
        List<Consumer<FixRequestEncoder>> mistakes = List.of(
                request -> request.instrumentId((short) Exchange.PERPETUAL),
                request -> request.code((byte) '2'),
                request -> request.displayQuantity(1),
                request -> request.expiresAt(1),
                request -> request.postOnly(Flag.Yes),
                request -> request.reduceOnly(Flag.Yes));
        for (Consumer<FixRequestEncoder> mistake : mistakes) {
            mistake.accept(write(FixRequestKind.Replace, "b", "a"));
            carry(new ReplaceStopEncoder()).price(97).quantity(5);
            send.request(alice.session());
            hears("Refused b/a: 0 filled and 5 open of 5, refusal " + RejectReason.InvalidField.value());
        }
    }

    @Test
    void aResetThatWasCheckedBeforeTheLastLogonOrAgainstAnotherPasswordResetsNothing() {
        buy("a", 5, 98);
        long mark = PasswordMark.of(exchange.core.session(alice.session()).credential());

        reset(logon, mark);
        hears("logon No: received 2, origin 0");
        reset(logon + 1, mark + 1);
        hears("logon No: received 2, origin 0");
        buy("b", 5, 98);
        hears("Accepted b/: 0 filled and 5 open of 5, refusal 0");
        reset(logon + 1, mark);
        hears("logon Yes: received 0, origin -1");
    }

    @Test
    void aQuoteIsReportedFromItsEntryToItsWithdrawal() {
        Maker.of(alice).quotes("5@99", "");
        hears("Accepted /: 0 filled and 5 open of 5, refusal 0");
        bob.sells(2).at(99);
        Maker.of(alice).quotes("1@99", "");
        hears("Replaced /: 2 filled and 1 open of 3, refusal 0");
        Maker.of(alice).quotes("", "");
        hears("Cancelled /: 2 filled and 0 open of 3, refusal 0");
    }

    @Test
    void afterALossNoResetIsAcceptedUntilItsEngineHasBeenTold() {
        long mark = PasswordMark.of(exchange.core.session(alice.session()).credential());
        send.startTimeline(7, TimelineCause.ColdStart);
        reset(Long.MAX_VALUE, mark);
        hears("reserved 0", "logon Yes: received 0, origin 1");

        send.startTimeline(8, TimelineCause.Restored);
        for (int timeline = 9; timeline <= 10; timeline++) {
            reset(Long.MAX_VALUE, mark);
            hears("logon No: received 0, origin 1");
            send.startTimeline(timeline, TimelineCause.ColdStart);
        }
        send.write(new ClearingResumeEncoder()::wrapAndApplyHeader)
                .sessionId(alice.session())
                .toldOfLoss(Flag.Yes);
        send.service(Sender.NODE);

        reset(Long.MAX_VALUE, mark);
        hears("reserved 0", "logon Yes: received 0, origin 7", "reserved 0", "reserved 0");
    }

    @Test
    void aLiquidationThatClosesOnlyAPartEndsItsOrder() {
        Trader buyer = alice.on(Exchange.PERPETUAL);
        Trader maker = exchange.trader(Exchange.PERPETUAL, 10_000_000);
        maker.sells(9_000).at(100);
        buyer.buys(9_000).at(100);
        exchange.jump(Exchange.PERPETUAL, 93);
        maker.buys(10).at(93);

        buyer.isLiquidated();

        hears(
                "Filled /: 10 filled and 8990 open of 9000, refusal 0",
                "Cancelled /: 10 filled and 0 open of 9000, refusal 0");
    }

    private void reset(long firstUnseen, long passwordMark) {
        send.write(new ClearingLogonEncoder()::wrapAndApplyHeader)
                .sessionId(alice.session())
                .msgSeqNum(1)
                .senderCompId("OTHER")
                .resets(Flag.Yes)
                .tested(Flag.Yes)
                .firstUnseen(firstUnseen)
                .passwordMark(passwordMark);
        send.service(Sender.NODE);
    }

    private void logOn(long number, Flag resets) {
        send.write(new ClearingLogonEncoder()::wrapAndApplyHeader)
                .sessionId(alice.session())
                .msgSeqNum(number)
                .senderCompId("ALICE")
                .resets(resets);
        send.service(Sender.NODE);
        logon = exchange.core.lastNumber(Channel.CLEARING, alice.session());
    }

    /** A heap of 1 MB has 34 places for pages, of which these orders queue on 22. */
    private void overflowTheMemory() {
        send.alive(Sender.NODE, 2, 1);
        send.tick();
        for (int count = 0; count < 300; count++) {
            buy("later" + count, 1, 0);
            for (int second = 0; second < 2; second++) {
                send.advance(SECONDS.toNanos(1));
                send.tick();
            }
        }
        send.alive(Sender.NODE, 2, 4_096);
    }

    private void resendBuy(String clOrdId, long quantity, long deadlineNanos) {
        writeBuy(clOrdId, quantity, 99).deadline(deadlineNanos);
        new FixRequestEncoder().wrap(send.message(), Envelope.HEADER_BYTES).resent(Flag.Yes);
        send.request(alice.session());
    }

    private static String refused(String names, RejectReason reason) {
        return "Refused " + names + ": 0 filled and 0 open of 0, refusal " + reason.value();
    }

    private void buy(String clOrdId, long quantity, long price) {
        writeBuy(clOrdId, quantity, price);
        send.request(alice.session());
    }

    private ExtendedOrderEncoder writeBuy(String clOrdId, long quantity, long price) {
        write(FixRequestKind.NewOrder, clOrdId, "");
        return carry(new ExtendedOrderEncoder())
                .instrumentId((short) book)
                .side(Side.Buy)
                .orderType(OrderType.Limit)
                .timeInForce(TimeInForce.GoodTillCancel)
                .price(price)
                .quantity(quantity)
                .tag(clOrdId);
    }

    private void replace(String clOrdId, String origClOrdId, long quantity, long price) {
        write(FixRequestKind.Replace, clOrdId, origClOrdId);
        carry(new ReplaceStopEncoder()).price(price).quantity(quantity);
        send.request(alice.session());
    }

    private void cancel(String clOrdId, String origClOrdId) {
        write(FixRequestKind.Cancel, clOrdId, origClOrdId);
        carry(new CancelOrderEncoder());
        send.request(alice.session());
    }

    private FixRequestEncoder write(FixRequestKind kind, String clOrdId, String origClOrdId) {
        return send.write(new FixRequestEncoder()::wrapAndApplyHeader)
                .logon(logon)
                .msgSeqNum(++msgSeqNum)
                .kind(kind)
                .instrumentId((short) book)
                .code((byte) '1')
                .clOrdId(clOrdId)
                .origClOrdId(origClOrdId);
    }

    private <E extends MessageEncoderFlyweight> E carry(E cargo) {
        MessageHeaderEncoder header = new MessageHeaderEncoder();
        header.wrap(send.message(), 0).blockLength(Envelope.FIX_CARGO_OFFSET + cargo.sbeBlockLength());
        return Envelope.begin(cargo, header, send.message(), Envelope.FIX_CARGO_OFFSET);
    }

    private void hears(String... reports) {
        assertThat(exchange.heard(Channel.CLEARING, alice.session())).containsExactly(reports);
    }
}
