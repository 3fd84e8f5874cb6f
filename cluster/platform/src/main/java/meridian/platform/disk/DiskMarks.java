package meridian.platform.disk;

import meridian.platform.Node;
import meridian.platform.Setting;

/** The room below which a node's disk counts as low, and as full. */
public record DiskMarks(long lowBytes, long fullBytes) {
    /** So that the same settings suit a small disk. */
    private static final int LOW_SHARE_OF_DISK = 8;

    private static final int FULL_SHARE_OF_DISK = 16;

    /** Blocks on the disk. */
    public static DiskMarks of(Node node) {
        long size = node.config().directory().toFile().getTotalSpace();
        long full = mark(node, Setting.DISK_FULL_MB, size / FULL_SHARE_OF_DISK);
        return new DiskMarks(Math.max(full, mark(node, Setting.DISK_LOW_MB, size / LOW_SHARE_OF_DISK)), full);
    }

    /** Whether what need not be kept should go now, before any order is refused. */
    public boolean isNearlyLow(long freeBytes) {
        return freeBytes < lowBytes + lowBytes / 2;
    }

    /** What an operator has chosen stands. Some file systems report no size at all. */
    private static long mark(Node node, Setting setting, long shareBytes) {
        long bytes = node.cluster().bytes(setting);
        return shareBytes > 0 && node.cluster().get(setting) == setting.defaultValue()
                ? Math.min(bytes, shareBytes)
                : bytes;
    }
}
