package meridian.sequencer.rejoin;

import static meridian.platform.Node.TERMS_PER_PROMOTION;

import java.nio.ByteBuffer;
import meridian.stream.block.HistoryEnd;

/** A place in the Raft log, ordered as Raft orders logs: by the term of the last entry, then by its index. */
public record Position(long term, long index) implements Comparable<Position> {
    /** The end of an empty log. */
    public static final Position NONE = new Position(0, -1);

    private static final long TERMS_PER_TIMELINE = 100_000;

    /** For entries that give no record, beyond one for each that does. */
    private static final long SPARE_ENTRIES_PER_TIMELINE = 5_000_000_000L;

    /**
     * A place beyond every log of this history, in term and in index, however far disks that are lost had got. It grows with the
     * history, and every recovery begins a timeline, so it lies beyond the logs of earlier recoveries too.
     */
    public static Position beyond(HistoryEnd history) {
        long timelines = Math.min(history.timelines().all().size(), TERMS_PER_PROMOTION / TERMS_PER_TIMELINE - 1);
        return new Position(
                1 + history.timelines().promotions() * TERMS_PER_PROMOTION + timelines * TERMS_PER_TIMELINE,
                1 + timelines * SPARE_ENTRIES_PER_TIMELINE + 2 * history.sequence());
    }

    public boolean isBefore(Position other) {
        return compareTo(other) < 0;
    }

    @Override
    public int compareTo(Position other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }

    public void encode(ByteBuffer out) {
        out.putLong(term).putLong(index);
    }

    public static Position decode(ByteBuffer in) {
        return new Position(in.getLong(), in.getLong());
    }

    @Override
    public String toString() {
        return "entry " + index + " of term " + term;
    }
}
