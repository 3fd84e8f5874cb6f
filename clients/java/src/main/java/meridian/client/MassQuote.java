package meridian.client;

import static meridian.client.FieldValues.header;
import static meridian.client.FieldValues.int16;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import meridian.protocol.Quotes;
import meridian.protocol.sbe.MassQuoteEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.Side;
import org.agrona.MutableDirectBuffer;

/**
 * All the quotes that a session is to have on one instrument. Prices and quantities are in the instrument's units.
 *
 * @param entries at most 20; they are kept with the bids first, and each side's best first
 */
public record MassQuote(int instrumentId, List<Entry> entries) {
    private static final Comparator<Entry> BEST_FIRST = Comparator.comparing(Entry::side)
            .thenComparingLong(entry -> entry.side() == Side.Buy ? -entry.price() : entry.price());

    public record Entry(Side side, long price, long quantity) {
        public Entry {
            if (side != Side.Buy && side != Side.Sell) {
                throw new IllegalArgumentException("a quote's side is Buy or Sell, and not " + side);
            }
        }
    }

    public MassQuote {
        if (entries.size() > Quotes.MAX_ENTRIES) {
            throw new IllegalArgumentException("a mass quote has at most " + Quotes.MAX_ENTRIES + " entries");
        }
        entries = entries.stream().sorted(BEST_FIRST).toList();
    }

    /** With no entries yet. If it is sent so, it withdraws the session's quotes. */
    public static MassQuote on(int instrumentId) {
        return new MassQuote(instrumentId, List.of());
    }

    public MassQuote bid(long price, long quantity) {
        return with(new Entry(Side.Buy, price, quantity));
    }

    public MassQuote ask(long price, long quantity) {
        return with(new Entry(Side.Sell, price, quantity));
    }

    private MassQuote with(Entry entry) {
        return new MassQuote(
                instrumentId, Stream.concat(entries.stream(), Stream.of(entry)).toList());
    }

    void encode(MutableDirectBuffer buffer) {
        MessageHeaderEncoder header = header();
        MassQuoteEncoder request = new MassQuoteEncoder().wrapAndApplyHeader(buffer, 0, header);
        int bids = 0;
        for (int index = 0; index < entries.size(); index++) {
            Entry entry = entries.get(index);
            request.entries(2 * index, entry.price()).entries(2 * index + 1, entry.quantity());
            bids += entry.side() == Side.Buy ? 1 : 0;
        }
        request.instrumentId(int16(instrumentId)).bids((short) bids).asks((short) (entries.size() - bids));
        header.blockLength(Quotes.blockLength(entries.size()));
    }
}
