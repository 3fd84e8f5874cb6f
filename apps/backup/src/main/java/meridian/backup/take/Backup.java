package meridian.backup.take;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import meridian.backup.BackupException;
import meridian.backup.Manifest;
import meridian.backup.place.Place;
import meridian.backup.take.RollCall.Head;
import meridian.platform.Clock;
import meridian.platform.ClusterConfig;
import meridian.platform.Daemons;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.net.Network;
import meridian.replica.lineage.Stamp;
import meridian.stream.block.HistoryEnd;
import meridian.stream.net.SightingReporter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Begins a backup, or carries on the one that is there. It can be killed at any moment. */
public final class Backup {
    private static final Logger LOG = LoggerFactory.getLogger(Backup.class);
    private static final Duration AFTER_A_FAILURE = Duration.ofSeconds(2);
    private static final Duration BETWEEN_FILES = Duration.ofSeconds(10);
    private static final Duration BETWEEN_DIALS = Duration.ofMillis(50);
    private static final Duration KEYS_READ_EVERY = Duration.ofMinutes(1);
    private static final String NO_MAJORITY =
            "no majority of the venue's sequencers answers, so later records may have been confirmed";
    private static final int ATTEMPTS_BESIDE_ANOTHER_WRITER = 10;

    /** A place with many objects takes long to list, so that is given one part in so many of the time. */
    private static final int AUDIT_SHARE = 200;

    private final ClusterConfig cluster;
    private final Supplier<Network> networks;
    private final Place place;
    private final Progress progress;
    private final Ages ages = new Ages();
    private final AtomicBoolean streamHasGrown = new AtomicBoolean();
    private long nextSnapshotNanos = System.nanoTime();
    private long nextAuditNanos = System.nanoTime();

    /**
     * @param clusterFile its text
     * @param networks each with a replica's key, if the cluster has keys
     */
    public Backup(ClusterConfig cluster, String clusterFile, Supplier<Network> networks, Place place)
            throws IOException {
        this.cluster = cluster;
        this.networks = networks;
        this.place = place;
        progress = new Progress(place, cluster, clusterFile);
        progress.reload();
    }

    public Ages ages() {
        return ages;
    }

    /** Returns when the backup has every record that a client had heard of before the call. Failing that, it stores what it can. */
    public Manifest takeOnce() throws IOException {
        try (Sources sources = newSources()) {
            Head head = RollCall.take(sources);
            for (int attempt = 1; ; attempt++) {
                try {
                    return catchUp(sources, head);
                } catch (PlaceChanged e) {
                    if (attempt == ATTEMPTS_BESIDE_ANOTHER_WRITER) {
                        throw e;
                    }
                    progress.reload();
                }
            }
        }
    }

    private Manifest catchUp(Sources sources, Head head) throws IOException {
        prepare(sources, head);
        try (StreamCopier stream = new StreamCopier(sources, progress, head.end())) {
            while (progress.sequence() < head.end().sequence() || !progress.hasBegun()) {
                progress.append(stream.nextPart(head.end().sequence(), Duration.ZERO));
            }
        }
        FileCopier files = new FileCopier(sources, place, progress, progress.end());
        files.copyNewestSnapshot();
        try {
            files.copyOutput();
        } catch (PlaceChanged e) {
            throw e;
        } catch (IOException e) {
            throw new IOException(
                    "it can be restored up to record " + progress.sequence()
                            + ", but may lack responses and reports that are older than its stream: " + e.getMessage()
                            + (head.isCertain() ? "" : ". Also, " + NO_MAJORITY),
                    e);
        }
        Manifest saved = progress.save();
        if (!head.isCertain()) {
            throw new IOException("it has all that the relays have, up to record " + saved.sequence()
                    + ", and can be restored. But " + NO_MAJORITY);
        }
        return saved;
    }

    /** Outlasts failures of the venue and of the place. It returns only when its thread is interrupted. */
    public void keepUp(Duration betweenParts, Duration betweenSnapshots) {
        ScheduledExecutorService other = Executors.newSingleThreadScheduledExecutor(new Daemons("backup-files"));
        ExecutorService asker = Executors.newSingleThreadExecutor(new Daemons("backup-roll-call"));
        ExecutorService reporter = Executors.newSingleThreadExecutor(new Daemons("backup-sightings"));
        try {
            reporter.execute(this::reportSightings);
            var unused = other.scheduleWithFixedDelay(
                    () -> copyFiles(betweenSnapshots), 1, BETWEEN_FILES.toSeconds(), TimeUnit.SECONDS);
            while (true) {
                try {
                    followStream(betweenParts, asker);
                } catch (IOException e) {
                    LOG.warn("the backup stands at record {}: {}", progress.sequence(), e.getMessage());
                    Thread.sleep(AFTER_A_FAILURE.toMillis());
                }
            }
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
        } finally {
            other.shutdownNow();
            asker.shutdownNow();
            reporter.shutdownNow();
        }
    }

    /** Sequencers that start on old disks then learn that they lack what the backup has. */
    private void reportSightings() {
        while (!Thread.currentThread().isInterrupted()) {
            try (Network network = networks.get();
                    SightingReporter reporter = new SightingReporter(
                            Clock.SYSTEM,
                            network,
                            cluster.nodes(NodeRole.SEQUENCER),
                            SightingReporter.BACKUP,
                            progress::lastStored)) {
                long startNanos = System.nanoTime();
                while (System.nanoTime() - startNanos < KEYS_READ_EVERY.toNanos()
                        && !Thread.currentThread().isInterrupted()) {
                    reporter.keepReporting(System.nanoTime());
                    network.poll(BETWEEN_DIALS.toNanos());
                }
            } catch (RuntimeException e) {
                LOG.warn("the sequencers could not be told how far the backup goes: {}", e.toString());
                LockSupport.parkNanos(AFTER_A_FAILURE.toNanos());
            }
        }
    }

