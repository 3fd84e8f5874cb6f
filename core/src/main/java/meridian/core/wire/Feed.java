package meridian.core.wire;

import meridian.core.state.Execution;
import meridian.core.state.Instrument;
import meridian.core.state.Orders;
import meridian.core.state.State;
import meridian.core.state.Venue;
import meridian.protocol.sbe.BookOrderAddedEncoder;
import meridian.protocol.sbe.BookOrderReducedEncoder;
import meridian.protocol.sbe.BookTradeEncoder;
import meridian.protocol.sbe.InstrumentUpdateEncoder;
import meridian.protocol.sbe.Side;

/** What the market is told. */
public final class Feed {
    private final Venue venue;
    private final Orders orders;
    private final Outlet<InstrumentUpdateEncoder> updated;
    private final Outlet<BookOrderAddedEncoder> added;
    private final Outlet<BookOrderReducedEncoder> reduced;
    private final Outlet<BookTradeEncoder> traded;

    Feed(State state, Outlets outlets) {
        venue = state.venue;
        orders = state.orders;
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

    public void added(Instrument instrument, int order, long levelQuantity) {
        long number = instrument.nextFeedNumber();
        added.encoder
                .sequence(venue.sequence())
                .time(venue.nowNanos())
                .instrumentId((short) instrument.id())
                .number(number)
                .orderId(orders.id(order))
                .side(orders.side(order))
                .price(orders.price(order))
                .quantity(orders.shown(order))
                .levelQuantity(levelQuantity);
        added.send(instrument.id(), number);
    }

    public void reduced(Instrument instrument, int order, long quantity, long levelQuantity) {
        long number = instrument.nextFeedNumber();
        reduced.encoder
                .sequence(venue.sequence())
                .time(venue.nowNanos())
                .instrumentId((short) instrument.id())
                .number(number)
                .orderId(orders.id(order))
                .side(orders.side(order))
                .price(orders.price(order))
                .quantity(quantity)
                .levelQuantity(levelQuantity);
        reduced.send(instrument.id(), number);
    }

    public void traded(Instrument instrument, Execution execution, long orderId, Side side, long levelQuantity) {
        long number = instrument.nextFeedNumber();
        traded.encoder
                .sequence(venue.sequence())
                .time(venue.nowNanos())
                .instrumentId((short) instrument.id())
                .number(number)
                .orderId(orderId)
                .side(side)
                .price(execution.price())
                .quantity(execution.quantity())
                .levelQuantity(levelQuantity)
                .executionId(execution.id());
        traded.send(instrument.id(), number);
    }
}
