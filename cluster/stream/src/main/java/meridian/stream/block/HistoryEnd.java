package meridian.stream.block;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;

/** The last record that a node knows to have been committed, with the timelines that lead to it. */
public record HistoryEnd(Timelines timelines, long sequence) {
    public static final HistoryEnd NONE = new HistoryEnd(Timelines.NONE, 0);

    /** A node that knows of a timeline knows of its first record, even if it does not hold that. */
    public HistoryEnd {
        if (!timelines.isEmpty()) {
            sequence = Math.max(
                    sequence, timelines.all().get(timelines.all().size() - 1).firstSequence());
        }
    }

    /** For a record of which only the timeline is known. It can be held against a whole history, but not the other way round. */
    public static HistoryEnd at(long timelineId, long sequence) {
        return new HistoryEnd(Timelines.NONE.then(timelineId, sequence, 0), sequence);
    }

    public long timelineId() {
        return timelines.currentId();
    }

    /** Whether everything up to the other end is a part of this history. */
    public boolean includes(HistoryEnd other) {
        return other.timelines.isEmpty()
                || (other.sequence <= sequence
                        && (timelineId() == other.timelineId()
                                || timelines.idAt(other.sequence) == other.timelineId()));
    }

    /** Whether each has records that the other's history can never have. */
    public boolean forksFrom(HistoryEnd other) {
        return !includes(other) && !other.includes(this);
    }

    /** Timelines that end early say nothing. */
    public static HistoryEnd decode(ByteBuffer timelines, long sequence) {
        try {
            return new HistoryEnd(Timelines.decode(timelines), sequence);
        } catch (BufferUnderflowException cutShort) {
            return NONE;
        }
    }

    @Override
    public String toString() {
        return "up to " + sequence + " in " + timelines;
    }
}
