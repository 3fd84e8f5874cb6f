package meridian.reference.check;

import meridian.protocol.sbe.BookOrderAddedDecoder;
import meridian.protocol.sbe.BookTradeDecoder;
import meridian.protocol.sbe.LevelUpdateEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** What a subscriber to price levels should get for a message of the feed, as docs/market-data.md has it. */
final class LevelView {
    private final UnsafeBuffer bytes =
            new UnsafeBuffer(new byte[MessageHeaderEncoder.ENCODED_LENGTH + LevelUpdateEncoder.BLOCK_LENGTH]);
    private final LevelUpdateEncoder update =
            new LevelUpdateEncoder().wrapAndApplyHeader(bytes, 0, new MessageHeaderEncoder());

    /** Valid until the next call. */
    DirectBuffer of(DirectBuffer message) {
        BookOrderAddedDecoder change = RebuiltBook.change(message);
        if (change == null) {
            return message;
        }
        update.sequence(change.sequence())
                .time(change.time())
                .instrumentId(change.instrumentId())
                .number(change.number())
                .side(change.side())
                .price(change.price())
                .levelQuantity(change.levelQuantity())
                .tradedQuantity(Messages.template(message) == BookTradeDecoder.TEMPLATE_ID ? change.quantity() : 0);
        return bytes;
    }
}
