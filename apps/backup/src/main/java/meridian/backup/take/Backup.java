package meridian.backup.take;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import meridian.backup.Manifest;
import meridian.backup.place.Place;
import meridian.platform.ClusterConfig;
import meridian.platform.Daemons;
import meridian.platform.net.Network;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Begins a backup, or carries on the one that is there. It can be killed at any moment. */
public final class Backup {
    private static final Logger LOG = LoggerFactory.getLogger(Backup.class);
    private static final Duration AFTER_A_FAILURE = Duration.ofSeconds(2);
    private static final Duration BETWEEN_FILES = Duration.ofSeconds(10);

    private final ClusterConfig cluster;
    private final String clusterFile;
    private final Supplier<Network> networks;
    private final Place place;
    private final Progress progress;
    private final Ages ages = new Ages();
    private final AtomicBoolean streamHasGrown = new AtomicBoolean();
    private long nextSnapshotNanos = System.nanoTime();

    /**
     * @param clusterFile its text
     * @param networks each with a replica's key, if the cluster has keys
     */
    public Backup(ClusterConfig cluster, String clusterFile, Supplier<Network> networks, Place place)
            throws IOException {
        this.cluster = cluster;
        this.clusterFile = clusterFile;
        this.networks = networks;
        this.place = place;
        progress = new Progress(place, cluster);
    }

    public Ages ages() {
        return ages;
    }

    /** Returns when the backup has every record that a client had heard of before the call. */
    public Manifest takeOnce() throws IOException {
        try (Sources sources = newSources()) {
            begin(sources);
            try (StreamCopier stream = new StreamCopier(sources, place, progress)) {
                long head = stream.awaitHead();
                // A head before the backup's end is of a slow relay or of another history, and the next block tells
                // which.
                while (head != progress.sequence() || !progress.hasBegun()) {
                    stream.copyPart(head, Duration.ZERO);
                    progress.save(clusterFile);
                    head = Math.max(head, progress.sequence());
                }
            }
            FileCopier files = new FileCopier(sources, place, progress);
            files.copyNewestSnapshot();
            files.copyOutput();
            return progress.save(clusterFile);
        }
    }

    /** Outlasts failures of the venue and of the place. It returns only when its thread is interrupted. */
    public void keepUp(Duration betweenParts, Duration betweenSnapshots) {
        ScheduledExecutorService other = Executors.newSingleThreadScheduledExecutor(new Daemons("backup-files"));
        try {
            var unused = other.scheduleWithFixedDelay(
                    () -> copyFiles(betweenSnapshots), 1, BETWEEN_FILES.toSeconds(), TimeUnit.SECONDS);
            while (true) {
                try {
                    followStream(betweenParts);
                } catch (IOException e) {
                    LOG.warn("the backup stands at record {}: {}", progress.sequence(), e.getMessage());
                    Thread.sleep(AFTER_A_FAILURE.toMillis());
                }
            }
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
        } finally {
            other.shutdownNow();
        }
    }

    private void followStream(Duration betweenParts) throws IOException {
        progress.reload();
        try (Sources sources = newSources()) {
            begin(sources);
            try (StreamCopier stream = new StreamCopier(sources, place, progress)) {
                long seenNanos = System.nanoTime();
                long seenHead = stream.awaitHead();
                LOG.info("copying the stream from record {} to {}", progress.sequence() + 1, place);
                while (true) {
                    stream.copyPart(0, betweenParts);
                    progress.save(clusterFile);
                    streamHasGrown.set(true);
                    if (progress.sequence() >= seenHead && stream.head() > 0) {
                        ages.onStreamAsOf(seenNanos);
                        seenNanos = System.nanoTime();
                        seenHead = stream.head();
                    }
                }
            }
        }
    }

    /** A new backup has the stream from the first record if the venue still does, and otherwise from its oldest snapshot. */
    private void begin(Sources sources) throws IOException {
        if (progress.hasBegun()) {
            return;
        }
        long oldest;
        try (StreamCopier stream = new StreamCopier(sources, place, progress)) {
            stream.awaitHead();
            oldest = stream.goneBefore();
        }
        if (oldest > 0) {
            progress.beginAfter(new FileCopier(sources, place, progress).copyOldestSnapshotAtOrAfter(oldest - 1));
        }
        progress.save(clusterFile);
    }

    private void copyFiles(Duration betweenSnapshots) {
        if (!streamHasGrown.getAndSet(false)) {
            return; // Nothing shows that the venue's files are still of this history.
        }
        long startNanos = System.nanoTime();
        try (Sources sources = newSources()) {
            FileCopier files = new FileCopier(sources, place, progress);
            if (startNanos - nextSnapshotNanos >= 0 && files.copyNewestSnapshot()) {
                nextSnapshotNanos = startNanos + betweenSnapshots.toNanos();
            }
            files.copyOutput();
            ages.onFilesAsOf(startNanos);
        } catch (IOException | RuntimeException e) { // Any that got out would end the schedule.
            LOG.warn("snapshots or kept output could not be copied: {}", e.toString());
        }
    }

    /** Made anew after every failure, so that keys which have been renewed are read again. */
    private Sources newSources() {
        return new Sources(cluster, networks.get());
    }
}
