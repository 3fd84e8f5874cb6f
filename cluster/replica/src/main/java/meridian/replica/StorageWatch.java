package meridian.replica;

import java.util.Optional;
import java.util.function.ToLongFunction;
import meridian.core.view.StorageView;
import meridian.platform.Admin;
import meridian.protocol.sbe.DiskLevel;

/**
 * What the sequence says of the retention period and the venue's disks. Files are deleted on its word, so it believes only what the
 * witnesses have certified. For the replica's thread.
 */
final class StorageWatch {
    private CoreSummary uncertified;
    private boolean current;
    private volatile StorageView certified;
    private volatile TopWriter.Rate topWriter = new TopWriter.Rate(0, 0);

    StorageWatch(Admin admin) {
        admin.gauge(
                "top_writer_session",
                "The session that added most to the sequence in the last minute",
                () -> topWriter.sessionId());
        admin.gauge("top_writer_bytes_per_second", "About how much it added", () -> topWriter.bytesPerSecond());
        gauge(
                admin,
                "retention_seconds",
                "How long the sequence, responses and reports are kept",
                StorageView::retentionSeconds);
        gauge(
                admin,
                "venue_disk_level",
                "1 while the venue takes only closing orders for want of disk, and 2 while it has halted",
                view -> view.diskLevel().value());
    }

    void update(Follower follower, boolean isCurrent) {
        topWriter = follower.topWriter();
        follower.standing().setDisksFull(follower.summary().storage().diskLevel() == DiskLevel.Full);
        if (uncertified != null && uncertified.sequence() <= follower.standing().certified()) {
            certified = uncertified.storage();
            current = true;
            uncertified = null;
        }
        if (!isCurrent) {
            forget();
        } else if (uncertified == null) {
            uncertified = follower.summary();
        }
    }

    /** For a core that is given up or behind. The period may have been made longer since. */
    void forget() {
        uncertified = null;
        current = false;
    }

    /** Empty unless the core is current. */
    Optional<Long> keepFromSecond() {
        return current ? Optional.of(certified.keepFromSecond()) : Optional.empty();
    }

    private void gauge(Admin admin, String name, String help, ToLongFunction<StorageView> value) {
        admin.gauge(name, help, () -> certified == null ? 0 : value.applyAsLong(certified));
    }
}
