package meridian.sequencer.intake;

import java.nio.ByteBuffer;
import meridian.sequencer.numbering.TimelineStart;

/** What {@link Intake} needs of consensus. */
public interface ReplicatedLog {
    long NOT_LEADING = 0;
    long REFUSED = -1;

    /** The term in which this member leads and takes entries, or {@link #NOT_LEADING}. */
    long leadingTerm();

    /** The timeline that this leader has to begin before any more input, or null if the last one goes on. */
    TimelineStart timelineToBegin();

    /** Copies the entry and returns its index, or {@link #REFUSED}, as it is in any other term. */
    long append(long term, ByteBuffer entry);

    long committedIndex();

    /** Whether this member's own disk is still busy with an entry. */
    boolean isWriting();

    /** Whether the log is being handed to members at another site. */
    default boolean isMovingSites() {
        return false;
    }
}
