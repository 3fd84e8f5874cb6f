package meridian.sequencer.raft;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import meridian.platform.ClusterConfig;
import meridian.platform.Node;
import meridian.platform.config.ConfigException;
import meridian.platform.disk.SharedDisk;
import meridian.platform.disk.SpareFiles;
import meridian.sequencer.raft.engine.LogStore.SavedVote;
import meridian.sequencer.raft.engine.Raft;
import org.agrona.IoUtil;

/** The directory of the Raft log, and the files beside it. Every method blocks on the disk. */
final class RaftFiles {
    /** A checkpoint retires four or five segments. */
    private static final int MOST_SPARES = 8;

    private final Path root;
    private final Path current;
    private final Path spent;
    private final SpareFiles spares;
    private final Path lostMark;

    RaftFiles(Node node) throws IOException {
        Path nodeDirectory = node.config().directory();
        root = nodeDirectory.resolve("raft");
        current = logDirectory(nodeDirectory, node.cluster());
        spent = nodeDirectory.resolve("raft-spent");
        spares = new SpareFiles(nodeDirectory.resolve("raft-spare"), MOST_SPARES);
        lostMark = nodeDirectory.resolve("raft-lost");
        // Raft's messages name the group too, so no member could go on alone with the one that it finds.
        if (Files.notExists(current.getParent())
                && list(root).stream().anyMatch(group -> Files.isDirectory(group.resolve("current")))) {
            throw new ConfigException("the Raft log in " + root + " was written under another name than '"
                    + node.cluster().name()
                    + "'. A cluster's name cannot be changed, so put the old one back in the cluster file");
        }
    }

    static UUID groupOf(ClusterConfig cluster) {
        return UUID.nameUUIDFromBytes(cluster.name().getBytes(StandardCharsets.UTF_8));
    }

    static Path logDirectory(Path nodeDirectory, ClusterConfig cluster) {
        return nodeDirectory
                .resolve("raft")
                .resolve(groupOf(cluster).toString())
                .resolve("current");
    }

    Path logDirectory() {
        return current;
    }

    VoteFile vote() {
        return new VoteFile(current.resolve(VoteFile.NAME));
    }

    /** Begins a log if there is none. The vote is written again, since a killed process may have left it only in the page cache. */
    SavedVote openVote() throws IOException {
        Files.createDirectories(current);
        boolean isNew = segments().isEmpty() && Files.notExists(vote().path());
        SavedVote saved = isNew ? new SavedVote(0, Raft.NOBODY) : vote().read();
        vote().save(saved);
        return saved;
    }

    Path root() {
        return root;
    }

    SyncedMark openSyncedMark() throws IOException {
        return new SyncedMark(root.resolveSibling("raft-synced"), !segments().isEmpty());
    }

    void prepareForOpening() throws IOException {
        if (segments().isEmpty() && !Files.exists(vote().path())) {
            markLost();
        }
        // What a killed process wrote may be only in the page cache, and will be taken to be on disk.
        for (SegmentName segment : segments()) {
            try (FileChannel file = FileChannel.open(segment.path(), StandardOpenOption.WRITE)) {
                file.force(false);
            }
        }
    }

    /**
     * For a segment whose fsync is not known to have succeeded. When one fails, Linux keeps the pages and marks them clean, so
     * they read back well and a second fsync writes nothing. Only writing them again puts them on the disk.
     */
    void writeAfresh(SegmentName segment, ByteBuffer contents) throws IOException {
        Path fresh = root.resolveSibling("raft-segment.new");
        try (FileChannel file = FileChannel.open(
                fresh, StandardOpenOption.CREATE, StandardOpenOption.WRITE, StandardOpenOption.TRUNCATE_EXISTING)) {
            while (contents.hasRemaining()) {
                file.write(contents);
            }
            file.force(true);
        }
        Files.move(fresh, segment.path(), StandardCopyOption.ATOMIC_MOVE);
        forceNames();
    }

    /** Keeps the term and the vote. Freeing the files would take most of a second, in which this member may be needed. */
    void discardLog() throws IOException {
        for (SegmentName segment : segments()) {
            spares.retire(segment.path());
        }
    }

    /** Kept as evidence, and in case no peer has a better copy. Returns where. */
    Path setAside(long epochNanos) throws IOException {
        return Files.move(root, Files.createDirectories(evidence(epochNanos)).resolve(root.getFileName()));
    }

    Path evidence(long epochNanos) {
        return root.resolveSibling("raft-damaged-" + TimeUnit.NANOSECONDS.toMillis(epochNanos));
    }

    void putBack(Path setAside) throws IOException {
        IoUtil.delete(root.toFile(), false);
        Files.move(setAside, root);
    }

    /** On disk, so that a restart in the middle of a rebuild does not make a damaged member look whole. */
    void markLost() throws IOException {
        Files.write(lostMark, new byte[0]);
        SharedDisk.forceDirectory(lostMark.getParent());
    }

    boolean isMarkedLost() {
        return Files.exists(lostMark);
    }

    void unmarkLost() throws IOException {
        Files.deleteIfExists(lostMark);
    }

    /**
     * The log only takes away the names of segments that it drops. A second name for each keeps its space, for
     * {@link #retireSpent} to use again or to free slowly.
     */
    void holdSegmentsUpTo(long index) throws IOException {
        Files.createDirectories(spent);
        for (SegmentName segment : segments()) {
            Path held = spent.resolve(segment.path().getFileName());
            if (segment.lastIndex() <= index && !Files.exists(held)) {
                Files.createLink(held, segment.path());
            }
        }
    }

    void forceDirectories() throws IOException {
        for (Path directory : List.of(current, current.getParent(), root, root.getParent())) {
            SharedDisk.forceDirectory(directory);
        }
    }

    /** After a power cut, no segment may have lost its name, and no name may come back whose file is being written again. */
    void forceNames() throws IOException {
        SharedDisk.forceDirectory(current);
    }

    void retireSpent() throws IOException {
        for (Path held : list(spent)) {
            spares.retire(held);
        }
    }

    /** A file that is no longer needed, or else a name for a new one. */
    Path takeSpare() throws IOException {
        return spares.take().orElseGet(spares::newName);
    }

    /** Durably makes a spare the newest segment. */
    void placeSpare(Path spare, Path segment) throws IOException {
        if (Files.exists(segment)) {
            throw new FileAlreadyExistsException(segment.toString());
        }
        spares.place(spare, segment);
    }

    /** Oldest first. */
    List<SegmentName> segments() throws IOException {
        return SegmentName.listIn(current);
    }

    static List<Path> list(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            return List.of();
        }
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.toList();
        }
    }
}
