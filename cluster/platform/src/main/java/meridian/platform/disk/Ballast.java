package meridian.platform.disk;

import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.util.SplittableRandom;
import meridian.platform.Node;

/**
 * A file that only takes up room. The node deletes it when the disk is all but full, and so can go on for long enough to cancel
 * orders and to be told what else to delete. Every method blocks on the disk.
 */
public final class Ballast {
    static final String FILE_NAME = "ballast";

    /** Of the mark for a full disk. */
    private static final int SHARE = 4;

    private final Node node;
    private final DiskMarks marks;
    private final File file;

    public Ballast(Node node, DiskMarks marks) {
        this.node = node;
        this.marks = marks;
        file = node.config().directory().resolve(FILE_NAME).toFile();
    }

    /** For once a second. It grows by one burst at a time, so that no fsync waits long behind it. */
    public void adjust(long freeBytes) {
        long wantedBytes = marks.fullBytes() / SHARE;
        if (freeBytes < wantedBytes && file.delete()) {
            node.admin().event("ballast_deleted", 0, "the disk had " + (freeBytes >> 20) + " MB left");
        } else if (freeBytes > marks.lowBytes() + wantedBytes && file.length() < wantedBytes) {
            grow();
        }
    }

    /** Random bytes, which no file system can compress or share. */
    private void grow() {
        byte[] burst = new byte[SharedDisk.BURST_BYTES];
        new SplittableRandom(node.incarnation() + file.length()).nextBytes(burst);
        try (OutputStream out = SharedDisk.appendInBursts(file.toPath())) {
            out.write(burst);
        } catch (IOException e) {
            node.admin().event("ballast_failed", 0, e.toString());
        }
    }
}
