package meridian.core.view;

import meridian.protocol.sbe.DiskLevel;

/** @param runningSeconds a clock that stands still during outages, by which history and output age */
public record StorageView(long runningSeconds, int retentionSeconds, DiskLevel diskLevel) {
    /** What was made before this running second has been kept for the whole period. */
    public long keepFromSecond() {
        return runningSeconds - retentionSeconds;
    }
}
