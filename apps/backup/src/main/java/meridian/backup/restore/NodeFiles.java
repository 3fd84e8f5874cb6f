package meridian.backup.restore;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.backup.BackupException;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.config.ClusterId;
import meridian.platform.disk.DataFormat;
import meridian.platform.disk.OriginalMark;
import meridian.platform.disk.OwnerOnly;
import meridian.platform.disk.SharedDisk;
import meridian.sequencer.apply.InitialFiles;
import meridian.stream.log.TimelinesFile;
import org.agrona.CloseHelper;
import org.agrona.IoUtil;

/** Writes the directories of nodes as a cluster that was stopped after one record would have left them. */
final class NodeFiles implements AutoCloseable {
    private static final String MOUNT_POINT_FILE = "lost+found";

    private final ClusterConfig cluster;
    private final List<NodeConfig> nodes;

    /** The marks are locked, which tells a restore that runs from one that was interrupted. */
    private final List<FileChannel> locks = new ArrayList<>();

    NodeFiles(ClusterConfig cluster, List<NodeConfig> nodes) {
        this.cluster = cluster;
        this.nodes = nodes;
    }

    /** Only what an unfinished restore has left is ever deleted. No node starts until {@link #write} has ended. */
    void claim() throws IOException {
        for (NodeConfig node : nodes) {
            if (Files.notExists(mark(node))) {
                requireEmpty(node);
            }
        }
        for (NodeConfig node : nodes) {
            lock(node);
        }
        for (NodeConfig node : nodes) {
            SharedDisk.forceDirectory(node.directory());
            for (Path left : contentsOf(node.directory())) {
                if (!left.equals(mark(node))) {
                    IoUtil.delete(left.toFile(), false);
                }
            }
        }
    }

    private void lock(NodeConfig node) throws IOException {
        OwnerOnly.directory(node.directory());
        boolean unfinished = Files.exists(mark(node));
        if (!unfinished) {
            requireEmpty(node); // Another restore may just have finished.
        }
        FileChannel mark = FileChannel.open(mark(node), unfinished ? Set.of(WRITE) : Set.of(WRITE, CREATE));
        locks.add(mark);
        if (!tryLock(mark) || Files.notExists(mark(node))) {
            throw new BackupException("nothing was done, because another restore is filling " + node.directory()
                    + ". Wait for it to end");
        }
    }

    private static boolean tryLock(FileChannel file) throws IOException {
        try {
            return file.tryLock() != null;
        } catch (OverlappingFileLockException inThisProcess) {
            return false;
        }
    }

    private static void requireEmpty(NodeConfig node) throws IOException {
        if (!contentsOf(node.directory()).stream().allMatch(mark(node)::equals)) {
            throw new BackupException("nothing was restored: " + node.directory()
                    + " is not empty. Move it away, or restore somewhere else");
        }
    }

    @Override
    public void close() {
        CloseHelper.closeAll(locks);
    }

    /** For when nothing has been written but the marks. */
    void giveUp() throws IOException {
        for (NodeConfig node : nodes) {
            Files.delete(mark(node));
        }
    }

    Staging newStaging() {
        return new Staging(nodes.get(0).directory().resolve("fetched"), cluster.bytes(Setting.SEGMENT_MB), true);
    }

    void write(Restored restored, Staging staging) throws IOException {
        restored.whyNotIn(cluster).ifPresent(why -> {
            throw new BackupException("nothing was restored: " + why);
        });
        for (NodeConfig node : nodes) {
            write(node, restored, staging);
        }
        staging.close();
        for (NodeConfig node : nodes) {
            for (Path written : contentsOf(node.directory())) {
                if (!written.equals(mark(node))) { // Closing any descriptor of the mark would release its lock.
                    SharedDisk.forceTree(written);
                }
            }
            SharedDisk.forceDirectory(node.directory());
        }
        for (NodeConfig node : nodes) {
            Files.delete(mark(node));
            SharedDisk.forceDirectory(node.directory());
        }
    }

    private void write(NodeConfig node, Restored restored, Staging staging) throws IOException {
        Path directory = node.directory();
        // The venue goes on where its witnesses are. The other sequencers start without a log.
        NodeConfig witness = cluster.node(IntStream.of(restored.core().control().witnesses())
                        .findFirst()
                        .orElse(0))
                .orElse(cluster.nodes().get(0));
        boolean votes = node.has(NodeRole.SEQUENCER) && node.sharesASiteWith(witness);
        if (votes) {
            List<Integer> voters = cluster.site(node.site()).nodes(NodeRole.SEQUENCER).stream()
                    .map(NodeConfig::id)
                    .toList();
            InitialFiles.write(directory, cluster, voters, restored.numbering());
            OriginalMark.markAsCopy(directory);
        } else if (node.has(NodeRole.SEQUENCER) && !cluster.isArbiter(node)) {
            InitialFiles.writeForAStandby(directory, restored.numbering());
        }
        if (votes || node.has(NodeRole.RELAY)) {
            copy(staging.streamDirectory(), directory);
            TimelinesFile.write(directory, restored.timelines());
        }
        if (node.isReplica()) {
            copy(staging.snapshotDirectory(), directory);
        }
        if (node.has(NodeRole.SNAPSHOTTER)) {
            copy(staging.outputDirectory(), directory);
        }
        ClusterId.claim(directory, cluster.id());
        DataFormat.markFinal(directory, restored.core().control().version().finalised());
    }

    private static void copy(Path folder, Path nodeDirectory) throws IOException {
        Path copy = Files.createDirectories(nodeDirectory.resolve(folder.getFileName()));
        for (Path file : contentsOf(folder)) {
            Files.copy(file, copy.resolve(file.getFileName()));
        }
    }

    private static Path mark(NodeConfig node) {
        return node.directory().resolve(DataFormat.RESTORING);
    }

    /** Empty for whatever is no directory. */
    private static List<Path> contentsOf(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            return List.of();
        }
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.filter(entry -> !entry.endsWith(MOUNT_POINT_FILE)).toList();
        }
    }
}
