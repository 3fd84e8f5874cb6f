package meridian.frontend.feeds;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.util.ArrayList;
import java.util.List;
import meridian.frontend.feeds.snapshot.BookCopies;
import meridian.frontend.feeds.snapshot.BookCopy;
import meridian.frontend.feeds.snapshot.FeedMessage;
import meridian.frontend.feeds.snapshot.Sums;
import meridian.protocol.sbe.BookOrderAddedDecoder;
import meridian.protocol.sbe.ConflatedLevelsEncoder;
import meridian.protocol.sbe.InstrumentUpdateEncoder;
import meridian.protocol.sbe.Side;
import meridian.protocol.soup.Packets;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** One book's price levels as they are now, and the best of them as they were last published. */
final class ConflatedBook {
    private static final int DEPTH = ConflatedLevelsEncoder.bidPricesLength();

    final int instrumentId;
    final List<Subscription> subscriptions = new ArrayList<>();

    // These five belong to Conflation.
    BookCopies.Job copying;
    int users;
    boolean queued;
    long dueAtVenueNanos;
    long publishedAtNanos;

    private PriceLevels bids;
    private PriceLevels asks;
    private final UnsafeBuffer state = new UnsafeBuffer(new byte[InstrumentUpdateEncoder.BLOCK_LENGTH]);
    private final Packets published = new Packets(Packets.sizeOf(ConflatedLevelsEncoder.BLOCK_LENGTH));
    private final ConflatedLevelsEncoder best = published.add(new ConflatedLevelsEncoder());
    private long publishedNumber;
    private int stateSum;
    // Of the last message. They are kept apart from the state, which changes too seldom to be summed for each.
    private long sequence;
    private long timeNanos;
    private long number;
    private long stampSum;

    private int publishedSum = sumOfPublished();
    private boolean loaded;
    private boolean damaged;

    ConflatedBook(int instrumentId) {
        this.instrumentId = instrumentId;
    }

    void load(BookCopy copy) {
        bids = new PriceLevels(Side.Buy);
        asks = new PriceLevels(Side.Sell);
        state.putBytes(0, copy.state(), 0, state.capacity());
        copy.forEach((side, orderId, price, quantity) -> levels(side).set(price, quantity));
        stateSum = sumOfState();
        stamp(state, 0);
        loaded = true;
    }

    /** It stays as it was until it is loaded again. */
    void unload() {
        loaded = false;
    }

    boolean isLoaded() {
        return loaded;
    }

    void apply(FeedMessage message) {
        if (message.isUpdate()) {
            message.copyState(state, 0);
            stateSum = sumOfState();
        }
        stamp(message.buffer(), message.bodyOffset());
        BookOrderAddedDecoder change = message.change();
        if (change != null) {
            levels(change.side()).set(change.price(), change.levelQuantity());
        }
    }

    /** 0 if the instrument is not listed. */
    long number() {
        return number;
    }

    void publish(long nowNanos) {
        best.buffer().putBytes(best.offset(), state, 0, state.capacity());
        best.sequence(sequence).time(timeNanos).number(number);
        for (int rank = 0; rank < DEPTH; rank++) {
            best.bidPrices(rank, bids.price(rank)).bidQuantities(rank, bids.quantity(rank));
            best.askPrices(rank, asks.price(rank)).askQuantities(rank, asks.quantity(rank));
        }
        publishedSum = sumOfPublished();
        damaged |= stateSum != sumOfState() || stampSum != sumOfStamp() || !bids.isSound() || !asks.isSound();
        publishedNumber = number();
        publishedAtNanos = nowNanos;
    }

    /** Once this is false, nothing of the book may be sent again. */
    boolean isSound() {
        damaged |= publishedSum != sumOfPublished();
        return !damaged;
    }

    Packets published() {
        return published;
    }

    long publishedNumber() {
        return publishedNumber;
    }

    private void stamp(DirectBuffer block, int offset) {
        sequence = block.getLong(offset + InstrumentUpdateEncoder.sequenceEncodingOffset(), LITTLE_ENDIAN);
        timeNanos = block.getLong(offset + InstrumentUpdateEncoder.timeEncodingOffset(), LITTLE_ENDIAN);
        number = block.getLong(offset + InstrumentUpdateEncoder.numberEncodingOffset(), LITTLE_ENDIAN);
        stampSum = sumOfStamp();
    }

    private long sumOfStamp() {
        return Sums.of(Sums.of(sequence, timeNanos), number);
    }

    private int sumOfState() {
        return Sums.of(state, 0, state.capacity());
    }

    private int sumOfPublished() {
        return Sums.of(published.bytes(), 0, published.length());
    }

    private PriceLevels levels(Side side) {
        return side == Side.Buy ? bids : asks;
    }
}
