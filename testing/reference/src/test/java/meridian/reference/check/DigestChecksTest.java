package meridian.reference.check;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.BookView;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.SnapshotEndEncoder;
import meridian.protocol.sbe.SnapshotEntryEncoder;
import meridian.protocol.sbe.SnapshotStartEncoder;
import meridian.reference.check.Run.Seen;
import meridian.reference.check.Violations.Kind;
import meridian.reference.record.EventKind;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.junit.jupiter.api.Test;

/** A subscriber that is recorded by digest, and that joins the busiest feed from a snapshot halfway through. */
class DigestChecksTest extends PlantedBugs {
    private final List<UnsafeBuffer> snapshot = new ArrayList<>();
    private final List<UnsafeBuffer> messages = new ArrayList<>();

    @Test
    void aWrongMessage() throws IOException {
        subscribe();
        expectNothingWrong();

        UnsafeBuffer wrong = messages.get(messages.size() / 2);
        wrong.putByte(wrong.capacity() - 1, (byte) (wrong.getByte(wrong.capacity() - 1) + 1));
        expect(Kind.WRONG_FEED, "differs from the model's in numbers");
    }

    @Test
    void aSnapshotThatLacksAnEntryAndALostLastMessage() throws IOException {
        subscribe();
        snapshot.remove(1);
        messages.remove(messages.size() - 1);
        expect(Kind.BOOK, "another snapshot");
        expect(Kind.MISSING_FEED, "ends at number");
    }

    @Test
    void aMessageRepeatedLostOrOutOfTurn() throws IOException {
        subscribe();
        messages.add(5, messages.get(5));
        expect(Kind.FEED_ORDER, "went from number");

        messages.remove(5);
        Collections.swap(messages, 5, 6);
        expect(Kind.FEED_ORDER, "went from number");

        messages.remove(6);
        expect(Kind.FEED_ORDER, "went from number");
    }

    @Test
    void aSubscriptionThatStaysSilent() throws IOException {
        subscribe();
        snapshot.clear();
        messages.clear();
        expect(Kind.MISSING_FEED, "ends at number 0");
    }

    private void subscribe() {
        List<Seen> feed = run.all(event -> event.kind == EventKind.FEED_RECEIVED).stream()
                .collect(Collectors.groupingBy(event -> event.first))
                .values()
                .stream()
                .filter(each -> joiningPlace(each, new RebuiltBook()) < each.size() - 10)
                .max(Comparator.comparingInt(List::size))
                .orElseThrow();
        RebuiltBook book = new RebuiltBook();
        int joinedAt = joiningPlace(feed, book);
        takeSnapshot(book, joinedAt);
        for (Seen event : feed.subList(joinedAt, feed.size())) {
            messages.add(new UnsafeBuffer(event.message.byteArray().clone()));
        }
        run.moreToRecord = recorder -> {
            FeedDigest digest = new FeedDigest(recorder, 77, (int) feed.get(0).first, BookView.Orders);
            snapshot.forEach(message -> digest.onReceived(message, 0, message.capacity()));
            messages.forEach(message -> digest.onReceived(message, 0, message.capacity()));
            digest.flush();
        };
    }

    /** Builds the book up to the first place in the feed's second half at which it has two bids, or to the end. */
    private static int joiningPlace(List<Seen> feed, RebuiltBook book) {
        int place = 0;
        while (place < feed.size()
                && (place < feed.size() / 2 || book.orders(Side.Buy).size() < 2)) {
            book.apply(feed.get(place++).message);
        }
        return place;
    }

    private void takeSnapshot(RebuiltBook book, long number) {
        add(new SnapshotStartEncoder()).number(number);
        for (Side side : List.of(Side.Buy, Side.Sell)) {
            book.orders(side)
                    .forEach(order -> add(new SnapshotEntryEncoder())
                            .orderId(order.orderId())
                            .side(side)
                            .price(order.price())
                            .quantity(order.shownQuantity()));
        }
        add(new SnapshotEndEncoder()).number(number);
    }

    private <E extends MessageEncoderFlyweight> E add(E encoder) {
        UnsafeBuffer message = new UnsafeBuffer(new byte[BODY + encoder.sbeBlockLength()]);
        snapshot.add(message);
        return Envelope.begin(encoder, new MessageHeaderEncoder(), message, 0);
    }
}
