package meridian.marketdata.snapshot;

import java.util.Iterator;
import java.util.List;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.BookView;
import meridian.protocol.sbe.SnapshotEndEncoder;
import meridian.protocol.sbe.SnapshotEntryEncoder;
import meridian.protocol.sbe.SnapshotStartEncoder;
import meridian.replica.ReplicaContext;
import meridian.replica.serve.Answer;

/** Encodes an exact copy of a book, which no longer changes, a piece at a time. */
final class SnapshotEncoder {
    private static final int ENTRIES_PER_STEP = 2048;
    private static final int FRAMED_ENTRY_BYTES =
            Short.BYTES + Envelope.HEADER_BYTES + SnapshotEntryEncoder.BLOCK_LENGTH;
    private static final int START_AND_END_BYTES = 128;

    private final short instrumentId;
    private final BookView view;
    private final BookCopy.Point point;
    private final Iterator<Level> levels;
    private final Answer messages;
    private final SnapshotStartEncoder start;
    private final SnapshotEntryEncoder entry = new SnapshotEntryEncoder();
    private int entries;

    SnapshotEncoder(ReplicaContext replica, int instrumentId, BookView view, BookCopy copy) {
        this.instrumentId = (short) instrumentId;
        this.view = view;
        point = copy.point();
        List<Level> all = copy.levels();
        levels = all.iterator();
        int maxEntries = view == BookView.Levels
                ? all.size()
                : all.stream().mapToInt(Level::places).sum();
        messages = new Answer(replica, point.sequence(), maxEntries * FRAMED_ENTRY_BYTES + START_AND_END_BYTES);
        BookCopy.State state = copy.state();
        start = messages.add(new SnapshotStartEncoder())
                .sequence(point.sequence())
                .time(point.timeNanos())
                .instrumentId(this.instrumentId)
                .number(point.number())
                .status(state.status())
                .rules((short) state.rules())
                .indexPrice(state.indexPrice())
                .markPrice(state.markPrice())
                .fundingIndex(state.fundingIndex());
    }

    /** Returns null until the last step. */
    Snapshot step() {
        int enough = entries + ENTRIES_PER_STEP;
        while (levels.hasNext() && entries < enough) {
            write(levels.next());
        }
        if (levels.hasNext()) {
            return null;
        }
        start.entries(entries);
        messages.add(new SnapshotEndEncoder())
                .sequence(point.sequence())
                .time(point.timeNanos())
                .instrumentId(instrumentId)
                .number(point.number());
        return new Snapshot(point.number(), entries, messages);
    }

    private void write(Level level) {
        if (view == BookView.Levels) {
            write(level, 0, level.total);
            return;
        }
        for (int place = 0; place < level.places(); place++) {
            write(level, level.orderId(place), level.quantity(place));
        }
    }

    private void write(Level level, long orderId, long quantity) {
        if (quantity > 0) {
            messages.add(entry)
                    .instrumentId(instrumentId)
                    .orderId(orderId)
                    .side(level.side)
                    .price(level.price)
                    .quantity(quantity);
            entries++;
        }
    }
}
