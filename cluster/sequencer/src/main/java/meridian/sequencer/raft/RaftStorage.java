package meridian.sequencer.raft;

import java.io.IOException;
import java.util.concurrent.Executor;
import meridian.sequencer.peer.Lives;
import meridian.sequencer.raft.engine.LogStore.SavedVote;
import meridian.sequencer.rejoin.Position;

/** All that a {@link RaftMember} keeps on its disk. A simulation supplies its own. Methods that can throw block on the disk. */
public interface RaftStorage extends AutoCloseable {
    /**
     * @param outline of the entries, all of which are durable. The caller takes it over
     * @param damaged entries are gone that the member may have acknowledged, and perhaps its term and vote too
     */
    record Opened(LogDisk disk, LogOutline outline, SavedVote vote, boolean damaged) {}

    /**
     * Opens a log that {@linkplain LogOutline#continues continues} the checkpoint, whatever the disk holds. If it has lost anything, the
     * disk is first {@linkplain #markLost marked}. The last log that was opened has been closed.
     */
    Opened open(Position checkpoint) throws IOException;

    /** Runs the rounds in which entries are written. It is given one at a time. */
    Executor writer();

    /** On disk, so that a restart in the middle of a rebuild does not make a damaged member look whole. */
    void markLost() throws IOException;

    boolean isMarkedLost() throws IOException;

    void unmarkLost() throws IOException;

    /** {@link Lives#UNKNOWN} if none have been saved, or they are damaged. */
    Lives savedLives() throws IOException;

    void saveLives(Lives lives) throws IOException;

    /** For fault injection: no write of entries ends within this time. It replaces any earlier stall, so 0 ends one. */
    void stall(long nanos);

    @Override
    void close() throws IOException;
}
