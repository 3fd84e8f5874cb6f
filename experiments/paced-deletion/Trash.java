package meridian.platform.disk;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A directory whose files are given back a little at a time, with rests between. The disk is told of each freed block, and
 * no fsync gets past it meanwhile. They keep a name until then, or a killed process would free them all at once.
 */
final class Trash {
    static final int STEP_BYTES = 1 << 20;

    private static final Logger LOG = LoggerFactory.getLogger(Trash.class);
    /** About 50 MB a second, half as much again as a sequencer frees at peak. */
    private static final long REST_NANOS = TimeUnit.MILLISECONDS.toNanos(16);
    /** For each such amount that is waiting the steps are made longer, so that the disk does not fill with trash. */
    private static final long BACKLOG_PER_STEP_BYTES = 1L << 30;

    private final Path directory;
    private final Executor thread;
    private final AtomicLong backlogBytes = new AtomicLong();

    /** Starts on whatever an earlier process left. */
    Trash(Path directory, Executor thread) throws IOException {
        this.directory = Files.createDirectories(directory);
        this.thread = thread;
        try (Stream<Path> leftOver = Files.list(directory)) {
            leftOver.forEach(this::freeSoon);
        }
    }

    /** False if the file cannot be moved here, as from another disk or on a full one. */
    boolean take(Path file) {
        try {
            freeSoon(Files.move(file, directory.resolve(UUID.randomUUID().toString()), StandardCopyOption.ATOMIC_MOVE));
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    private void freeSoon(Path file) {
        long bytes = file.toFile().length();
        backlogBytes.addAndGet(bytes);
        thread.execute(() -> {
            try {
                free(file);
            } catch (IOException e) {
                LOG.warn("{} stays until the next start: {}", file, e.toString());
            }
            backlogBytes.addAndGet(-bytes);
        });
    }

    /** A full disk may refuse to shrink a file, and then its space is wanted all the more. */
    private void free(Path file) throws IOException {
        try {
            if (isOnlyName(file)) {
                shrink(file);
            }
        } catch (IOException e) {
            LOG.warn("{} is deleted all at once: {}", file, e.toString());
        }
        Files.deleteIfExists(file);
    }

    private void shrink(Path path) throws IOException {
        try (FileChannel file = FileChannel.open(path, StandardOpenOption.WRITE)) {
            for (long left = file.size(); left > 0; LockSupport.parkNanos(REST_NANOS)) {
                left = Math.max(0, left - STEP_BYTES * (1 + backlogBytes.get() / BACKLOG_PER_STEP_BYTES));
                file.truncate(left).force(true); // A file system with a journal would otherwise save the steps up.
            }
        }
    }

    /** Somebody's backup may be a link to the same bytes. */
    private static boolean isOnlyName(Path path) throws IOException {
        return path.getFileSystem().supportedFileAttributeViews().contains("unix")
                && Files.isRegularFile(path, LinkOption.NOFOLLOW_LINKS)
                && Files.getAttribute(path, "unix:nlink").equals(1);
    }
}
