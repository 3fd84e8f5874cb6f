package meridian.marketdata.display;

import java.util.ArrayList;
import java.util.List;
import meridian.core.Core;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.BookTradeDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.Side;
import org.agrona.DirectBuffer;

/** Each instrument's last few trades. Recording one allocates nothing. */
final class Tape {
    private static final int TRADES_KEPT = 20;
    private static final int FIELDS = 3;

    private final long[] fields = new long[(Core.MAX_INSTRUMENT_ID + 1) * TRADES_KEPT * FIELDS];
    private final long[] counts = new long[Core.MAX_INSTRUMENT_ID + 1];
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final BookTradeDecoder trade = new BookTradeDecoder();

    /** @param bought what the incoming order bought: negative if it sold */
    record Trade(long timeNanos, long price, long bought) {}

    void onFeed(int instrumentId, DirectBuffer message, int offset) {
        if (Envelope.templateId(message, offset) == BookTradeDecoder.TEMPLATE_ID) {
            trade.wrapAndApplyHeader(message, offset, header);
            int slot = slot(instrumentId, counts[instrumentId]++);
            fields[slot] = trade.time();
            fields[slot + 1] = trade.price();
            fields[slot + 2] = trade.side() == Side.Sell ? trade.quantity() : -trade.quantity();
        }
    }

    List<Trade> newestFirst(int instrumentId) {
        List<Trade> trades = new ArrayList<>();
        for (long number = counts[instrumentId] - 1; number >= 0 && trades.size() < TRADES_KEPT; number--) {
            int slot = slot(instrumentId, number);
            trades.add(new Trade(fields[slot], fields[slot + 1], fields[slot + 2]));
        }
        return trades;
    }

    private static int slot(int instrumentId, long number) {
        return (instrumentId * TRADES_KEPT + (int) (number % TRADES_KEPT)) * FIELDS;
    }
}
