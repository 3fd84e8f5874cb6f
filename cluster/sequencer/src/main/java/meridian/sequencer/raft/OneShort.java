package meridian.sequencer.raft;

/**
 * A follower's half of committing without a second round trip. The leader says how far its log is at most
 * <em>one short</em> of a majority of disks, not counting this follower's. Whatever of that is on this disk too is on a
 * majority, in the leader's own term, which is Raft's rule for committing. See {@code journal/012}.
 *
 * <p>The two facts arrive on different threads, in either order. Each method returns the index now known committed.
 */
final class OneShort {
    static final long NOTHING = -1;

    private long term;
    private long oneShortIndex = NOTHING;
    private long writtenIndex = NOTHING;

    synchronized long onOneShort(long leaderTerm, long index) {
        if (isCurrent(leaderTerm)) {
            oneShortIndex = Math.max(oneShortIndex, index);
        }
        return Math.min(oneShortIndex, writtenIndex);
    }

    /** The disk now matches that leader's log up to the index. */
    synchronized long onWritten(long leaderTerm, long index) {
        if (isCurrent(leaderTerm)) {
            writtenIndex = Math.max(writtenIndex, index);
        }
        return Math.min(oneShortIndex, writtenIndex);
    }

    private boolean isCurrent(long leaderTerm) {
        if (leaderTerm > term) {
            term = leaderTerm;
            oneShortIndex = NOTHING;
            writtenIndex = NOTHING;
        }
        return leaderTerm == term;
    }
}
