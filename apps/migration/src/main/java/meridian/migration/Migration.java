package meridian.migration;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import meridian.migration.format6.OldHistory;
import meridian.migration.format6.OldNode;
import meridian.migration.format6.OldRelease;
import meridian.platform.ClusterConfig;
import meridian.platform.config.ClusterFile;
import meridian.platform.config.ConfigException;
import meridian.platform.config.TextFile;
import meridian.platform.disk.DataFormat;
import meridian.platform.disk.OwnerOnly;
import meridian.platform.disk.SharedDisk;

/**
 * Carries a stopped cluster from data format 6 to the present one. It first <em>prepares</em> every node's new files beside its old
 * ones, which it only reads, and checks them. Then it <em>switches</em> each directory, and the cluster file last. It can be
 * interrupted anywhere: the next run prepares afresh if no node has begun to switch, and otherwise finishes the switch.
 */
public final class Migration {
    private static final String LOCK_FILE = ".migration-lock";

    private final Path clusterFile;
    private final Path oldClusterFile;
    private final Path newClusterFile;
    private final List<OldNode> nodes;
    private final Consumer<String> progress;
    private final Runnable afterEachChange;

    /** Finds the old release, which only preparing needs. */
    @FunctionalInterface
    public interface ReleaseFinder {
        OldRelease open() throws IOException;
    }

    private Migration(
            Path clusterFile,
            Path outputDirectory,
            List<OldNode> nodes,
            Consumer<String> progress,
            Runnable afterEachChange) {
        this.clusterFile = clusterFile;
        this.nodes = nodes;
        this.progress = progress;
        this.afterEachChange = afterEachChange;
        oldClusterFile = oldCopyOf(clusterFile);
        newClusterFile = outputDirectory.resolve(clusterFile.getFileName() + "." + DataFormat.MIGRATING);
    }

    /** For a cluster whose directories are all on this machine, where its file says. */
    public static Migration inPlace(Path clusterFile, Consumer<String> progress) throws IOException {
        List<OldNode> nodes = OldNode.listedIn(clusterFile);
        boolean oneHost = nodes.stream().map(OldNode::host).distinct().count() == 1;
        long present = nodes.stream()
                .map(OldNode::directory)
                .filter(Files::isDirectory)
                .distinct()
                .count();
        if (!oneHost && present < nodes.size()) {
            throw new MigrationException(
                    "the nodes of " + clusterFile + " are on several machines. Gather copies of their"
                            + " directories and use --copies, as docs/runbooks/migration.md says");
        }
        return new Migration(clusterFile, clusterFile.getParent(), nodes, progress, () -> {});
    }

    /** For a cluster on several machines: {@code copies} has a copy of each node's directory, under the node's name. */
    public static Migration ofCopies(Path clusterFile, Path copies, Consumer<String> progress) throws IOException {
        List<OldNode> nodes = OldNode.listedIn(clusterFile).stream()
                .map(node -> node.at(copies.resolve(node.name())))
                .toList();
        for (OldNode node : nodes) {
            if (!node.isFrontEnd() && !Files.isDirectory(node.directory())) {
                throw new MigrationException(node.directory() + " is missing. Copy the directory of " + node.name()
                        + " there, or make an empty one if its disk is lost");
            }
        }
        return new Migration(clusterFile, copies, nodes, progress, () -> {});
    }

    /** Fault injection: the action runs after each change of a file, and may throw. */
    public Migration interruptedBy(Runnable action) {
        return new Migration(clusterFile, newClusterFile.getParent(), nodes, progress, action);
    }

    /** What a finished migration leaves beside the cluster file. */
    public static List<Path> filesBeside(Path clusterFile) {
        return List.of(oldCopyOf(clusterFile), clusterFile.resolveSibling(LOCK_FILE));
    }

    private static Path oldCopyOf(Path clusterFile) {
        return clusterFile.resolveSibling(clusterFile.getFileName() + "." + NodeDirectory.OLD);
    }

    /** Does all that is left to do. False if that was nothing. */
    public boolean run(ReleaseFinder release) throws IOException {
        try (FileChannel lock = lock()) {
            if (count(NodeDirectory::hasBegunToSwitch) == 0) {
                restoreClusterFile(); // An undo may have been cut short just before that.
                prepareLocked(release);
            } else if (Files.notExists(newClusterFile)
                    && count(NodeDirectory::holdsOldData) == 0
                    && count(NodeDirectory::hasSwitched) == count(NodeDirectory::hasBegunToSwitch)) {
                return false;
            }
            for (NodeDirectory directory : directories()) {
                directory.requireReadyToSwitch();
            }
            for (NodeDirectory directory : directories()) {
                directory.switchToNew();
            }
            switchClusterFile();
            return true;
        }
    }

    /** Writes and checks the new files, and switches nothing. Returns the new cluster file. */
    public Path prepare(ReleaseFinder release) throws IOException {
        try (FileChannel lock = lock()) {
            prepareLocked(release);
            return newClusterFile;
        }
    }