    /** A roll call may wait for silent nodes, so it is taken beside the copying. */
    private void followStream(Duration betweenParts, ExecutorService asker) throws IOException, InterruptedException {
        readPlaceAgain();
        try (Sources sources = newSources()) {
            long askedNanos = System.nanoTime();
            Head first = RollCall.take(sources);
            Future<Head> asked = CompletableFuture.completedFuture(first);
            prepare(sources, first);
            try (StreamCopier stream = new StreamCopier(sources, progress, first.end())) {
                streamHasGrown.set(true); // An earlier run may have left files out, and the venue may have stopped.
                LOG.info("copying the stream from record {} to {}", progress.sequence() + 1, place);
                while (true) {
                    progress.append(stream.nextPart(0, betweenParts));
                    streamHasGrown.set(true);
                    if (asked.isDone() && hasReached(answerTo(asked), askedNanos)) {
                        askedNanos = System.nanoTime();
                        asked = asker.submit(this::rollCall);
                    }
                }
            }
        }
    }

    /** The place was sound at the start. Whatever is wrong with it now may be a bad read or the wrong volume, and may pass. */
    private void readPlaceAgain() throws IOException {
        try {
            progress.reload();
        } catch (BackupException unsound) {
            throw new IOException(unsound.getMessage(), unsound);
        }
    }

    private Head rollCall() throws IOException {
        try (Sources sources = newSources()) {
            return RollCall.take(sources);
        }
    }

    private static Head answerTo(Future<Head> rollCall) throws IOException, InterruptedException {
        try {
            return rollCall.get();
        } catch (ExecutionException e) {
            throw new IOException(e.getCause().getMessage(), e);
        }
    }

    /** Throws if the stream that is being copied does not lead there. */
    private boolean hasReached(Head head, long askedNanos) throws IOException {
        HistoryEnd stored = progress.end();
        if (stored.forksFrom(head.end())) {
            throw new IOException("the venue is now in " + head.end().timelines());
        } else if (!stored.includes(head.end())) {
            return false;
        } else if (head.isCertain()) {
            ages.onStreamAsOf(askedNanos);
        } else {
            LOG.warn("the backup has come to record {}, but {}", stored.sequence(), NO_MAJORITY);
        }
        return true;
    }

    /** Afterwards the place holds the venue's history up to some record, with no hole. */
    private void prepare(Sources sources, Head head) throws IOException {
        progress.join(head);
        HistoryEnd venue = head.end();
        if (!progress.hasBegun()) {
            begin(sources, venue);
        }
        for (Gap hole : progress.holes()) {
            LOG.warn("{} has lost {}, which are copied again", place, hole);
            try (StreamCopier stream = new StreamCopier(sources, progress, venue, hole)) {
                while (!stream.isDone()) {
                    progress.mend(stream.nextPart(hole.through(), Duration.ZERO));
                }
            }
        }
    }

    /** A new backup has the stream from the first record if the venue still does, and otherwise from its oldest snapshot. */
    private void begin(Sources sources, HistoryEnd venue) throws IOException {
        progress.beginAfter(Stamp.EMPTY);
        progress.save();
        long oldest;
        try (StreamCopier stream = new StreamCopier(sources, progress, venue)) {
            oldest = stream.goneBefore();
        }
        if (oldest > 0) {
            progress.beginAfter(
                    new FileCopier(sources, place, progress, venue).copyOldestSnapshotAtOrAfter(oldest - 1));
            progress.save();
        }
    }

    private void copyFiles(Duration betweenSnapshots) {
        HistoryEnd stored = progress.end();
        if (stored.sequence() == 0 || !streamHasGrown.getAndSet(false)) {
            return;
        }
        long startNanos = System.nanoTime();
        try (Sources sources = newSources()) {
            if (startNanos - nextAuditNanos >= 0) {
                progress.audit();
                nextAuditNanos = startNanos + AUDIT_SHARE * (System.nanoTime() - startNanos);
            }
            FileCopier files = new FileCopier(sources, place, progress, stored);
            if (startNanos - nextSnapshotNanos >= 0 && files.copyNewestSnapshot()) {
                nextSnapshotNanos = startNanos + betweenSnapshots.toNanos();
            }
            files.copyOutput();
            ages.onFilesAsOf(startNanos - overdueNanos());
        } catch (IOException | RuntimeException e) { // Any that got out would end the schedule.
            LOG.warn("snapshots or kept output could not be copied: {}", e.toString());
        }
    }

    /** Output is filed at every snapshot. A snapshotter that is cut off, or of an abandoned site, answers and has nothing new. */
    private long overdueNanos() {
        Duration overdue = progress.outputLag().minusSeconds(cluster.get(Setting.SNAPSHOT_EVERY_S));
        return cluster.nodes(NodeRole.SNAPSHOTTER).isEmpty() ? 0 : Math.max(0, overdue.toNanos());
    }

    /** Made anew after every failure, so that keys which have been renewed are read again. */
    private Sources newSources() {
        return new Sources(cluster, networks.get());
    }
}
