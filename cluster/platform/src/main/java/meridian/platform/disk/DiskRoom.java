package meridian.platform.disk;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import meridian.platform.Admin;

/** How much room is left on the disk of a node's directory, as its admin port shows it. */
public final class DiskRoom {
    /** A write that fails for want of room can leave a little, which is of no use to anybody. */
    private static final long FULL_BELOW_BYTES = 8 << 20;

    /** More than a node writes before it has made any progress that lasts. */
    private static final long PLENTY_BYTES = 504 << 20;

    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final File directory;
    private final Admin admin;
    private final File ranOut;
    private volatile boolean waiting;
    private volatile long wantedBytes;

    public DiskRoom(Path directory, Admin admin) {
        this(directory.toFile(), admin);
    }

    DiskRoom(File directory, Admin admin) {
        this.directory = directory;
        this.ranOut = new File(directory, ".ran-out-of-room");
        this.admin = admin;
        admin.gauge(
                "disk_free_bytes", "Room left on the disk of this node's directory", this.directory::getUsableSpace);
        admin.gauge("disk_size_bytes", "The size of that disk", this.directory::getTotalSpace);
        admin.gauge("disk_full", "1 while that disk is full", () -> isFull() ? 1 : 0);
        admin.readiness("disk", () -> waiting ? Optional.of("waiting for room in " + directory) : Optional.empty());
    }

    /** Whether the disk would still not be full. Some file systems report no size at all. */
    public static boolean hasRoomFor(Path directory, long bytes) {
        return hasRoomFor(directory.toFile(), bytes);
    }

    private static boolean hasRoomFor(File directory, long bytes) {
        return directory.getTotalSpace() == 0 || directory.getUsableSpace() >= FULL_BELOW_BYTES + bytes;
    }

    /**
     * Blocks while the disk is full. A node that would only stop again, each time that it is restarted, could never tell
     * anybody why. One that last stopped for want of room waits for plenty, since it may have given back what it wrote,
     * unless it has {@link Ballast} to delete.
     */
    public void await() {
        File ballast = new File(directory, Ballast.FILE_NAME);
        boolean hadBallast = ballast.exists() && (ranOut.exists() || isFull()) && ballast.delete();
        long bytes = ranOut.exists() && !hadBallast
                ? Math.min(PLENTY_BYTES, directory.getTotalSpace() / 4 - FULL_BELOW_BYTES)
                : 0;
        wantedBytes = Math.max(0, bytes);
        waiting = !hasRoomFor(directory, wantedBytes);
        if (waiting) {
            long megabytes = (FULL_BELOW_BYTES + wantedBytes) >> 20;
            admin.event("disk_full", 0, "it starts when there is room in " + directory + ": " + megabytes + " MB");
        }
        while (waiting) {
            LockSupport.parkNanos(RETRY_NANOS);
            waiting = !hasRoomFor(directory, wantedBytes);
        }
        ranOut.delete();
    }

    /** Leaves a note for the next start if that was for want of room. An empty file needs none. */
    public void onHalt(String reason) {
        try {
            if (reason.contains("No space left") || isFull()) {
                ranOut.createNewFile();
            }
        } catch (IOException notEvenThat) {
            // The next start finds the disk full, then.
        }
    }

    private boolean isFull() {
        return !hasRoomFor(directory, waiting ? wantedBytes : 0);
    }
}
