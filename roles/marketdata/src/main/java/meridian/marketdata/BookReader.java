package meridian.marketdata;

import meridian.core.Core;
import meridian.core.view.InstrumentView;
import meridian.delivery.topics.BookRange;
import meridian.protocol.Channel;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.SnapshotStartEncoder;
import org.agrona.collections.LongArrayList;
import org.agrona.concurrent.UnsafeBuffer;

/** Reads one range of a book, on the core's thread. */
final class BookReader {
    private static final int ORDERS_PER_RANGE = 2_048;
    private static final int RANGE_MICROS = 150;

    /** A fall leaves thousands behind it. Going through their orders instead would take a round trip for each range (journal/654). */
    private static final int FEW_LEVELS = 8_192;

    private static final int LEVELS_PER_MICRO = 50;

    private final LongArrayList entries;
    private long lastJoined;
    private boolean unfinished;

    private BookReader(LongArrayList entries) {
        this.entries = entries;
    }

    static int expectedMicros(BookRange range) {
        return triesLevels(range) ? 20 : RANGE_MICROS;
    }

    /** What a side of many levels has cost beyond the expected. */
    static int furtherMicros(BookRange range, BookRange.Contents found) {
        if (!triesLevels(range)) {
            return 0;
        }
        return found.throughPrice() == 0
                ? found.entries().length / 3 / LEVELS_PER_MICRO
                : FEW_LEVELS / LEVELS_PER_MICRO + RANGE_MICROS;
    }

    /** @param scratch serves every reading, since a list that grew for each would have the core's thread touch fresh memory four times over */
    static BookRange.Contents read(Core core, BookRange range, LongArrayList scratch) {
        scratch.clear();
        BookReader reader = new BookReader(scratch);
        long throughPrice = triesLevels(range) && reader.readLevels(core, range) ? 0 : reader.readOrders(core, range);
        UnsafeBuffer state = state(core, range.instrumentId());
        long[] entries = reader.entries.toLongArray();
        return reader.unfinished
                ? new BookRange.Contents(
                        state, entries[entries.length - 2] - tick(core, range), reader.lastJoined, entries)
                : new BookRange.Contents(state, throughPrice, 0, entries);
    }

    /** From one price to the next that is worse. An amended book may have orders off its tick. */
    private static long tick(Core core, BookRange range) {
        InstrumentView book = core.instrument(range.instrumentId());
        long tickSize = book != null && book.amendments() == 0 ? book.listing().tickSize() : 1;
        return range.side() == Side.Buy ? -tickSize : tickSize;
    }

    /** The core lists levels without visiting their orders, but only from the best. */
    private static boolean triesLevels(BookRange range) {
        return !range.byOrder() && range.behindPrice() == 0;
    }

    private boolean readLevels(Core core, BookRange range) {
        core.forEachLevel(
                range.instrumentId(), range.side(), FEW_LEVELS + 1, (price, quantity) -> add(0, price, quantity));
        if (entries.size() > 3 * FEW_LEVELS) {
            entries.clear();
            return false;
        }
        return true;
    }

    private long readOrders(Core core, BookRange range) {
        long resumedPrice = range.joinedAfter() == 0 ? 0 : range.behindPrice() + tick(core, range);
        return core.forEachOrder(range.instrumentId(), range.side(), range.behindPrice(), ORDERS_PER_RANGE, order -> {
            if (order.price() == resumedPrice && order.joinedAtFeedNumber() <= range.joinedAfter()) {
                return;
            }
            if (range.byOrder() && entries.size() == 3 * BookRange.MAX_ORDERS) {
                unfinished = true;
                return;
            }
            lastJoined = order.joinedAtFeedNumber();
            int last = entries.size() - 1;
            if (!range.byOrder() && last > 0 && entries.getLong(last - 1) == order.price()) {
                entries.setLong(last, entries.getLong(last) + order.shownQuantity());
            } else {
                add(range.byOrder() ? order.orderId() : 0, order.price(), order.shownQuantity());
            }
        });
    }

    private void add(long orderId, long price, long quantity) {
        entries.addLong(orderId);
        entries.addLong(price);
        entries.addLong(quantity);
    }

    private static UnsafeBuffer state(Core core, int instrumentId) {
        UnsafeBuffer state = new UnsafeBuffer(new byte[BookRange.Contents.STATE_BYTES]);
        SnapshotStartEncoder start = new SnapshotStartEncoder()
                .wrap(state, 0)
                .sequence(core.sequence())
                .time(core.timeNanos())
                .instrumentId((short) instrumentId)
                .number(core.lastNumber(Channel.FEED, instrumentId));
        InstrumentView instrument = core.instrument(instrumentId);
        if (instrument != null) {
            start.status(instrument.status())
                    .rules((short) instrument.rules())
                    .indexPrice(instrument.indexPrice())
                    .markPrice(instrument.markPrice())
                    .fundingIndex(instrument.fundingIndex());
        }
        return state;
    }
}
