package meridian.replica;

import meridian.core.view.VersionView;
import meridian.platform.Admin;

/** What a replica shows of the cluster version. The replica's thread writes it, and the admin port's threads read it. */
final class VersionStatus {
    private final Admin admin;
    private volatile VersionView shown = new VersionView(0, 0, 0, 0, 0);

    VersionStatus(Admin admin) {
        this.admin = admin;
        admin.gauge("cluster_version", "The active cluster version", () -> shown.active());
        admin.gauge("cluster_version_final", "No earlier version can become active again", () -> shown.finalised());
        admin.gauge("cluster_version_changed", "The number of the last change of version", () -> shown.changedAt());
        admin.gauge(
                "refused_records",
                "Records of nodes that the active version could not read",
                () -> shown.refusedRecords());
    }

    /** @param isNews false during a replay */
    void update(VersionView version, boolean isNews) {
        if (isNews && version.changedAt() > shown.changedAt()) {
            admin.event("cluster_version", version.changedAt(), "version " + version.active() + " is active");
        }
        // One event each time that the count doubles, so that a node which goes on cannot fill the log.
        if (isNews && Long.highestOneBit(version.refusedRecords()) > Long.highestOneBit(shown.refusedRecords())) {
            admin.event(
                    "record_refused",
                    version.lastRefusedRecord(),
                    "cluster version " + version.active() + " has no such record");
        }
        shown = version;
    }
}
