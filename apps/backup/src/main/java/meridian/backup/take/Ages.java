package meridian.backup.take;

import java.util.concurrent.TimeUnit;
import meridian.platform.admin.MetricsPage;

/**
 * How long ago a continuous backup last had all that the venue had, by this process's own clock. Until it has caught up for the first
 * time, that counts as for ever, so a process that keeps restarting does not look healthy.
 */
public final class Ages {
    private volatile Long streamNanos;
    private volatile Long filesNanos;

    void onStreamAsOf(long nanos) {
        streamNanos = nanos;
    }

    void onFilesAsOf(long nanos) {
        filesNanos = nanos;
    }

    /** In Prometheus's text format. */
    public String page() {
        return metrics().text();
    }

    public MetricsPage metrics() {
        return new MetricsPage()
                .gauge(
                        "meridian_backup_age_seconds",
                        "How long ago the backup had every record",
                        () -> age(streamNanos))
                .gauge(
                        "meridian_backup_files_age_seconds",
                        "How long ago it had the snapshots and kept output that were due",
                        () -> age(filesNanos));
    }

    private static String age(Long sinceNanos) {
        return sinceNanos == null
                ? "+Inf"
                : Long.toString(TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - sinceNanos));
    }
}
