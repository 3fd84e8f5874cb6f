package meridian.platform.disk;

import java.io.File;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import meridian.platform.Admin;

/** How much room is left on the disk of a node's directory, as its admin port shows it. */
public final class DiskRoom {
    /** A write that fails for want of room can leave a little, which is of no use to anybody. */
    private static final long FULL_BELOW_BYTES = 8 << 20;

    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final File directory;
    private final Admin admin;
    private volatile boolean waiting;

    public DiskRoom(Path directory, Admin admin) {
        this.directory = directory.toFile();
        this.admin = admin;
        admin.gauge(
                "disk_free_bytes", "Room left on the disk of this node's directory", this.directory::getUsableSpace);
        admin.gauge("disk_size_bytes", "The size of that disk", this.directory::getTotalSpace);
        admin.gauge("disk_full", "1 while that disk is full", () -> isFull() ? 1 : 0);
        admin.readiness("disk", () -> waiting ? Optional.of("waiting for room in " + directory) : Optional.empty());
    }

    /**
     * Blocks while the disk is full. A node that would only stop again, each time that it is restarted, could never tell
     * anybody why.
     */
    public void await() {
        waiting = isFull();
        if (waiting) {
            admin.event("disk_full", 0, "it starts when there is room in " + directory);
        }
        while (waiting) {
            LockSupport.parkNanos(RETRY_NANOS);
            waiting = isFull();
        }
    }

    /** Some file systems report no size at all. */
    private boolean isFull() {
        return directory.getTotalSpace() > 0 && directory.getUsableSpace() < FULL_BELOW_BYTES;
    }
}
