package meridian.reference.check;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import meridian.protocol.sbe.BookView;
import meridian.protocol.sbe.ConflatedLevelsEncoder;
import meridian.protocol.sbe.InstrumentUpdateDecoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.SnapshotEndEncoder;
import meridian.reference.check.Run.Seen;
import meridian.reference.check.Violations.Kind;
import meridian.reference.model.RestingOrder;
import meridian.reference.record.EventKind;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** A subscriber to the busiest book's conflated levels, whose messages are made here from a book of orders. */
class ConflatedChecksTest extends PlantedBugs {
    private static final int BODY = MessageHeaderEncoder.ENCODED_LENGTH;

    private final List<UnsafeBuffer> messages = new ArrayList<>();
    private final List<UnsafeBuffer> inMidRecord = new ArrayList<>();

    @Test
    void anyMessagesMayBeLeftOutButTheLast() throws IOException {
        subscribe();
        expectNothingWrong();
        messages.subList(1, messages.size() - 1).clear();
        expectNothingWrong();
        messages.remove(1);
        expect(Kind.MISSING_FEED, "ends at number");
        messages.clear();
        expect(Kind.MISSING_FEED, "ends at number 0");
    }

    @Test
    void aWrongByteInAnyField() throws IOException {
        subscribe();
        UnsafeBuffer wrong = messages.get(messages.size() / 2);
        for (int offset : List.of(
                ConflatedLevelsEncoder.markPriceEncodingOffset(),
                ConflatedLevelsEncoder.bidQuantitiesEncodingOffset(),
                ConflatedLevelsEncoder.BLOCK_LENGTH - 1)) {
            wrong.putByte(BODY + offset, (byte) (wrong.getByte(BODY + offset) + 1));
            expect(Kind.BOOK, "other levels than the model's");
            wrong.putByte(BODY + offset, (byte) (wrong.getByte(BODY + offset) - 1));
        }
    }

    @Test
    void aMessageRepeatedOrOutOfTurn() throws IOException {
        subscribe();
        messages.add(5, messages.get(5));
        expect(Kind.FEED_ORDER, "went from number");
        messages.remove(5);
        Collections.swap(messages, 5, 6);
        expect(Kind.FEED_ORDER, "went from number");
    }

    @Test
    void aBookInTheMiddleOfARecord() throws IOException {
        subscribe();
        messages.subList(0, messages.size() - 1).clear();
        messages.add(0, inMidRecord.get(0));
        expect(Kind.WRONG_FEED, "was not the last after record");
    }

    @Test
    void anOldBookPassedOffAsNew() throws IOException {
        subscribe();
        messages.get(5).putLong(Messages.TIME, messages.get(5).getLong(Messages.TIME) + 1);
        expect(Kind.WRONG_FEED, "was not the last after record");
        messages.get(5).putBytes(Messages.SEQUENCE, messages.get(6), Messages.SEQUENCE, 2 * Long.BYTES);
        expect(Kind.WRONG_FEED, "was not the last after record");
    }

    private void subscribe() {
        List<Seen> feed = run.all(event -> event.kind == EventKind.FEED_RECEIVED).stream()
                .collect(Collectors.groupingBy(event -> event.first))
                .values()
                .stream()
                .max(Comparator.comparingInt(List::size))
                .orElseThrow();
        RebuiltBook book = new RebuiltBook();
        UnsafeBuffer state = new UnsafeBuffer(new byte[BODY + ConflatedLevelsEncoder.BLOCK_LENGTH]);
        for (int index = 0; index < feed.size(); index++) {
            DirectBuffer message = feed.get(index).message;
            book.apply(message);
            boolean isUpdate = Messages.template(message) == InstrumentUpdateDecoder.TEMPLATE_ID;
            int sharedBytes = isUpdate ? InstrumentUpdateDecoder.BLOCK_LENGTH : SnapshotEndEncoder.BLOCK_LENGTH;
            state.putBytes(BODY, message, BODY, sharedBytes);
            boolean endsRecord = index + 1 == feed.size()
                    || feed.get(index + 1).message.getLong(Messages.SEQUENCE) > message.getLong(Messages.SEQUENCE);
            (endsRecord ? messages : inMidRecord).add(bestLevels(state, book));
        }
        run.moreToRecord = recorder -> {
            FeedDigest digest = new FeedDigest(recorder, 77, (int) feed.get(0).first, BookView.Conflated);
            messages.forEach(message -> digest.onReceived(message, 0, message.capacity()));
        };
    }

    private static UnsafeBuffer bestLevels(UnsafeBuffer state, RebuiltBook book) {
        UnsafeBuffer message = new UnsafeBuffer(state.byteArray().clone());
        var best = new ConflatedLevelsEncoder().wrapAndApplyHeader(message, 0, new MessageHeaderEncoder());
        forEachLevel(
                book.orders(Side.Buy),
                (rank, level) -> best.bidPrices(rank, level.getKey()).bidQuantities(rank, level.getValue()));
        forEachLevel(
                book.orders(Side.Sell),
                (rank, level) -> best.askPrices(rank, level.getKey()).askQuantities(rank, level.getValue()));
        return message;
    }

    private static void forEachLevel(List<RestingOrder> orders, BiConsumer<Integer, Map.Entry<Long, Long>> visitor) {
        Map<Long, Long> levels = new LinkedHashMap<>();
        orders.forEach(order -> levels.merge(order.price(), order.shownQuantity(), Long::sum));
        List<Map.Entry<Long, Long>> bestFirst = List.copyOf(levels.entrySet());
        for (int rank = 0; rank < Math.min(bestFirst.size(), ConflatedLevelsEncoder.bidPricesLength()); rank++) {
            visitor.accept(rank, bestFirst.get(rank));
        }
    }
}
