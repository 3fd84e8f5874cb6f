package meridian.sequencer.numbering;

import java.nio.ByteBuffer;
import meridian.stream.block.Block;
import meridian.stream.block.HistoryEnd;
import meridian.stream.block.Timelines;

/** A copy of everything that {@link Numbering} remembers, which any thread may read. */
public record NumberingState(
        long sequence,
        long digest,
        long timeNanos,
        long retainFrom,
        long fingerprint,
        long tableHash,
        long[] sessions,
        long[] submitters,
        Timelines timelines,
        long leadNanos) {
    public static final NumberingState EMPTY =
            new NumberingState(0, Block.INITIAL_DIGEST, 0, 0, 0, 0, new long[0], new long[0], Timelines.NONE, 0);

    /** False if a row was changed behind the running hash's back. */
    public boolean isIntact() {
        return Table.hashOf(sessions) + Table.hashOf(submitters) == tableHash;
    }

    NumberingState withSubmitters(Table table) {
        return new NumberingState(
                sequence,
                digest,
                timeNanos,
                retainFrom,
                fingerprint,
                Table.hashOf(sessions) + table.hash(),
                sessions,
                table.copyOfCells(),
                timelines,
                leadNanos);
    }

    public HistoryEnd end() {
        return new HistoryEnd(timelines, sequence);
    }

    public int encodedBytes() {
        return (7 + sessions.length + submitters.length) * Long.BYTES + 2 * Integer.BYTES + timelines.encodedBytes();
    }

    public void encode(ByteBuffer out) {
        out.putLong(sequence).putLong(digest).putLong(timeNanos);
        out.putLong(retainFrom).putLong(fingerprint).putLong(tableHash);
        putCells(out, sessions);
        putCells(out, submitters);
        timelines.encode(out);
        out.putLong(leadNanos);
    }

    public static NumberingState decode(ByteBuffer in) {
        return new NumberingState(
                in.getLong(),
                in.getLong(),
                in.getLong(),
                in.getLong(),
                in.getLong(),
                in.getLong(),
                getCells(in),
                getCells(in),
                Timelines.decode(in),
                in.getLong());
    }

    private static void putCells(ByteBuffer out, long[] cells) {
        out.putInt(cells.length).asLongBuffer().put(cells);
        out.position(out.position() + cells.length * Long.BYTES);
    }

    private static long[] getCells(ByteBuffer in) {
        long[] cells = new long[in.getInt()];
        in.asLongBuffer().get(cells);
        in.position(in.position() + cells.length * Long.BYTES);
        return cells;
    }
}
