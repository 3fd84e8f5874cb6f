package meridian.frontend.web;

import java.util.ArrayList;
import java.util.List;
import meridian.client.marketdata.LocalBook;
import meridian.history.read.MarketHistory;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.BookTradeDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.SnapshotEntryDecoder;
import org.agrona.DirectBuffer;

/** One subscription's copy of a book, which the feed's thread writes and the server's reads. After a gap there is a new one. */
final class LiveBook {
    record View(
            long number,
            long sequence,
            long timeNanos,
            List<LocalBook.Level> bids,
            List<LocalBook.Level> asks,
            long indexPrice,
            long markPrice,
            long lastPrice) {}

    private final LocalBook book = new LocalBook();
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final BookTradeDecoder trade = new BookTradeDecoder();
    private final List<MarketHistory.Trade> trades = new ArrayList<>();
    private long timeNanos;
    private long lastPrice;

    synchronized void apply(DirectBuffer message, int offset, int length) {
        book.apply(message, offset, length);
        int templateId = Envelope.templateId(message, offset);
        if (templateId != SnapshotEntryDecoder.TEMPLATE_ID) {
            timeNanos = Envelope.timeNanos(message, offset);
        }
        if (templateId == BookTradeDecoder.TEMPLATE_ID) {
            lastPrice = trade.wrapAndApplyHeader(message, offset, header).price();
            trades.add(
                    new MarketHistory.Trade(timeNanos, trade.executionId(), lastPrice, trade.quantity(), trade.side()));
        }
    }

    synchronized boolean isComplete() {
        return book.complete();
    }

    synchronized long number() {
        return book.number();
    }

    /** Its last price is 0 until it has seen a trade. */
    synchronized View view(int depth) {
        return new View(
                book.number(),
                book.sequence(),
                timeNanos,
                book.levels(Side.Buy, depth),
                book.levels(Side.Sell, depth),
                book.indexPrice(),
                book.markPrice(),
                lastPrice);
    }

    /** Those since the last call. */
    synchronized List<MarketHistory.Trade> takeTrades() {
        List<MarketHistory.Trade> taken = List.copyOf(trades);
        trades.clear();
        return taken;
    }
}
