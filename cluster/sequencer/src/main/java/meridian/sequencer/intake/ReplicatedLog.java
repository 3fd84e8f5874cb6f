package meridian.sequencer.intake;

/** What {@link Intake} needs of consensus. */
public interface ReplicatedLog {
    long NOT_LEADING = 0;
    long REFUSED = -1;

    /** The term in which this member leads and takes entries, or {@link #NOT_LEADING}. */
    long leadingTerm();

    /** Takes ownership of the entry and returns its index, or {@link #REFUSED}, as it is in any other term. */
    long append(long term, byte[] entry);

    long committedIndex();

    /** Whether this member's own disk is still busy with an entry. */
    boolean isWriting();
}
