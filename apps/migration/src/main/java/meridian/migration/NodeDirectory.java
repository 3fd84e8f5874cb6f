package meridian.migration;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import meridian.migration.format6.OldNode;
import meridian.platform.disk.DataFormat;
import meridian.platform.disk.DirectoryInUse;
import meridian.platform.disk.OwnerOnly;
import meridian.platform.disk.SharedDisk;
import meridian.protocol.version.ClusterVersions;

/**
 * Switches one node's directory from its old files to the new ones, and back, by renames alone. Either can be cut short anywhere,
 * and then be finished or reversed. In between, both releases refuse the directory: the old one for its {@code format} file, and
 * this one because {@code format-7.new} is there.
 */
public final class NodeDirectory {
    /** The old files after the switch, as a whole directory of the old release. */
    public static final String OLD = "format-6";

    private static final String OLD_FORMAT = "6";
    private static final String MARKER = "format";

    /** Among the old files: the names that suit both formats, or are not ours, and so were left in the node's directory. */
    private static final String LEFT_IN_PLACE = ".left-in-place";

    private final Path directory;
    private final Path old;
    private final Path oldInPart;
    private final Path staged;
    private final Runnable afterEachChange;

    public NodeDirectory(Path directory) {
        this(directory, () -> {});
    }

    /** @param afterEachChange lets a test interrupt it */
    NodeDirectory(Path directory, Runnable afterEachChange) {
        this.directory = directory;
        this.afterEachChange = afterEachChange;
        old = directory.resolve(OLD);
        oldInPart = directory.resolve(OLD + ".part");
        staged = directory.resolve(DataFormat.MIGRATING);
    }

    /** Whether the old release would read its files. Beside a damaged marker it would not. */
    boolean holdsOldData() throws IOException {
        return format().equals(OLD_FORMAT);
    }

    /** Whether the old release is shut out. The format counts on with each cluster version that has been made final since. */
    boolean hasBegunToSwitch() throws IOException {
        return format().equals(DataFormat.CURRENT) || DataFormat.finalVersion(directory) > ClusterVersions.FIRST;
    }

    boolean hasSwitched() throws IOException {
        return hasBegunToSwitch() && Files.notExists(staged);
    }

    private String format() throws IOException {
        Path marker = directory.resolve(MARKER);
        return Files.notExists(marker) ? "" : new String(Files.readAllBytes(marker), StandardCharsets.UTF_8).strip();
    }

    void requireStopped() {
        if (DirectoryInUse.isMarked(directory)) {
            throw new MigrationException("a node is running in " + directory + ". Stop the whole cluster first");
        }
    }

    /** Refuses what could not be switched later. */
    void requireMigratable() throws IOException {
        if (!holdsOldData()
                && !DataFormat.isDamaged(directory)
                && (!format().isEmpty() || !history().isEmpty())) {
            throw new MigrationException(
                    directory + " is not in data format 6, which is the only one that can be migrated");
        }
        for (Path entry : history()) {
            boolean movable = Files.isSymbolicLink(entry)
                    ? Files.readSymbolicLink(entry).isAbsolute()
                    : Files.getFileStore(entry).equals(Files.getFileStore(directory));
            if (!movable) {
                throw new MigrationException(entry + " is a mount point or a relative link, so it cannot be moved into "
                        + old + ". Replace it with a link to an absolute path");
            }
        }
    }

    /** Returns an empty directory for the new files. */
    Path beginStaging() throws IOException {
        discardStaged();
        OwnerOnly.directory(staged);
        afterEachChange.run();
        return staged;
    }

    void finishStaging(String nodeName, List<String> oldFilesRead) throws IOException {
        FileTrees.force(staged);
        new Manifest(nodeName, oldFilesRead, Manifest.newFilesIn(staged)).write(staged);
        SharedDisk.forceDirectory(directory);
        afterEachChange.run();
    }

    void discardStaged() throws IOException {
        Files.deleteIfExists(staged.resolve(Manifest.FILE));
        FileTrees.delete(staged);
    }

    /** Changes nothing. */
    void requireReadyToSwitch() throws IOException {
        requireStopped();
        if (hasBegunToSwitch()) {
            return;
        }
        requireMigratable();
        if (Files.notExists(staged.resolve(Manifest.FILE))) {
            throw new MigrationException(
                    staged
                            + " is missing or unfinished. Copy all of it there, hidden files too, or else use --undo and begin again");
        }
        Manifest manifest = Manifest.read(staged);
        if (!manifest.newFiles().equals(Manifest.newFilesIn(staged))) {
            throw new MigrationException(staged + " differs from what was written and checked. Copy it there again");
        }
        if (!manifest.oldFiles().equals(Manifest.oldFilesIn(directory))) {
            throw new MigrationException(staged + " was made from other files than are now in " + directory
                    + ". Either this is not the directory of " + manifest.node() + ", or the old release has run since."
                    + " Use --undo on any node that has switched, and begin again");
        }
    }