    private void prepareLocked(ReleaseFinder finder) throws IOException {
        List<OldNode> withData = new ArrayList<>();
        Map<OldNode, List<String>> filesRead = new HashMap<>();
        for (OldNode node : nodes) {
            NodeDirectory directory = directoryOf(node);
            directory.requireStopped();
            directory.requireMigratable();
            directory
                    .links()
                    .forEach(link -> progress.accept(
                            link + " is a link. Its new files will be in the node's directory itself."));
            filesRead.put(node, Manifest.oldFilesIn(node.directory()));
            if (directory.holdsOldData()) {
                withData.add(node);
            }
        }
        Path shared = newClusterFile.resolveSibling(".migration-work");
        discardPrepared();
        FileTrees.delete(shared);
        try {
            OldRelease release = finder.open();
            OldHistory history = new OldHistory(release, withData);
            progress.accept("The old sequence ends at record " + history.end().sequence() + ", of "
                    + Instant.EPOCH.plusNanos(history.end().timeNanos()) + ".");
            ClusterConfig cluster = writeClusterFile(history);
            OwnerOnly.directory(shared);
            NewFiles files = new NewFiles(cluster, history, shared, progress);
            files.carryOver(release, withData);
            for (OldNode node : nodes) {
                NodeDirectory directory = directoryOf(node);
                files.write(cluster.node(node.name()).orElseThrow(), node, directory.beginStaging());
                directory.finishStaging(node.name(), filesRead.get(node));
            }
        } catch (IOException | UncheckedIOException | MigrationException | ConfigException failure) {
            discardPrepared(); // The old release may need the room.
            throw failure;
        } finally {
            FileTrees.delete(shared);
        }
    }

    private void discardPrepared() throws IOException {
        for (NodeDirectory directory : directories()) {
            directory.discardStaged();
        }
        Files.deleteIfExists(newClusterFile);
    }

    /** The copy gives it the old one's owner and permissions. */
    private ClusterConfig writeClusterFile(OldHistory history) throws IOException {
        Files.copy(clusterFile, newClusterFile, StandardCopyOption.COPY_ATTRIBUTES);
        Files.writeString(newClusterFile, ClusterFileSteps.apply(TextFile.read(clusterFile), history.end()));
        FileTrees.force(newClusterFile);
        SharedDisk.forceDirectory(newClusterFile.getParent());
        afterEachChange.run();
        return ClusterFile.read(newClusterFile);
    }

    private void switchClusterFile() throws IOException {
        if (Files.exists(newClusterFile)) {
            replaceClusterFile(newClusterFile, oldClusterFile);
        }
    }

    /** There is a whole cluster file at every moment. */
    private void replaceClusterFile(Path with, Path keptAs) throws IOException {
        Files.copy(clusterFile, keptAs, StandardCopyOption.COPY_ATTRIBUTES, StandardCopyOption.REPLACE_EXISTING);
        FileTrees.force(keptAs);
        SharedDisk.forceDirectory(clusterFile.getParent());
        afterEachChange.run();
        Files.move(with, clusterFile, StandardCopyOption.ATOMIC_MOVE);
        SharedDisk.forceDirectory(clusterFile.getParent());
        afterEachChange.run();
    }

    /** Gives the cluster back to the old release, from any point. */
    public void undo() throws IOException {
        try (FileChannel lock = lock()) {
            directories().forEach(NodeDirectory::requireStopped);
            List<NodeDirectory> migrated =
                    migratedNodes().stream().map(this::directoryOf).toList();
            for (NodeDirectory directory : migrated) {
                directory.requireReadyToSwitchBack();
            }
            for (NodeDirectory directory : migrated) {
                directory.switchBack().ifPresent(aside -> progress.accept("Newer files are kept in " + aside));
            }
            restoreClusterFile();
        }
    }

    /** Nodes may have been added and removed since. The old release will run those of its own cluster file. */
    private List<OldNode> migratedNodes() throws IOException {
        if (Files.notExists(oldClusterFile) || Files.exists(newClusterFile)) {
            return nodes;
        }
        List<OldNode> migrated = OldNode.listedIn(oldClusterFile);
        for (OldNode then : migrated) {
            for (OldNode now : nodes) {
                if (now.name().equals(then.name()) && !now.directory().equals(then.directory())) {
                    throw new MigrationException("the directory of " + now.name() + " has moved to " + now.directory()
                            + ". Say so in " + oldClusterFile + " too, since the old release will go by that");
                }
            }
        }
        return migrated;
    }

    private void restoreClusterFile() throws IOException {
        if (Files.exists(newClusterFile)) {
            Files.deleteIfExists(oldClusterFile); // It may be half a copy, and the original is still in its place.
            Files.delete(newClusterFile);
        } else if (Files.exists(oldClusterFile)) {
            Files.move(oldClusterFile, clusterFile, StandardCopyOption.ATOMIC_MOVE);
        }
        SharedDisk.forceDirectory(clusterFile.getParent());
    }

    private FileChannel lock() throws IOException {
        FileChannel file = FileChannel.open(
                newClusterFile.resolveSibling(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (file.tryLock() == null) {
            file.close();
            throw new MigrationException("another 'meridian migrate' is at work on " + clusterFile);
        }
        return file;
    }

    @FunctionalInterface
    private interface Condition {
        boolean holdsFor(NodeDirectory directory) throws IOException;
    }

    private int count(Condition condition) throws IOException {
        int count = 0;
        for (NodeDirectory directory : directories()) {
            count += condition.holdsFor(directory) ? 1 : 0;
        }
        return count;
    }

    private List<NodeDirectory> directories() {
        return nodes.stream().map(this::directoryOf).toList();
    }

    private NodeDirectory directoryOf(OldNode node) {
        return new NodeDirectory(node.directory(), afterEachChange);
    }
}
