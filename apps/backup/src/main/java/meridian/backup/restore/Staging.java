package meridian.backup.restore;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import meridian.replica.archive.ChunkFiles;
import meridian.replica.peer.ChunkName;
import meridian.replica.snapshot.SnapshotStore;
import meridian.stream.log.StreamImport;
import meridian.stream.log.StreamLog;
import org.agrona.IoUtil;

/**
 * A scratch directory, laid out as a node's, that holds what has been fetched until all of it has passed its checks.
 *
 * @param keepsFiles false if the backup is only checked
 */
record Staging(Path directory, long segmentBytes, boolean keepsFiles) implements AutoCloseable {
    static Staging forChecking() throws IOException {
        return new Staging(Files.createTempDirectory("meridian-verify"), 0, false);
    }

    Path streamDirectory() {
        return StreamLog.directoryIn(directory);
    }

    Path snapshotDirectory() {
        return directory.resolve("snapshots");
    }

    Path outputDirectory() {
        return ChunkFiles.directoryIn(directory);
    }

    StreamImport newStream() {
        return new StreamImport(streamDirectory(), segmentBytes);
    }

    Path snapshot(long sequence) throws IOException {
        return new SnapshotStore(Files.createDirectories(snapshotDirectory())).file(sequence);
    }

    Path chunk(ChunkName chunk) throws IOException {
        return Files.createDirectories(outputDirectory()).resolve(ChunkFiles.fileName(chunk));
    }

    @Override
    public void close() {
        IoUtil.delete(directory.toFile(), false);
    }
}
