package meridian.operator.history;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import meridian.migration.NodeDirectory;
import meridian.migration.format6.OldStream;
import meridian.operator.OperatorException;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.protocol.RecordHandler;

/** The records from before a migration. No node serves them, so they are read from the directories of sequencers and relays. */
public final class MigratedRecords {
    private final OldStream stream;

    /** @param directories for each of which {@link #areIn} holds */
    public MigratedRecords(List<Path> directories) throws IOException {
        stream = new OldStream(
                directories.stream().flatMap(MigratedRecords::partsOf).toList());
    }

    /** Those that this machine has. */
    public static MigratedRecords of(ClusterConfig cluster) throws IOException {
        return new MigratedRecords(cluster.nodes().stream()
                .map(NodeConfig::directory)
                .filter(MigratedRecords::areIn)
                .toList());
    }

    /** Whether it is the directory of a migrated node, or that of its old files. */
    public static boolean areIn(Path directory) {
        return Files.isDirectory(nodeDirectory(directory).resolve(NodeDirectory.OLD));
    }

    private static Stream<Path> partsOf(Path directory) {
        return Stream.of(NodeDirectory.OLD, OldStream.END).map(nodeDirectory(directory)::resolve);
    }

    private static Path nodeDirectory(Path directory) {
        return directory.endsWith(NodeDirectory.OLD)
                ? directory.toAbsolutePath().getParent()
                : directory;
    }

    /** {@code Long.MAX_VALUE} if there are none. */
    public long oldest() {
        return stream.segmentAfter(0);
    }

    /** Hands over those of the range that it has from its start on, and returns the next number. */
    public long read(long from, long to, RecordHandler handler) throws IOException {
        long last = stream.replay(from, to, handler);
        long resumesAt = stream.segmentAfter(last + 1);
        if (last < to && resumesAt != Long.MAX_VALUE) {
            throw new OperatorException("record " + (last + 1)
                    + " is gone or damaged in the files from before the migration; they go on at " + resumesAt);
        }
        return last + 1;
    }
}
