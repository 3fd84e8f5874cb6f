package meridian.sequencer.rejoin;

import java.nio.ByteBuffer;

/** A place in the Raft log, ordered as Raft orders logs: by the term of the last entry, then by its index. */
public record Position(long term, long index) implements Comparable<Position> {
    /** The end of an empty log. */
    public static final Position NONE = new Position(0, -1);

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
