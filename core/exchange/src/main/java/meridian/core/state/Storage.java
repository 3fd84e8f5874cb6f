package meridian.core.state;

import meridian.core.store.Column;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;
import meridian.core.store.Store;
import meridian.protocol.sbe.DiskLevel;

/** The one record of how long history and output are kept, and of whether the venue's disks can take more. */
public final class Storage extends DenseTable {
    public static final int DEFAULT_RETENTION_SECONDS = 4 * 24 * 60 * 60;

    private static final int ROW = 1;
    private static final int AMPLE = DiskLevel.Ample.value();

    private static final Layout LAYOUT = new Layout("storage", 4);
    private static final Column OUTAGES = LAYOUT.number("outageNanos");
    private static final Column RETENTION = LAYOUT.unsigned("retentionSeconds", Integer.SIZE);
    private static final Column DISK_LEVEL = LAYOUT.unsigned("diskLevel", Layout.ENUM_BITS);

    Storage(Store store) {
        super(store, LAYOUT);
        insert(ROW);
    }

    public void onTimePassed(long nanos) {
        if (nanos > Nodes.OUTAGE_NANOS) {
            add(check(ROW), OUTAGES, nanos);
        }
    }

    /** Venue time less all outages. Nobody can fetch anything during one, and a clock that steps forward looks like one. */
    public long runningNanos(long nowNanos) {
        return nowNanos - get(check(ROW), OUTAGES);
    }

    public int retentionSeconds() {
        return is(check(ROW), RETENTION) ? getInt(ROW, RETENTION) : DEFAULT_RETENTION_SECONDS;
    }

    public void setRetentionSeconds(int seconds) {
        set(check(ROW), RETENTION, seconds);
    }

    public boolean disksAreAmple() {
        return get(checkUnlessTrusting(ROW), DISK_LEVEL) == AMPLE;
    }

    public DiskLevel diskLevel() {
        return DiskLevel.get((short) get(checkUnlessTrusting(ROW), DISK_LEVEL));
    }

    void setDiskLevel(DiskLevel level) {
        set(check(ROW), DISK_LEVEL, level.value());
    }
}
