package meridian.frontend.feeds.snapshot;

import java.util.ArrayList;
import java.util.List;
import meridian.protocol.sbe.InstrumentUpdateEncoder;
import meridian.protocol.sbe.RefusalReason;
import meridian.protocol.sbe.SnapshotEndEncoder;
import meridian.protocol.sbe.SnapshotEntryEncoder;
import meridian.protocol.sbe.SnapshotStartEncoder;
import meridian.protocol.soup.Packets;

/**
 * A book as it was after the feed message with this number, ready to send.
 *
 * @param parts of the packets, each of which is sent in one turn
 * @param refusal null unless there is no snapshot to be had
 */
public record Snapshot(long number, Packets packets, List<Part> parts, RefusalReason refusal) {
    private static final int PART_BYTES = 32 << 10;

    public record Part(int offset, int length, int checksum) {}

    public boolean isSound(Part part) {
        return part.checksum() == Sums.of(packets.bytes(), part.offset(), part.length());
    }

    static Snapshot of(BookCopy copy) {
        if (copy.number() == 0) {
            return new Snapshot(0, null, List.of(), RefusalReason.UnknownInstrument);
        }
        int[] entries = {0};
        copy.forEach((side, orderId, price, quantity) -> entries[0]++);
        Packets packets = new Packets(Packets.sizeOf(SnapshotStartEncoder.BLOCK_LENGTH)
                + entries[0] * Packets.sizeOf(SnapshotEntryEncoder.BLOCK_LENGTH)
                + Packets.sizeOf(SnapshotEndEncoder.BLOCK_LENGTH));

        SnapshotStartEncoder start = packets.add(new SnapshotStartEncoder()).entries(entries[0]);
        start.buffer().putBytes(start.offset(), copy.state(), 0, InstrumentUpdateEncoder.BLOCK_LENGTH);
        SnapshotEntryEncoder entry = new SnapshotEntryEncoder();
        copy.forEach((side, orderId, price, quantity) -> packets.add(entry)
                .instrumentId((short) copy.instrumentId)
                .orderId(orderId)
                .side(side)
                .price(price)
                .quantity(quantity));
        SnapshotEndEncoder end = packets.add(new SnapshotEndEncoder());
        end.buffer().putBytes(end.offset(), copy.state(), 0, SnapshotEndEncoder.BLOCK_LENGTH);
        return new Snapshot(copy.number(), packets, partsOf(packets), null);
    }

    private static List<Part> partsOf(Packets packets) {
        List<Part> parts = new ArrayList<>();
        for (int start = 0, end = 0; start < packets.length(); start = end) {
            while (end < packets.length() && end - start < PART_BYTES) {
                end = Packets.next(packets.bytes(), end);
            }
            parts.add(new Part(start, end - start, Sums.of(packets.bytes(), start, end - start)));
        }
        return parts;
    }
}
