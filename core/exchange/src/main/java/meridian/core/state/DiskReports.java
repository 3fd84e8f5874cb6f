package meridian.core.state;

import meridian.core.store.Column;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;
import meridian.core.store.Store;
import meridian.protocol.sbe.DiskLevel;

/** The last report of each sequencer and relay on its disk, from which the venue's own level follows. */
public final class DiskReports extends DenseTable {
    private static final long CURRENT_NANOS = 10_000_000_000L;

    private static final Layout LAYOUT = new Layout("diskReport", 4);
    private static final Column REPORTED_AT = LAYOUT.number("runningNanos");
    private static final Column SEQUENCER = LAYOUT.unsigned("sequencer", Layout.FLAG_BITS);
    private static final Column QUORUM = LAYOUT.unsigned("quorum", Short.SIZE);
    private static final Column LEVEL = LAYOUT.unsigned("level", Layout.ENUM_BITS);

    private final Storage storage;

    DiskReports(Store store, Storage storage) {
        super(store, LAYOUT);
        this.storage = storage;
    }

    /** @param quorum at least 1, so that no report is a blank record */
    public void record(int node, boolean sequencer, int quorum, DiskLevel level, long nowNanos) {
        long runningNanos = storage.runningNanos(nowNanos);
        insert(node);
        set(node, REPORTED_AT, runningNanos);
        set(node, SEQUENCER, sequencer);
        set(node, QUORUM, quorum);
        set(node, LEVEL, level.value());

        int worst = DiskLevel.Ample.value();
        for (int each = 1; each <= highestRow(); each++) {
            if (isCurrent(each, runningNanos) && get(each, LEVEL) > worst && isNeeded(each, runningNanos)) {
                worst = getInt(each, LEVEL);
            }
        }
        storage.setDiskLevel(DiskLevel.get((short) worst));
    }

    /** Whether too few of its kind are better off. One that is silent, perhaps for a full disk, is not. */
    private boolean isNeeded(int node, long runningNanos) {
        int betterOff = 0;
        for (int other = 1; other <= highestRow(); other++) {
            if (isCurrent(other, runningNanos)
                    && is(other, SEQUENCER) == is(node, SEQUENCER)
                    && get(other, LEVEL) < get(node, LEVEL)) {
                betterOff++;
            }
        }
        return betterOff < get(node, QUORUM);
    }

    private boolean isCurrent(int node, long runningNanos) {
        return exists(node) && runningNanos - get(node, REPORTED_AT) <= CURRENT_NANOS;
    }
}
