package meridian.stream.relay;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The file beside a {@link LiveFile} that names its relay's directory, and that the relay keeps locked for life. The kernel thus says
 * whether the relay lives, whatever PID namespace it is in.
 */
final class LiveFileLock {
    static final String SUFFIX = ".lock";

    /** By live file. This process must not open these again, since closing any channel to a file gives up its lock. */
    private static final Map<Path, FileChannel> HELD = new HashMap<>();

    private LiveFileLock() {}

    /** Returns a new name for a live file, which is this process's until it is deleted. */
    static synchronized Path claimName(Path directory, String prefix, Path relayDirectory) throws IOException {
        Path live = liveFileOf(Files.createTempFile(directory.toAbsolutePath(), prefix, SUFFIX));
        try {
            FileChannel lock = FileChannel.open(of(live), WRITE);
            HELD.put(live, lock);
            lock.lock();
            lock.write(
                    ByteBuffer.wrap(relayDirectory.toAbsolutePath().toString().getBytes(UTF_8)));
            return live;
        } catch (IOException e) {
            deleteWith(live);
            throw e;
        }
    }

    /** The directory of the relay that made the file, if that relay is known to have died. */
    static synchronized Optional<String> deadOwnerOf(Path live) {
        if (HELD.containsKey(live)) {
            return Optional.empty();
        }
        try (FileChannel lock = FileChannel.open(of(live), READ, WRITE, NOFOLLOW_LINKS)) {
            // An empty one is about to be locked.
            return lock.size() == 0 || lock.tryLock() == null
                    ? Optional.empty()
                    : Optional.of(new String(Channels.newInputStream(lock).readAllBytes(), UTF_8));
        } catch (IOException | OverlappingFileLockException goneOrNotOurs) {
            return Optional.empty();
        }
    }

    static synchronized void deleteWith(Path live) throws IOException {
        FileChannel lock = HELD.remove(live);
        try (lock) {
            Files.deleteIfExists(live);
            Files.deleteIfExists(of(live));
        }
    }

    static Path of(Path live) {
        return live.resolveSibling(live.getFileName() + SUFFIX);
    }

    static Path liveFileOf(Path lock) {
        String name = lock.getFileName().toString();
        return lock.resolveSibling(name.substring(0, name.length() - SUFFIX.length()));
    }
}
