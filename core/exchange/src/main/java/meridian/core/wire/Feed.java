package meridian.core.wire;

import static meridian.core.wire.Transcript.head;

import meridian.core.state.Auction;
import meridian.core.state.BookSide;
import meridian.core.state.Instrument;
import meridian.core.state.Order;
import meridian.core.state.Sides;
import meridian.protocol.sbe.AmendInstrumentDecoder;
import meridian.protocol.sbe.AuctionUpdateEncoder;
import meridian.protocol.sbe.BookOrderAddedEncoder;
import meridian.protocol.sbe.BookOrderReducedEncoder;
import meridian.protocol.sbe.BookTradeEncoder;
import meridian.protocol.sbe.InstrumentAmendedEncoder;
import meridian.protocol.sbe.InstrumentUpdateEncoder;

/** What the market is told. */
public final class Feed {
    /** The order ID of a trade in something that was never shown, which leaves the book as it is. */
    public static final long NO_ORDER = 0;

    private final Transcript transcript;
    private final Outlet<InstrumentUpdateEncoder> updated;
    private final Outlet<AuctionUpdateEncoder> auctionUpdated;

    private final Outlet<InstrumentAmendedEncoder> amended;

    Feed(Outlets outlets) {
        transcript = outlets.transcript();
        amended =
                outlets.open(new InstrumentAmendedEncoder()::wrapAndApplyHeader, InstrumentAmendedEncoder.BLOCK_LENGTH);
        auctionUpdated =
                outlets.open(new AuctionUpdateEncoder()::wrapAndApplyHeader, AuctionUpdateEncoder.BLOCK_LENGTH);
        updated = outlets.open(new InstrumentUpdateEncoder()::wrapAndApplyHeader, InstrumentUpdateEncoder.BLOCK_LENGTH);
    }

    public void updated(Instrument instrument) {
        long number = instrument.nextFeedNumber();
        updated.encoder
                .instrumentId((short) instrument.id())
                .number(number)
                .status(instrument.status())
                .rules((short) instrument.rules().version())
                .indexPrice(instrument.indexPrice())
                .markPrice(instrument.markPrice())
                .fundingIndex(instrument.fundingIndex());
        updated.send(instrument.id(), number);
    }

    public void auctionUpdated(Instrument book, Auction auction, long volume, long imbalance) {
        long number = book.nextFeedNumber();
        auctionUpdated
                .encoder
                .instrumentId((short) book.id())
                .number(number)
                .price(auction.price())
                .volume(volume)
                .imbalance(imbalance)
                .endsAt(auction.endNanos());
        auctionUpdated.send(book.id(), number);
    }

    /** The two messages end with the same terms. */
    public void amended(Instrument instrument, AmendInstrumentDecoder request) {
        long number = instrument.nextFeedNumber();
        InstrumentAmendedEncoder message = amended.encoder
                .instrumentId((short) instrument.id())
                .number(number)
                .amendments(instrument.amendments());
        int terms = AmendInstrumentDecoder.tickSizeEncodingOffset();
        message.buffer()
                .putBytes(
                        message.offset() + InstrumentAmendedEncoder.tickSizeEncodingOffset(),
                        request.buffer(),
                        request.offset() + terms,
                        AmendInstrumentDecoder.BLOCK_LENGTH - terms);
        amended.send(instrument.id(), number);
    }

    public void added(Instrument instrument, Order order, long levelQuantity) {
        long head = head(Transcript.ADDED, order.sideCode(), order.instrument(), 0);
        transcript.add(
                BookOrderAddedEncoder.BLOCK_LENGTH, head, instrument.nextFeedNumber(), order.id(), order.price());
        transcript.and(order.shown(), levelQuantity);
    }

    public void reduced(Instrument instrument, Order order, long quantity, long levelQuantity) {
        long head = head(Transcript.REDUCED, order.sideCode(), order.instrument(), 0);
        transcript.add(
                BookOrderReducedEncoder.BLOCK_LENGTH, head, instrument.nextFeedNumber(), order.id(), order.price());
        transcript.and(quantity, levelQuantity);
    }

    /** For the latest {@link Responses#executed execution}. */
    public void traded(BookSide maker, long orderId, long levelQuantity) {
        long head = head(Transcript.TRADED, Sides.code(maker.sells()), maker.instrument.id(), 0);
        transcript.add(BookTradeEncoder.BLOCK_LENGTH, head, maker.instrument.nextFeedNumber(), orderId, levelQuantity);
    }
}
