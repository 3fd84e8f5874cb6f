package meridian.frontend.feeds.snapshot;

import meridian.protocol.Envelope;
import meridian.protocol.sbe.BookOrderAddedDecoder;
import meridian.protocol.sbe.BookOrderReducedDecoder;
import meridian.protocol.sbe.BookTradeDecoder;
import meridian.protocol.sbe.InstrumentUpdateDecoder;
import meridian.protocol.sbe.SnapshotEndDecoder;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** Reads any message of a feed. */
public final class FeedMessage {
    /** The three book messages begin with the same fields, so this reads them all. */
    private final BookOrderAddedDecoder change = new BookOrderAddedDecoder();

    private DirectBuffer message;
    private int body;
    private int templateId;

    public FeedMessage wrap(DirectBuffer buffer, int offset) {
        message = buffer;
        body = offset + Envelope.HEADER_BYTES;
        templateId = Envelope.templateId(buffer, offset);
        change.wrap(buffer, body, change.sbeBlockLength(), change.sbeSchemaVersion());
        return this;
    }

    /**
     * Null if it leaves the book as it is. A trade with no order ID is deleveraging, or took an iceberg's hidden part. After a rollback,
     * the archive may also hold kinds of message that only the later release knows.
     */
    public BookOrderAddedDecoder change() {
        boolean ofAnOrder = isAddition() || isTrade() || templateId == BookOrderReducedDecoder.TEMPLATE_ID;
        return ofAnOrder && change.orderId() != 0 ? change : null;
    }

    public boolean isTrade() {
        return templateId == BookTradeDecoder.TEMPLATE_ID;
    }

    boolean isAddition() {
        return templateId == BookOrderAddedDecoder.TEMPLATE_ID;
    }

    long number() {
        return change.number();
    }

    /**
     * Brings up to date the fields with which {@code InstrumentUpdate}, {@code SnapshotStart} and {@code ConflatedLevels} all
     * begin. Every other message has those as far as the number.
     */
    public void copyState(MutableDirectBuffer to, int at) {
        to.putBytes(
                at, message, body, isUpdate() ? InstrumentUpdateDecoder.BLOCK_LENGTH : SnapshotEndDecoder.BLOCK_LENGTH);
    }

    public DirectBuffer buffer() {
        return message;
    }

    public int bodyOffset() {
        return body;
    }

    public boolean isUpdate() {
        return templateId == InstrumentUpdateDecoder.TEMPLATE_ID;
    }
}
