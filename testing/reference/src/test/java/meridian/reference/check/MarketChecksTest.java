package meridian.reference.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.ActivateDecoder;
import meridian.protocol.sbe.BookOrderAddedDecoder;
import meridian.protocol.sbe.BookOrderReducedDecoder;
import meridian.protocol.sbe.BookTradeDecoder;
import meridian.protocol.sbe.ClearingFillDecoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.InstrumentUpdateDecoder;
import meridian.protocol.sbe.InstrumentUpdateEncoder;
import meridian.protocol.sbe.Liquidity;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.OrderFilledDecoder;
import meridian.protocol.sbe.OrderReplacedDecoder;
import meridian.protocol.sbe.OrderReplacedEncoder;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.SnapshotEndEncoder;
import meridian.protocol.sbe.SnapshotEntryEncoder;
import meridian.protocol.sbe.SnapshotStartEncoder;
import meridian.reference.check.Run.Seen;
import meridian.reference.check.Violations.Kind;
import meridian.reference.model.RestingOrder;
import meridian.reference.record.EventKind;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class MarketChecksTest extends PlantedBugs {
    private static final int LATE_JOINER = 2;

    @Test
    void aFeedMessageDeliveredTwice() throws IOException {
        run.repeat(run.some(BookOrderAddedDecoder.TEMPLATE_ID));
        expect(Kind.FEED_ORDER, "BookOrderAdded");
        expect(Kind.BOOK, "added twice");
    }

    @Test
    void aTradeMissingFromTheFeed() throws IOException {
        run.events.remove(run.some(BookTradeDecoder.TEMPLATE_ID));
        expect(Kind.FEED_ORDER, "went from number");
        expect(Kind.EXECUTION, "MARKET");
    }

    @Test
    void aLostLastFeedMessage() throws IOException {
        run.events.remove(run.last(event -> event.kind == EventKind.FEED_RECEIVED));
        expect(Kind.MISSING_FEED, "ends at number");
    }

    @Test
    void aSubscriptionThatStaysSilentAndAFeedThatNobodyFollows() throws IOException {
        run.events.removeIf(event -> event.kind == EventKind.FEED_RECEIVED);
        expect(Kind.MISSING_FEED, "ends at number 0");

        run.events.removeIf(event -> event.kind == EventKind.FEED_SUBSCRIBED);
        expect(Kind.MISSING_FEED, "nobody subscribed");
    }

    @Test
    void aWrongLevelQuantity() throws IOException {
        addOne(run.some(BookOrderReducedDecoder.TEMPLATE_ID), BookOrderReducedDecoder.levelQuantityEncodingOffset());
        expect(Kind.WRONG_FEED, "BookOrderReduced");
        expect(Kind.BOOK, "does not add up");
    }

    @Test
    void aTradeWithAnOrderThatIsNotFirst() throws IOException {
        addOne(run.some(BookTradeDecoder.TEMPLATE_ID), BookTradeDecoder.orderIdEncodingOffset());
        expect(Kind.BOOK, "out of priority");
    }

    @Test
    void aTradeThatTheBookNeverShowedIsCheckedAllTheSame() throws IOException {
        Seen unshown = run.last(event -> event.template() == BookTradeDecoder.TEMPLATE_ID
                && Messages.read(new BookTradeDecoder(), event.message).orderId() == 0);
        addOne(unshown, BookTradeDecoder.quantityEncodingOffset());
        expect(Kind.WRONG_FEED, "BookTrade");
        expect(Kind.EXECUTION, "disagrees");

        addOne(unshown, BookTradeDecoder.levelQuantityEncodingOffset());
        expect(Kind.BOOK, "out of priority");
    }

    @Test
    void aLateJoinersSnapshotMustSpliceExactly() throws IOException {
        List<Seen> snapshot = joinLate();
        run.upTo(run.sequence.size() + 2_000);
        for (Seen event : run.all(event -> event.kind == EventKind.FEED_RECEIVED
                && event.party == Run.SUBSCRIBER
                && event.sequence > snapshot.get(0).sequence
                && event.first == snapshot.get(0).first)) {
            run.insert(run.events.size(), EventKind.FEED_RECEIVED, LATE_JOINER, event.message);
        }
        expectNothingWrong();

        run.events.remove(snapshot.get(1));
        expect(Kind.BOOK, "another book than the model's");
    }

    @Test
    void aSnapshotOutOfPriority() throws IOException {
        List<Seen> snapshot = joinLate();
        expectNothingWrong();

        int start = run.events.indexOf(snapshot.get(0));
        Collections.reverse(run.events.subList(start + 1, start + snapshot.size() - 1));
        expect(Kind.BOOK, "another book than the model's");
    }

    @Test
    void aFillWhosePartiesDisagree() throws IOException {
        // A delisting's fill has only one party.
        Seen fill = run.last(event -> event.template() == OrderFilledDecoder.TEMPLATE_ID
                && Messages.read(new OrderFilledDecoder(), event.message).liquidity() == Liquidity.Maker);
        addOne(fill, OrderFilledDecoder.priceEncodingOffset());
        expect(Kind.EXECUTION, "disagrees");
    }

    @Test
    void aFillThatNeverHappened() throws IOException {
        addOne(
                run.last(event -> event.template() == BookTradeDecoder.TEMPLATE_ID),
                BookTradeDecoder.executionIdEncodingOffset());
        expect(Kind.EXECUTION, "never was");
    }

    @Test
    void aWrongDropCopy() throws IOException {
        addOne(run.some(ClearingFillDecoder.TEMPLATE_ID), ClearingFillDecoder.quantityEncodingOffset());
        expect(Kind.WRONG_REPORT, "ClearingFill");
        expect(Kind.EXECUTION, "disagrees");
    }

    @Test
    void aLostLastDropCopy() throws IOException {
        run.events.remove(run.last(event -> event.kind == EventKind.REPORT_RECEIVED));
        expect(Kind.MISSING_REPORT, "nobody received");
    }

    @Test
    void aLastDropCopyThatEverySessionOfTheFirmHasLost() throws IOException {
        int from = Envelope.HEADER_BYTES + ClearingFillDecoder.executionIdEncodingOffset();
        long last = run.last(event ->
                        event.kind == EventKind.REPORT_RECEIVED && event.template() == ClearingFillDecoder.TEMPLATE_ID)
                .message
                .getLong(from);
        run.events.removeIf(event -> event.kind == EventKind.REPORT_RECEIVED && event.message.getLong(from) == last);
        expect(Kind.MISSING_REPORT, "nobody received");
        expect(Kind.EXECUTION, "CLEARING");
    }

    @Test
    void aDropCopyMayComeAgainOnlyAsAPossibleDuplicate() throws IOException {
        Seen again = run.repeat(run.some(ClearingFillDecoder.TEMPLATE_ID));
        expect(Kind.REPORT_ORDER, "no PossDupFlag");

        again.second = 1;
        expectNothingWrong();
    }

    @Test
    void replicasThatDisagreeOrSayNothing() throws IOException {
        run.hashes.add(new Evidence.HashReport("gateway-1", 9, "cd"));
        expect(Kind.HASH, "gateway-1");

        run.hashes.clear();
        expect(Kind.HASH, "no two replicas");
    }

    @Test
    void everySwitchIsFoundAtTheRecordThatAskedForIt() throws IOException {
        List<Verdict.Switch> switches = expectNothingWrong().switches();

        assertThat(switches).extracting(Verdict.Switch::version).contains(1, 2);
        assertThat(switches)
                .allMatch(boundary -> Messages.template(run.sequence.get((int) boundary.sequence() - 1).payload)
                        == ActivateDecoder.TEMPLATE_ID);
    }

    @Test
    void aReplaceAnsweredUnderTheOtherRules() throws IOException {
        Seen replaced = run.last(event -> event.template() == OrderReplacedDecoder.TEMPLATE_ID
                && Messages.read(new OrderReplacedDecoder(), event.message).keptPlace() == Flag.Yes);
        new OrderReplacedEncoder().wrap(replaced.message, BODY).keptPlace(Flag.No);
        expect(Kind.SWITCH, "no announcement");
    }

    @Test
    void aBookThatSwitchesOneRecordEarly() throws IOException {
        long boundary = expectNothingWrong().switches().get(0).sequence();
        Seen update = run.last(event -> event.sequence == boundary && event.kind == EventKind.FEED_RECEIVED);
        new InstrumentUpdateEncoder().wrap(update.message, BODY).sequence(boundary - 1);
        expect(Kind.SWITCH, "sequence=" + (boundary - 1));
    }

    /** Gives a second subscriber a snapshot of the fullest book, and returns its messages. */
    private List<Seen> joinLate() {
        int instrumentId = run.all(event -> event.kind == EventKind.FEED_SUBSCRIBED).stream()
                .map(event -> (int) event.first)
                .max(Comparator.comparingInt(
                        id -> run.exchange.book(id, Side.Buy).size()))
                .orElseThrow();
        Predicate<Seen> inFeed = event -> event.kind == EventKind.FEED_RECEIVED && event.first == instrumentId;
        long number = Messages.feedNumber(run.last(inFeed).message);
        short rules = Messages.read(
                        new InstrumentUpdateDecoder(),
                        run.last(inFeed.and(event -> event.template() == InstrumentUpdateDecoder.TEMPLATE_ID)).message)
                .rules();
        UnsafeBuffer buffer = new UnsafeBuffer(new byte[128]);
        MessageHeaderEncoder header = new MessageHeaderEncoder();
        List<Seen> snapshot = new ArrayList<>();
        Runnable deliver =
                () -> snapshot.add(run.insert(run.events.size(), EventKind.FEED_RECEIVED, LATE_JOINER, buffer));

        new SnapshotStartEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .sequence(run.drainedThrough)
                .instrumentId((short) instrumentId)
                .number(number)
                .rules(rules);
        deliver.run();
        for (Side side : List.of(Side.Buy, Side.Sell)) {
            for (RestingOrder order : run.exchange.book(instrumentId, side)) {
                new SnapshotEntryEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .instrumentId((short) instrumentId)
                        .orderId(order.orderId())
                        .side(side)
                        .price(order.price())
                        .quantity(order.shownQuantity());
                deliver.run();
            }
        }
        new SnapshotEndEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .instrumentId((short) instrumentId)
                .number(number);
        deliver.run();
        snapshot.get(0).first = instrumentId;
        return snapshot;
    }
}
