package meridian.sequencer.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import meridian.platform.ClusterConfig;
import meridian.sequencer.raft.engine.LogStore.SavedVote;
import meridian.sequencer.raft.engine.Raft;

/** A Raft log with no entries that has lost none either, for a member whose checkpoint holds all of history. */
public final class EmptyLog {
    private EmptyLog() {}

    /** For a node that is not running. The caller forces the files to the disk. */
    public static void write(Path nodeDirectory, ClusterConfig cluster, long term) throws IOException {
        Path directory = Files.createDirectories(RaftFiles.logDirectory(nodeDirectory, cluster));
        new VoteFile(directory.resolve(VoteFile.NAME)).save(new SavedVote(term, Raft.NOBODY));
    }
}
