package meridian.sequencer.raft.engine;

import java.nio.ByteBuffer;
import meridian.sequencer.rejoin.Membership;
import meridian.sequencer.rejoin.Position;

/**
 * The log, the term and the vote. No method blocks or calls back. A write shows at once to every reader here, and is reported to
 * {@link Raft} when it is durable. Entries and cuts become durable in the order in which they were made, and so do votes. A vote may pass
 * entries, but <b>no entry passes the vote of its term.</b> When an engine is made, all that the store holds is durable.
 */
public interface LogStore {
    long NO_INDEX = -1;
    long NO_TERM = 0;
    long NO_STAMP = 0;
    long STAMP_BEING_READ = -1;

    /** @param candidate a node ID, or {@link Raft#NOBODY} */
    record SavedVote(long term, int candidate) {}

    /** As it was when the store was opened. */
    SavedVote savedVote();

    /** To be followed by {@link Raft#onVoteSaved}. */
    void saveVote(long term, int candidate);

    /** The index of the newest checkpoint, up to which everything is committed, or {@link #NO_INDEX}. */
    long checkpointIndex();

    /** The oldest entry that is held. In an empty log it is the one that comes next. */
    long firstIndex();

    /** The newest entry that a read has found damaged, or {@link #NO_INDEX}. Reads stop short of it, and no stamp is read from it. */
    default long damagedIndex() {
        return NO_INDEX;
    }

    /** In an empty log it is that of the checkpoint. */
    long lastIndex();

    /** {@link #NO_TERM} unless the entry is held, or is the checkpoint's. */
    long termAt(long index);

    default Position last() {
        return new Position(termAt(lastIndex()), lastIndex());
    }

    /** Those of the newest entry that names any, committed or not, or else of the checkpoint. The same object until they change. */
    Membership members();

    /** The index of that entry, or of the checkpoint. */
    long membersIndex();

    /** The venue time of the newest input up to the index, {@link #NO_STAMP}, or {@link #STAMP_BEING_READ} if it is to be asked again. */
    long stampUpTo(long index);

    /**
     * Entries from the first index on, short of the second, and no more once they have that many bytes. There are none while they are
     * being fetched from the disk. The result is valid until the next call.
     */
    Entries read(long fromIndex, long endIndex, int enoughBytes);

    /** This and the other appends are to be followed by {@link Raft#onSynced}. One report may stand for many. */
    void appendInput(long term, ByteBuffer input);

    void appendMembers(long term, Membership members);

    /** Copies one of a leader's entries. */
    void append(Entries entries, int offset);

    /** @param cut the number of this cut, which {@link Raft#onSynced} names for the writes that follow it. Before any it is 0 */
    void cutFrom(long index, long cut);
}
