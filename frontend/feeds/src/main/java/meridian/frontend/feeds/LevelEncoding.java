package meridian.frontend.feeds;

import meridian.frontend.common.MessageRun;
import meridian.frontend.feeds.snapshot.FeedMessage;
import meridian.protocol.sbe.BookOrderAddedDecoder;
import meridian.protocol.sbe.LevelUpdateEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.soup.Packets;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The price-level view. It is one message for each of the feed's, under the same number, so it needs no state. */
final class LevelEncoding implements MessageRun.Encoding {
    private final FeedMessage feed = new FeedMessage();
    private final UnsafeBuffer buffer =
            new UnsafeBuffer(new byte[MessageHeaderEncoder.ENCODED_LENGTH + LevelUpdateEncoder.BLOCK_LENGTH]);
    private final LevelUpdateEncoder update =
            new LevelUpdateEncoder().wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder());

    @Override
    public int write(DirectBuffer message, int offset, int length, MutableDirectBuffer to, int at) {
        BookOrderAddedDecoder change = feed.wrap(message, offset).change();
        if (change == null) {
            return Packets.write(message, offset, length, to, at);
        }
        update.sequence(change.sequence())
                .time(change.time())
                .instrumentId(change.instrumentId())
                .number(change.number())
                .side(change.side())
                .price(change.price())
                .levelQuantity(change.levelQuantity())
                .tradedQuantity(feed.isTrade() ? change.quantity() : 0);
        return Packets.write(buffer, 0, buffer.capacity(), to, at);
    }
}
