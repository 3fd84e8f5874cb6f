package meridian.stream.log;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.AtomicMoveNotSupportedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import meridian.platform.disk.SharedDisk;
import meridian.stream.block.Timelines;

/**
 * Where segments go when the log is done with them. No byte that is there is ever replaced by another. The archive is the
 * operator's, and may be moved, full or on another disk, so a segment first goes to a waiting room beside the log, and
 * stays there for as long as the archive will not take it.
 */
final class StreamArchive {
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final String ASIDE = ".aside-";

    private final Path directory;
    private final Path waitingRoom;
    private final Executor background;
    private final AtomicBoolean moving = new AtomicBoolean();
    private volatile boolean anyWaits = true;
    private volatile long triedNanos;
    private volatile String trouble;

    StreamArchive(Path directory, Path waitingRoom, Executor background) {
        this.directory = directory;
        this.waitingRoom = waitingRoom;
        this.background = background;
        try {
            Files.createDirectories(directory);
        } catch (IOException e) {
            trouble = e.toString();
        }
    }

    /**
     * Blocks on the log's own disk, and never on the archive's.
     *
     * @param isHistory false if the segment may be of another history, and so must not be read as a part of this one
     */
    void take(Path segment, boolean isHistory) throws IOException {
        Files.createDirectories(waitingRoom);
        String name = segment.getFileName().toString();
        place(segment, waitingRoom, isHistory ? name : name + ASIDE + 1);
        anyWaits = true;
    }

    /** Has whatever waits moved in the background. After a failure it rests, since an attempt may copy a whole segment. */
    void upkeep(long nowNanos) {
        boolean rested = trouble == null || Math.abs(nowNanos - triedNanos) >= RETRY_NANOS;
        if (anyWaits && rested && moving.compareAndSet(false, true)) {
            triedNanos = nowNanos;
            background.execute(this::moveAll);
        }
    }

    Path directory() {
        return directory;
    }

    /** Why segments wait; null if the last attempt moved them all. */
    String trouble() {
        return trouble;
    }

    synchronized void moveAbandonedAside(Timelines history, Path aside) throws IOException {
        AbandonedBlocks.moveAside(waitingRoom, history, aside);
        AbandonedBlocks.moveAside(directory, history, aside);
    }

    private synchronized void moveAll() {
        anyWaits = false;
        try {
            Files.createDirectories(directory);
            for (Path segment : waiting()) {
                place(segment, directory, segment.getFileName().toString());
            }
            trouble = null;
        } catch (IOException e) {
            trouble = e.toString();
            anyWaits = true;
        }
        moving.set(false);
    }

    private List<Path> waiting() throws IOException {
        if (Files.notExists(waitingRoom)) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(waitingRoom)) {
            return files.sorted().toList();
        }
    }

    /** A log that was refilled cuts its segments elsewhere, so one name can come twice, with more blocks or fewer. */
    private static void place(Path segment, Path directory, String name) throws IOException {
        Path target = directory.resolve(name);
        for (int aside = 1; Files.exists(target); aside++) {
            long common = Files.mismatch(segment, target);
            if (common == -1 || common == Files.size(segment)) {
                SharedDisk.forceDirectory(directory);
                SharedDisk.delete(segment);
                return;
            }
            if (common == Files.size(target)) {
                break;
            }
            target = directory.resolve(name.replaceFirst("\\" + ASIDE + "\\d+$", "") + ASIDE + aside);
        }
        move(segment, target);
    }

    static Path freeNameAside(Path segment) {
        for (int aside = 1; ; aside++) {
            Path name = segment.resolveSibling(segment.getFileName() + ASIDE + aside);
            if (!Files.exists(name)) {
                return name;
            }
        }
    }

    private static void move(Path segment, Path target) throws IOException {
        try {
            Files.move(segment, target, ATOMIC_MOVE);
            SharedDisk.forceDirectory(target.getParent());
        } catch (AtomicMoveNotSupportedException onAnotherFileSystem) {
            Path draft = target.resolveSibling("copy.partial");
            Files.deleteIfExists(draft);
            try (OutputStream copy = SharedDisk.appendInBursts(draft)) {
                Files.copy(segment, copy);
            }
            Files.move(draft, target, ATOMIC_MOVE);
            SharedDisk.forceDirectory(target.getParent());
            SharedDisk.delete(segment);
        }
    }
}
