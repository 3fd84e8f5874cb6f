package meridian.frontend.web;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import meridian.client.marketdata.FeedRecord;
import meridian.client.marketdata.LocalBook;
import meridian.history.read.MarketHistory;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.BookTradeDecoder;
import meridian.protocol.sbe.InstrumentStatus;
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

    private final LocalBook book = LocalBook.ofLevels();
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final BookTradeDecoder trade = new BookTradeDecoder();
    private TradeLink newest = new TradeLink();
    private long timeNanos;
    private long lastPrice;

    /** No view falls between its messages. */
    synchronized void apply(FeedRecord record) {
        record.forEach(this::apply);
    }

    synchronized void apply(DirectBuffer message, int offset, int length) {
        book.apply(message, offset, length);
        int templateId = Envelope.templateId(message, offset);
        if (templateId != SnapshotEntryDecoder.TEMPLATE_ID) {
            timeNanos = Envelope.timeNanos(message, offset);
        }
        if (templateId == BookTradeDecoder.TEMPLATE_ID) {
            trade.wrapAndApplyHeader(message, offset, header);
            // Any other is deleveraging, or an iceberg's hidden part at the price that has just traded.
            if (trade.orderId() != 0 || book.status() == InstrumentStatus.Uncrossing) {
                lastPrice = trade.price();
            }
            newest.trade = new MarketHistory.Trade(
                    trade.sequence(), timeNanos, trade.executionId(), trade.price(), trade.quantity(), trade.side());
            newest.next = new TradeLink();
            newest = newest.next;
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

    /** Each call of the result gives the trades since the call before, or since now. */
    synchronized Supplier<List<MarketHistory.Trade>> followTrades() {
        return new TradeCursor(newest);
    }

    /** Only cursors hold on to the older ones. */
    private static final class TradeLink {
        MarketHistory.Trade trade;
        TradeLink next;
    }

    private final class TradeCursor implements Supplier<List<MarketHistory.Trade>> {
        private TradeLink unread;

        TradeCursor(TradeLink unread) {
            this.unread = unread;
        }

        @Override
        public List<MarketHistory.Trade> get() {
            List<MarketHistory.Trade> trades = new ArrayList<>();
            synchronized (LiveBook.this) {
                for (; unread.next != null; unread = unread.next) {
                    trades.add(unread.trade);
                }
            }
            return trades;
        }
    }
}
