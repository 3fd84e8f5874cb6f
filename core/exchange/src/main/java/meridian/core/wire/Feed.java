package meridian.core.wire;

import meridian.core.state.Execution;
import meridian.core.state.Instrument;
import meridian.core.state.Order;
import meridian.core.state.State;
import meridian.core.state.Venue;
import meridian.protocol.sbe.BookOrderAddedEncoder;
import meridian.protocol.sbe.BookOrderReducedEncoder;
import meridian.protocol.sbe.BookTradeEncoder;
import meridian.protocol.sbe.InstrumentUpdateEncoder;
import meridian.protocol.sbe.Side;

/** What the market is told. */
public final class Feed {
    /** The order ID of a trade in something that was never shown, which leaves the book as it is. */
    public static final long NO_ORDER = 0;

    private final Venue venue;
    private final Outlet<InstrumentUpdateEncoder> updated;
    private final Outlet<BookOrderAddedEncoder> added;
    private final Outlet<BookOrderReducedEncoder> reduced;
    private final Outlet<BookTradeEncoder> traded;

    Feed(State state, Outlets outlets) {
        venue = state.venue;
        updated = outlets.open(new InstrumentUpdateEncoder()::wrapAndApplyHeader, InstrumentUpdateEncoder.BLOCK_LENGTH);
        added = outlets.open(new BookOrderAddedEncoder()::wrapAndApplyHeader, BookOrderAddedEncoder.BLOCK_LENGTH);
        reduced = outlets.open(new BookOrderReducedEncoder()::wrapAndApplyHeader, BookOrderReducedEncoder.BLOCK_LENGTH);
        traded = outlets.open(new BookTradeEncoder()::wrapAndApplyHeader, BookTradeEncoder.BLOCK_LENGTH);
    }

    public void updated(Instrument instrument) {
        long number = instrument.nextFeedNumber();
        updated.encoder
                .sequence(venue.sequence())
                .time(venue.nowNanos())
                .instrumentId((short) instrument.id())
                .number(number)
                .status(instrument.status())
                .rules((short) instrument.rules().version())
                .indexPrice(instrument.indexPrice())
                .markPrice(instrument.markPrice())
                .fundingIndex(instrument.fundingIndex());
        updated.send(instrument.id(), number);
    }

    public void added(Instrument instrument, Order order, long levelQuantity) {
        long number = instrument.nextFeedNumber();
        added.begin(instrument.id(), number)
                .int16(BookOrderAddedEncoder.instrumentIdEncodingOffset(), instrument.id())
                .int64(BookOrderAddedEncoder.numberEncodingOffset(), number)
                .int64(BookOrderAddedEncoder.orderIdEncodingOffset(), order.id())
                .int8(BookOrderAddedEncoder.sideEncodingOffset(), order.side().value())
                .int64(BookOrderAddedEncoder.priceEncodingOffset(), order.price())
                .int64(BookOrderAddedEncoder.quantityEncodingOffset(), order.shown())
                .int64(BookOrderAddedEncoder.levelQuantityEncodingOffset(), levelQuantity);
    }

    public void reduced(Instrument instrument, Order order, long quantity, long levelQuantity) {
        long number = instrument.nextFeedNumber();
        reduced.begin(instrument.id(), number)
                .int16(BookOrderReducedEncoder.instrumentIdEncodingOffset(), instrument.id())
                .int64(BookOrderReducedEncoder.numberEncodingOffset(), number)
                .int64(BookOrderReducedEncoder.orderIdEncodingOffset(), order.id())
                .int8(BookOrderReducedEncoder.sideEncodingOffset(), order.side().value())
                .int64(BookOrderReducedEncoder.priceEncodingOffset(), order.price())
                .int64(BookOrderReducedEncoder.quantityEncodingOffset(), quantity)
                .int64(BookOrderReducedEncoder.levelQuantityEncodingOffset(), levelQuantity);
    }

    public void traded(Instrument instrument, Execution execution, long orderId, Side side, long levelQuantity) {
        long number = instrument.nextFeedNumber();
        traded.begin(instrument.id(), number)
                .int16(BookTradeEncoder.instrumentIdEncodingOffset(), instrument.id())
                .int64(BookTradeEncoder.numberEncodingOffset(), number)
                .int64(BookTradeEncoder.orderIdEncodingOffset(), orderId)
                .int8(BookTradeEncoder.sideEncodingOffset(), side.value())
                .int64(BookTradeEncoder.priceEncodingOffset(), execution.price())
                .int64(BookTradeEncoder.quantityEncodingOffset(), execution.quantity())
                .int64(BookTradeEncoder.levelQuantityEncodingOffset(), levelQuantity)
                .int64(BookTradeEncoder.executionIdEncodingOffset(), execution.id());
    }
}
