package meridian.platform.disk;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.stream.Stream;
import meridian.platform.Miniature;

/** How to use a disk on which a sequencer's fsync is waiting. {@code journal/021} has the measurements. */
public final class SharedDisk {
    /** The most to write before forcing it. Whatever reaches the disk in one burst, an fsync queues behind. */
    public static final int BURST_BYTES = Miniature.size(256 << 10, 2 << 10);

    private static final int FREED_PER_STEP_BYTES = 1 << 20;

    private SharedDisk() {}

    /** Appends to a file, which it creates if need be, and waits for the disk after each burst. */
    public static OutputStream appendInBursts(Path path) throws IOException {
        return inBursts(Files.newOutputStream(
                path, StandardOpenOption.CREATE, StandardOpenOption.APPEND, StandardOpenOption.DSYNC));
    }

    /** The same for bytes that are at hand, which need no buffer. */
    public static void appendInBursts(Path path, ByteBuffer bytes) throws IOException {
        try (FileChannel file = FileChannel.open(
                path, StandardOpenOption.CREATE, StandardOpenOption.APPEND, StandardOpenOption.DSYNC)) {
            for (int at = bytes.position(); at < bytes.limit(); ) {
                at += file.write(bytes.slice(at, Math.min(BURST_BYTES, bytes.limit() - at)));
            }
        }
    }

    /** The same for a file that the caller has opened with {@code DSYNC}. */
    public static OutputStream inBursts(OutputStream file) {
        return new BufferedOutputStream(file, BURST_BYTES) {
            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
                for (int done = 0; done < length; done += BURST_BYTES) {
                    super.write(bytes, offset + done, Math.min(BURST_BYTES, length - done));
                }
            }
        };
    }

    /**
     * Deletes a file if it exists, and blocks while its space is given back a little at a time. Freeing tens of
     * megabytes at once holds up every fsync for tens of milliseconds. Whoever has the file open sees it shrink.
     */
    public static void delete(Path path) throws IOException {
        try (FileChannel file = FileChannel.open(path, StandardOpenOption.WRITE)) {
            boolean lastName = isOnlyName(path);
            Files.delete(path);
            if (lastName && file.size() > FREED_PER_STEP_BYTES) {
                // Otherwise a power cut could bring the name back, on a file that is cut short.
                forceDirectory(path.toAbsolutePath().getParent());
                shrink(file, FREED_PER_STEP_BYTES);
            }
        } catch (NoSuchFileException alreadyGone) {
            // That is what was wanted.
        }
    }

    /** Blocks until the file is durably no longer than this, giving its space back a little at a time. */
    public static void shrink(FileChannel file, long bytes) throws IOException {
        for (long step = Math.floorDiv(file.size() - bytes - 1, FREED_PER_STEP_BYTES); step >= 0; step--) {
            file.truncate(bytes + step * FREED_PER_STEP_BYTES).force(true);
        }
    }

    /** Blocks until the file durably has these bytes. A crash on the way leaves it as it was. */
    public static void replace(Path path, byte[] bytes) throws IOException {
        Path draft = path.resolveSibling(path.getFileName() + ".new");
        try (FileChannel file = FileChannel.open(
                draft, StandardOpenOption.CREATE, StandardOpenOption.WRITE, StandardOpenOption.TRUNCATE_EXISTING)) {
            int written = 0;
            do {
                written += file.write(ByteBuffer.wrap(bytes, written, Math.min(BURST_BYTES, bytes.length - written)));
                file.force(false);
            } while (written < bytes.length);
        }
        Files.move(draft, path, StandardCopyOption.ATOMIC_MOVE);
        forceDirectory(path.getParent());
    }

    /** Blocks until the names in it are durable. */
    public static void forceDirectory(Path directory) throws IOException {
        try (FileChannel names = FileChannel.open(directory, StandardOpenOption.READ)) {
            names.force(true);
        }
    }

    /** Blocks until the file, or the directory with all that it holds, is durable. A file system's own directory is left alone. */
    public static void forceTree(Path path) throws IOException {
        if (Files.isDirectory(path)) {
            try (Stream<Path> entries = Files.list(path)) {
                for (Path within :
                        entries.filter(entry -> !entry.endsWith("lost+found")).toList()) {
                    forceTree(within);
                }
            }
        }
        try (FileChannel file = FileChannel.open(path)) {
            file.force(true);
        }
    }

    /** Somebody's backup may be a link to the same bytes. */
    public static boolean isOnlyName(Path path) throws IOException {
        return path.getFileSystem().supportedFileAttributeViews().contains("unix")
                && Files.isRegularFile(path, LinkOption.NOFOLLOW_LINKS)
                && Files.getAttribute(path, "unix:nlink").equals(1);
    }
}
