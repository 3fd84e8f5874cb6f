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

    /** @param device that of the relay's file system; empty if the file does not say */
    record Owner(Path directory, String device) {
        /** A directory whose volume is away looks just like one that has been deleted. */
        boolean isMounted() {
            try {
                return device.isEmpty() || device.equals(deviceOf(directory));
            } catch (IOException unreadable) {
                return false;
            }
        }
    }

    private LiveFileLock() {}

    private static String deviceOf(Path path) throws IOException {
        return Files.notExists(path) && path.getParent() != null
                ? deviceOf(path.getParent())
                : Files.getAttribute(path, "unix:dev").toString();
    }

    /** Returns a new name for a live file, which is this process's until it is deleted. */
    static synchronized Path claimName(Path directory, String prefix, Path relayDirectory) throws IOException {
        Path live = liveFileOf(Files.createTempFile(directory.toAbsolutePath(), prefix, SUFFIX));
        try {
            FileChannel lock = FileChannel.open(of(live), WRITE);
            HELD.put(live, lock);
            lock.lock();
            lock.write(ByteBuffer.wrap(
                    (relayDirectory.toAbsolutePath() + "\0" + deviceOf(relayDirectory)).getBytes(UTF_8)));
            return live;
        } catch (IOException e) {
            deleteWith(live);
            throw e;
        }
    }

    /** The relay that made the file, if that relay is known to have died. */
    static synchronized Optional<Owner> deadOwnerOf(Path live) {
        if (HELD.containsKey(live)) {
            return Optional.empty();
        }
        try (FileChannel lock = FileChannel.open(of(live), READ, WRITE, NOFOLLOW_LINKS)) {
            // An empty one is about to be locked.
            if (lock.size() == 0 || lock.tryLock() == null) {
                return Optional.empty();
            }
            String[] fields = new String(Channels.newInputStream(lock).readAllBytes(), UTF_8).split("\0", 2);
            return Optional.of(new Owner(Path.of(fields[0]), fields.length > 1 ? fields[1] : ""));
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
