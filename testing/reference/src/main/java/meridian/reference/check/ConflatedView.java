package meridian.reference.check;

import java.util.Comparator;
import java.util.Iterator;
import java.util.Map;
import java.util.TreeMap;
import meridian.protocol.sbe.BookOrderAddedDecoder;
import meridian.protocol.sbe.ConflatedLevelsEncoder;
import meridian.protocol.sbe.InstrumentUpdateDecoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.Side;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** What a subscriber to one book's conflated levels should get after each message of the feed, as docs/market-data.md has it. */
final class ConflatedView {
    private static final int DEPTH = ConflatedLevelsEncoder.bidPricesLength();

    private final UnsafeBuffer bytes =
            new UnsafeBuffer(new byte[MessageHeaderEncoder.ENCODED_LENGTH + ConflatedLevelsEncoder.BLOCK_LENGTH]);
    private final ConflatedLevelsEncoder best =
            new ConflatedLevelsEncoder().wrapAndApplyHeader(bytes, 0, new MessageHeaderEncoder());
    private final BookSide bids = new BookSide(Comparator.reverseOrder(), best::bidPrices, best::bidQuantities);
    private final BookSide asks = new BookSide(Comparator.naturalOrder(), best::askPrices, best::askQuantities);

    private interface Column {
        void set(int rank, long value);
    }

    /** Takes every message of the feed in turn. The result is valid until the next call. */
    DirectBuffer after(DirectBuffer message) {
        InstrumentUpdateDecoder update = Messages.read(new InstrumentUpdateDecoder(), message);
        best.sequence(update.sequence())
                .time(update.time())
                .instrumentId(update.instrumentId())
                .number(update.number());
        BookOrderAddedDecoder change = RebuiltBook.change(message);
        if (change != null) {
            (change.side() == Side.Buy ? bids : asks).set(change.price(), change.levelQuantity());
        } else if (Messages.template(message) == InstrumentUpdateDecoder.TEMPLATE_ID) {
            best.status(update.status())
                    .rules(update.rules())
                    .indexPrice(update.indexPrice())
                    .markPrice(update.markPrice())
                    .fundingIndex(update.fundingIndex());
        }
        return bytes;
    }

    private static final class BookSide {
        private final TreeMap<Long, Long> levels;
        private final Column prices;
        private final Column quantities;
        /** Null while there is room for more. */
        private Long worstShown;

        BookSide(Comparator<Long> bestFirst, Column prices, Column quantities) {
            this.levels = new TreeMap<>(bestFirst);
            this.prices = prices;
            this.quantities = quantities;
        }

        void set(long price, long quantity) {
            if (quantity == 0) {
                levels.remove(price);
            } else {
                levels.put(price, quantity);
            }
            if (worstShown != null && levels.comparator().compare(price, worstShown) > 0) {
                return;
            }
            Iterator<Map.Entry<Long, Long>> bestFirst = levels.entrySet().iterator();
            for (int rank = 0; rank < DEPTH; rank++) {
                Map.Entry<Long, Long> level = bestFirst.hasNext() ? bestFirst.next() : null;
                prices.set(rank, level == null ? 0 : level.getKey());
                quantities.set(rank, level == null ? 0 : level.getValue());
                worstShown = level == null ? null : level.getKey();
            }
        }
    }
}
