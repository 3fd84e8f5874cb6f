package meridian.frontend.feeds.snapshot;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.util.List;
import java.util.zip.CRC32C;
import meridian.delivery.topics.BookRange;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.BookOrderAddedDecoder;
import meridian.protocol.sbe.InstrumentAmendedDecoder;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.SnapshotStartDecoder;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.IntArrayList;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A book that is copied while it trades. Ranges of prices are read one at a time, each from either replica, and the feed is kept
 * meanwhile. Applying to each range what came after it brings them all to the front end's own position.
 */
public final class BookCopy {
    /** Is given each order in priority, or each level with order ID 0. */
    @FunctionalInterface
    public interface Visitor {
        void onEntry(Side side, long orderId, long price, long quantity);
    }

    final int instrumentId;
    final boolean byOrder;

    private SideCopy bids = new SideCopy(Side.Buy);
    private SideCopy asks = new SideCopy(Side.Sell);
    private final ExpandableArrayBuffer feed = new ExpandableArrayBuffer();
    private final IntArrayList feedOffsets = new IntArrayList();
    private final CRC32C feedSum = new CRC32C();
    private int feedBytes;
    private boolean damaged;
    private boolean amended;
    private UnsafeBuffer state;

    BookCopy(int instrumentId, boolean byOrder) {
        this.instrumentId = instrumentId;
        this.byOrder = byOrder;
    }

    void onFeed(DirectBuffer message, int offset, int length) {
        amended |= Envelope.templateId(message, offset) == InstrumentAmendedDecoder.TEMPLATE_ID;
        feedOffsets.addInt(feedBytes);
        feed.putBytes(feedBytes, message, offset, length);
        feedSum.update(feed.byteArray(), feedBytes, length);
        feedBytes += length;
    }

    BookRange nextRange() {
        return new BookRange(
                instrumentId,
                unfinished().side,
                unfinished().copiedThroughPrice(),
                unfinished().joinedAfter(),
                byOrder);
    }

    /** Returns whether that was the last. An answer comes after all output that it reflects, and between records. */
    boolean add(BookRange.Contents range) {
        if (amended) { // A place within a level is named by way of the tick, so it may now mean another.
            amended = false;
            bids = new SideCopy(Side.Buy);
            asks = new SideCopy(Side.Sell);
            return false;
        }
        state = range.state();
        unfinished().add(range, number());
        if (asks.complete()) {
            damaged = !bids.isSound() || !asks.isSound() || (int) feedSum.getValue() != Sums.of(feed, 0, feedBytes);
            if (!damaged) {
                catchUp();
            }
        }
        boolean unlisted = number() == 0 && feedOffsets.isEmpty();
        return asks.complete() || unlisted;
    }

    /** Known once the last range has been added. */
    boolean isDamaged() {
        return damaged;
    }

    /** The last feed message that the copy reflects; 0 if the instrument is not listed. */
    public long number() {
        return state.getLong(SnapshotStartDecoder.numberEncodingOffset(), LITTLE_ENDIAN);
    }

    /** It begins with the fields of an {@code InstrumentUpdate}, with no header. */
    public DirectBuffer state() {
        return state;
    }

    /** Bids, then asks, each best first. */
    public void forEach(Visitor visitor) {
        for (SideCopy side : List.of(bids, asks)) {
            for (Level level : side.levels()) {
                for (int place = 0; place < level.places(); place++) {
                    if (level.quantity(place) > 0) {
                        visitor.onEntry(level.side, level.orderId(place), level.price, level.quantity(place));
                    }
                }
            }
        }
    }

    private SideCopy unfinished() {
        return bids.complete() ? asks : bids;
    }

    private void catchUp() {
        FeedMessage message = new FeedMessage();
        for (int index = 0; index < feedOffsets.size(); index++) {
            BookOrderAddedDecoder change =
                    message.wrap(feed, feedOffsets.getInt(index)).change();
            if (change != null) {
                (change.side() == Side.Buy ? bids : asks).apply(change, message.isAddition(), byOrder);
            }
            if (message.number() > number()) {
                message.copyState(state, 0);
            }
        }
    }
}
