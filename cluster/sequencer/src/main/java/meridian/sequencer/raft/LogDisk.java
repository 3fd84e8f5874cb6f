package meridian.sequencer.raft;

import java.io.IOException;
import meridian.sequencer.raft.engine.LogStore.SavedVote;

/**
 * One opening of the Raft log on its disk, to which an entry is only bytes. One thread appends, forces and cuts, one saves votes, one drops
 * old entries, and any may read. Methods that can throw block on the disk.
 */
public interface LogDisk extends AutoCloseable {
    /** It is durable when this returns. A crash on the way leaves the old vote or the new. */
    void saveVote(SavedVote vote) throws IOException;

    /** Copies the entry. It is durable, and can be read, only after {@link #force}. */
    void append(long index, byte[] bytes, int offset, int length) throws IOException;

    /** Makes the log durable, and also the knowledge that it reaches this index. In an empty log that is the checkpoint's. */
    void force(long lastIndex) throws IOException;

    /** Durably takes back the entries from the index on, if there are any. */
    void cutFrom(long index) throws IOException;

    /** Throws if the entry is gone or damaged. */
    byte[] read(long index) throws IOException;

    /** Where the log would begin without as many as can go of the entries up to the index, or any lower number if none can. */
    long firstIndexAfterDropping(long index);

    /** Does nothing once this is closed. */
    void dropBefore(long firstIndex) throws IOException;

    @Override
    void close() throws IOException;
}