    /** Does whatever is left to do. Returns the node's name, or nothing if the directory was made in the present format. */
    public Optional<String> switchToNew() throws IOException {
        requireReadyToSwitch();
        if (!hasBegunToSwitch()) {
            shutOutOldRelease();
        }
        if (Files.exists(oldInPart)) {
            requireStopped(); // One that was starting has read the marker already.
            DirectoryInUse.forget(directory);
            moveAll(history(), oldInPart);
            move(oldInPart, old);
        }
        if (Files.exists(staged)) {
            moveAll(FileTrees.list(staged), directory);
            Files.delete(staged);
            SharedDisk.forceDirectory(directory);
            afterEachChange.run();
        }
        return Files.exists(directory.resolve(Manifest.FILE))
                ? Optional.of(Manifest.read(directory).node())
                : Optional.empty();
    }

    private void shutOutOldRelease() throws IOException {
        Path marker = directory.resolve(MARKER);
        List<Path> history = history();
        String leftInPlace = FileTrees.list(directory).stream()
                .filter(entry -> !history.contains(entry))
                .map(entry -> entry.getFileName() + "\n")
                .collect(Collectors.joining());
        OwnerOnly.directory(oldInPart);
        replace(oldInPart.resolve(LEFT_IN_PLACE), leftInPlace);
        replace(oldInPart.resolve(MARKER), (Files.exists(marker) ? format() : OLD_FORMAT) + "\n");
        SharedDisk.forceDirectory(directory);
        replace(marker, DataFormat.CURRENT + "\n");
    }

    /** Even a node that has written nothing, such as a front end, could not follow the others again once it has gone back. */
    boolean hasRunSinceTheSwitch() throws IOException {
        return hasSwitched() && (DirectoryInUse.wasMarked(directory) || !Manifest.coversAll(directory, newEntries()));
    }

    /** Changes nothing. */
    void requireReadyToSwitchBack() throws IOException {
        requireStopped();
        if (hasBegunToSwitch() && Files.notExists(old.resolve(LEFT_IN_PLACE)) && Files.notExists(oldInPart)) {
            throw new MigrationException(
                    directory + " has no old files to go back to: " + old
                            + " is missing. If only this node has had an empty disk since the migration, move its directory away, and the old release will fill it again");
        }
        if (hasRunSinceTheSwitch()) {
            throw new MigrationException("this release has run in " + directory
                    + ", and the old one cannot read what it has acknowledged since, so there is no way back");
        }
    }

    /** Gives the directory back to the old release. New files that are not as they were prepared are kept, and it returns where. */
    public Optional<Path> switchBack() throws IOException {
        requireReadyToSwitchBack();
        if (hasBegunToSwitch()) {
            if (Files.exists(old)) {
                setNewFilesAside();
                move(old, oldInPart);
            }
            moveAll(historyIn(oldInPart), directory);
            move(oldInPart.resolve(MARKER), directory.resolve(MARKER));
        }
        FileTrees.delete(oldInPart);
        // Files without a manifest are an unfinished preparation.
        if (Files.exists(staged.resolve(Manifest.FILE)) && !Manifest.coversAll(staged, FileTrees.list(staged))) {
            Path aside = directory.resolve("format-" + DataFormat.CURRENT + ".undone-" + System.currentTimeMillis());
            move(staged, aside);
            return Optional.of(aside);
        }
        discardStaged();
        return Optional.empty();
    }

    private void setNewFilesAside() throws IOException {
        OwnerOnly.directory(staged);
        SharedDisk.forceDirectory(directory);
        afterEachChange.run();
        moveAll(newEntries(), staged);
    }

    private List<Path> newEntries() throws IOException {
        Set<String> staying = new HashSet<>(Files.readAllLines(old.resolve(LEFT_IN_PLACE)));
        staying.addAll(List.of(MARKER, OLD, DataFormat.MIGRATING));
        return FileTrees.list(directory).stream()
                .filter(entry -> !staying.contains(entry.getFileName().toString()))
                .toList();
    }

    /** Those of the old files that lie elsewhere. The new ones will not. */
    List<Path> links() throws IOException {
        return history().stream().filter(Files::isSymbolicLink).toList();
    }

    private List<Path> history() throws IOException {
        return historyIn(directory);
    }

    private static List<Path> historyIn(Path directory) throws IOException {
        return FileTrees.list(directory).stream()
                .filter(entry ->
                        OldNode.HISTORY.matcher(entry.getFileName().toString()).matches())
                .toList();
    }

    private void moveAll(List<Path> entries, Path into) throws IOException {
        for (Path entry : entries) {
            move(entry, into.resolve(entry.getFileName()));
        }
    }

    private void move(Path from, Path to) throws IOException {
        Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
        SharedDisk.forceDirectory(to.getParent());
        SharedDisk.forceDirectory(from.getParent());
        afterEachChange.run();
    }

    private void replace(Path file, String text) throws IOException {
        SharedDisk.replace(file, text.getBytes(StandardCharsets.UTF_8));
        afterEachChange.run();
    }
}
