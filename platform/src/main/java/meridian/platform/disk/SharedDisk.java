package meridian.platform.disk;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.Executors;
import meridian.platform.Daemons;
import meridian.platform.Miniature;

/** How to use a disk on which a sequencer's fsync is waiting. {@code journal/021} has the measurements. */
public final class SharedDisk {
    /** The most to write before forcing it. Whatever reaches the disk in one burst, an fsync queues behind. */
    public static final int BURST_BYTES = Miniature.size(256 << 10, 2 << 10);

    private static volatile Trash trash; // Only in a process that is a node.

    private SharedDisk() {}

    /** Appends to a file, which it creates if need be, and waits for the disk after each burst. */
    public static OutputStream appendInBursts(Path path) throws IOException {
        OutputStream file = Files.newOutputStream(
                path, StandardOpenOption.CREATE, StandardOpenOption.APPEND, StandardOpenOption.DSYNC);
        return new BufferedOutputStream(file, BURST_BYTES) {
            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
                for (int done = 0; done < length; done += BURST_BYTES) {
                    super.write(bytes, offset + done, Math.min(BURST_BYTES, length - done));
                }
            }
        };
    }

    /** From now on, large files that this process deletes go there first. */
    public static void useTrash(Path directory) throws IOException {
        trash = new Trash(directory, Executors.newSingleThreadExecutor(new Daemons("trash")));
    }

    /**
     * Deletes a file if it exists. Its space may come back only over the next seconds, since freeing tens of megabytes at once
     * holds up every fsync for tens of milliseconds. Whoever has the file open sees it shrink.
     */
    public static void delete(Path path) throws IOException {
        if (trash == null || path.toFile().length() <= Trash.STEP_BYTES || !trash.take(path)) {
            Files.deleteIfExists(path);
        }
    }

    /** Blocks until the file durably has these bytes. A crash on the way leaves it as it was. */
    public static void replace(Path path, byte[] bytes) throws IOException {
        Path draft = path.resolveSibling(path.getFileName() + ".new");
        try (FileChannel file = FileChannel.open(
                draft, StandardOpenOption.CREATE, StandardOpenOption.WRITE, StandardOpenOption.TRUNCATE_EXISTING)) {
            for (ByteBuffer rest = ByteBuffer.wrap(bytes); rest.hasRemaining(); ) {
                file.write(rest);
            }
            file.force(false);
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
}
