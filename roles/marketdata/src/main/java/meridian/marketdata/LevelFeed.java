package meridian.marketdata;

import meridian.protocol.sbe.BookOrderAddedDecoder;
import meridian.protocol.sbe.BookOrderReducedDecoder;
import meridian.protocol.sbe.BookTradeDecoder;
import meridian.protocol.sbe.LevelUpdateEncoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The price-level view. It is one message for each of the feed's, under the same number, so it needs no state. */
final class LevelFeed {
    private final Subscriber subscriber;
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();

    /** The three book messages begin with the same fields, so this reads them all. */
    private final BookOrderAddedDecoder change = new BookOrderAddedDecoder();

    private final UnsafeBuffer buffer =
            new UnsafeBuffer(new byte[MessageHeaderEncoder.ENCODED_LENGTH + LevelUpdateEncoder.BLOCK_LENGTH]);
    private final LevelUpdateEncoder update =
            new LevelUpdateEncoder().wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder());

    LevelFeed(Subscriber subscriber) {
        this.subscriber = subscriber;
    }

    void send(DirectBuffer message, int offset, int length) {
        int templateId = header.wrap(message, offset).templateId();
        change.wrap(message, offset + header.encodedLength(), header.blockLength(), header.version());
        boolean tradeInBook = templateId == BookTradeDecoder.TEMPLATE_ID && change.orderId() != 0;
        if (tradeInBook
                || templateId == BookOrderAddedDecoder.TEMPLATE_ID
                || templateId == BookOrderReducedDecoder.TEMPLATE_ID) {
            update.sequence(change.sequence())
                    .time(change.time())
                    .instrumentId(change.instrumentId())
                    .number(change.number())
                    .side(change.side())
                    .price(change.price())
                    .levelQuantity(change.levelQuantity())
                    .tradedQuantity(tradeInBook ? change.quantity() : 0);
            subscriber.send(buffer, 0, buffer.capacity());
        } else {
            subscriber.send(message, offset, length);
        }
    }
}
