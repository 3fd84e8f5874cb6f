package meridian.sequencer.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import meridian.platform.ClusterConfig;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.util.SizeInBytes;

/** A Raft log with no entries that has lost none either, for a member whose checkpoint holds all of history. */
public final class EmptyLog {
    private EmptyLog() {}

    /** For a node that is not running. The caller forces the files to the disk. */
    public static void write(Path nodeDirectory, ClusterConfig cluster, long term) throws IOException {
        Path directory = RaftFiles.groupDirectory(nodeDirectory, cluster);
        try (RaftStorage storage = RaftStorage.newBuilder()
                .setDirectory(directory.toFile())
                .setOption(RaftStorage.StartupOption.FORMAT)
                .setStorageFreeSpaceMin(SizeInBytes.ZERO)
                .build()) {
            storage.initialize();
            storage.getMetadataFile().persist(org.apache.ratis.server.storage.RaftStorageMetadata.valueOf(term, null));
        }
        // Ratis would delete it only when the process ends, after the caller has listed the files.
        Files.delete(directory.resolve("in_use.lock"));
    }
}
