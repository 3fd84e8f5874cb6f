package meridian.platform.disk;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.file.AtomicMoveNotSupportedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Files that are done with, kept so that their space can be written again. A log that frees its old files has the disk discard
 * as many bytes as it writes, and every fsync on that disk waits behind the discards (journal/038).
 *
 * <p>Any thread may call, and every method blocks on the disk. An operator may empty the directory while the node is stopped.
 */
public final class SpareFiles {
    /** A disk without room for this many more such files needs the space more than the speed. */
    private static final int LEAST_ROOM_IN_FILES = 16;

    private final Path directory;
    private final int most;
    private final LongSupplier freeBytes;
    private final AtomicLong names = new AtomicLong();
    private final Deque<Path> spares = new ArrayDeque<>();

    /** @param directory on the file system of the files that will be retired, and used for nothing else */
    public SpareFiles(Path directory, int most) throws IOException {
        this(directory, most, directory.toFile()::getUsableSpace);
    }

    SpareFiles(Path directory, int most, LongSupplier freeBytes) throws IOException {
        this.freeBytes = freeBytes;
        this.directory = Files.createDirectories(directory);
        this.most = most;
        try (Stream<Path> earlier = Files.list(directory)) {
            earlier.sorted().forEach(spares::add);
        }
    }

    /**
     * Takes the file from its place, if it exists. It is deleted if there are spares enough, if it has another name, or if the
     * disk is nearly full.
     */
    public void retire(Path file) throws IOException {
        if (count() >= most || !Files.exists(file) || !SharedDisk.isOnlyName(file) || isShortOfRoomFor(file)) {
            SharedDisk.delete(file);
            return;
        }
        Path spare = newName();
        try {
            Files.move(file, spare, ATOMIC_MOVE);
        } catch (AtomicMoveNotSupportedException onAnotherFileSystem) {
            SharedDisk.delete(file);
            return;
        }
        // Otherwise a power cut could bring the old name back, with other bytes behind it.
        SharedDisk.forceDirectory(file.getParent());
        add(spare);
    }

    /**
     * A file with stale bytes, which the caller prepares where it lies and then moves into place. Whoever still has it open
     * under its old name sees it change. If the process ends first, it is a spare again.
     */
    public Optional<Path> take() throws IOException {
        for (Path spare = poll(); spare != null; spare = poll()) {
            if (Files.exists(spare) && SharedDisk.isOnlyName(spare)) {
                return Optional.of(spare);
            }
            Files.deleteIfExists(spare);
        }
        return Optional.empty();
    }

    /** Gives a file that was taken its new name. Afterwards no power cut can make it a spare again. */
    public void place(Path spare, Path file) throws IOException {
        Files.move(spare, file, ATOMIC_MOVE);
        SharedDisk.forceDirectory(directory);
        SharedDisk.forceDirectory(file.getParent());
    }

    /** Where to prepare a file if there is no spare. Names are counted, so that a simulation's seed decides them. */
    public Path newName() {
        Path name;
        do {
            name = directory.resolve(String.format(Locale.ROOT, "%019d.spare", names.incrementAndGet()));
        } while (Files.exists(name));
        return name;
    }

    private boolean isShortOfRoomFor(Path file) throws IOException {
        return freeBytes.getAsLong() < LEAST_ROOM_IN_FILES * Files.size(file);
    }

    private synchronized int count() {
        return spares.size();
    }

    private synchronized void add(Path spare) {
        spares.add(spare);
    }

    private synchronized Path poll() {
        return spares.poll();
    }
}
