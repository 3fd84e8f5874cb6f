package meridian.platform.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.agrona.CloseHelper;

/**
 * Shows that a node is running on a directory. A lock follows the directory through links and moves, does not follow it
 * into a copy, and ends with the process, however that was started.
 */
public final class DirectoryInUse {
    private static final String FILE = ".running";

    private DirectoryInUse() {}

    /** Until the result is closed. A node that cannot write there has nothing there to lose, and runs without. */
    public static AutoCloseable mark(Path directory) {
        FileChannel file = null;
        try {
            file = FileChannel.open(
                    directory.resolve(FILE),
                    StandardOpenOption.CREATE,
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE);
            file.lock(0, Long.MAX_VALUE, true);
            return file;
        } catch (IOException cannotWrite) {
            CloseHelper.quietClose(file);
            return () -> {};
        }
    }

    /** Whether a node has run there since {@link #forget}. */
    public static boolean wasMarked(Path directory) {
        return Files.exists(directory.resolve(FILE));
    }

    /** Only for a directory in which no node can start meanwhile, since its lock would go unseen. */
    public static void forget(Path directory) throws IOException {
        Files.deleteIfExists(directory.resolve(FILE));
    }

    public static boolean isMarked(Path directory) {
        try (FileChannel file = FileChannel.open(directory.resolve(FILE), StandardOpenOption.WRITE)) {
            return file.tryLock() == null;
        } catch (OverlappingFileLockException byThisProcess) {
            return true;
        } catch (NoSuchFileException neverUsed) {
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot tell whether a node runs in " + directory + ": " + e, e);
        }
    }
}
