package meridian.replica;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import meridian.core.DamagedStateException;
import meridian.platform.Node;
import meridian.platform.Setting;
import meridian.replica.archive.ArchiveRefill;
import meridian.replica.archive.ArchiveWriter;
import meridian.replica.archive.OutputArchive;
import meridian.replica.peer.ArchivedFiles;
import meridian.replica.peer.PeerClient;
import meridian.replica.snapshot.SnapshotKeeper;
import meridian.replica.snapshot.SnapshotOnDemand;
import meridian.replica.snapshot.SnapshotSchedule;
import meridian.replica.snapshot.SnapshotSources;
import meridian.replica.snapshot.SnapshotStore;
import meridian.replica.snapshot.SnapshotWriter;
import meridian.stream.ingress.Ingress;

/** A snapshotter's own duty: asks for markers, saves the state at them, and archives all output. Nobody waits for it. */
final class Snapshotting {
    private static final long ASK_AGAIN_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A snapshot that the peer has and we have only just passed is probably on its way from our own core. */
    private static final long OWN_COPY_GRACE_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final Announcer announcer;
    private final SnapshotWriter writer;
    private final SnapshotKeeper keeper;
    private final OutputArchive archive;
    private final ArchiveRefill refill;
    private final SnapshotOnDemand onDemand;
    private final SnapshotSchedule schedule;
    private ArchiveWriter outputs;
    private CompletableFuture<Void> writing;
    private long nextAskNanos;
    private long coreStart;

    Snapshotting(
            Node node,
            SnapshotStore store,
            SnapshotSources sources,
            Ingress ingress,
            Announcer announcer,
            PeerClient peers,
            Executor replicaThread) {
        this.announcer = announcer;
        writer = new SnapshotWriter(node, store, sources);
        keeper = new SnapshotKeeper(node, store, sources, ingress);
        archive = OutputArchive.start(node);
        refill = archive.newRefill(peers, replicaThread);
        schedule = new SnapshotSchedule(
                node.cluster().get(Setting.SNAPSHOT_EVERY_MESSAGES),
                TimeUnit.SECONDS.toNanos(node.cluster().get(Setting.SNAPSHOT_EVERY_S)));
        onDemand = new SnapshotOnDemand(schedule.everyMessages());
        nextAskNanos = node.clock().nanoTime();
        node.admin().gauge("snapshot", "The newest snapshot that this process has written", writer::published);
    }

    /** A core that starts after this would leave a gap in the archive. */
    long latestStart() {
        return archive.resumeAfter();
    }

    ArchivedFiles archivedFiles() {
        return archive.files();
    }

    CompletableFuture<Long> freshSnapshot(long nowNanos) {
        return onDemand.ask(nowNanos);
    }

    /** Returns where the core's thread is to put all output after this number. */
    ArchiveWriter begin(long sequence) {
        coreStart = sequence;
        outputs = archive.writerAfter(sequence);
        return outputs;
    }

    /** Returns whether the core has just been given back to its thread. */
    boolean poll(long nowNanos, Follower follower, boolean current) {
        writer.publishThrough(follower.certifier().certified());
        refill.poll(nowNanos, coreStart);
        onDemand.update(
                nowNanos, current || saving(), follower.summary().sequence(), Math.max(coreStart, writer.published()));
        if (follower.isLentOut()) {
            return saveAndGiveBack(follower);
        }
        CoreSummary core = follower.summary();
        long marker = core.lastMarker();
        long sinceMarkerNanos = core.timeNanos() - core.lastMarkerTimeNanos();
        boolean due = schedule.isDue(core.sequence() - marker, sinceMarkerNanos)
                || onDemand.wantsMarker(marker)
                || keeper.wantsMarker(marker);
        if (due && core.started() && nowNanos - nextAskNanos >= 0) {
            nextAskNanos = nowNanos + ASK_AGAIN_NANOS;
            announcer.markSnapshot(marker);
        }
        long ownThrough = sinceMarkerNanos > OWN_COPY_GRACE_NANOS ? marker : marker - 1;
        keeper.poll(nowNanos, follower.applied(), ownThrough);
        return false;
    }

    /** Whether another thread is reading the core. */
    boolean saving() {
        return writing != null && !writing.isDone();
    }

    void abandon() {
        writing = null;
        onDemand.giveUp();
        writer.discardDrafts();
        outputs.close();
    }

    private boolean saveAndGiveBack(Follower follower) {
        if (writing == null) {
            writing = writer.write(follower.core());
        } else if (writing.isDone()) {
            Throwable damage = writing.handle((done, failure) -> failure).join();
            writing = null;
            if (damage != null) {
                throw new DamagedStateException("found while saving a snapshot: " + damage.getCause());
            }
            follower.giveBack();
            return true;
        }
        return false;
    }
}
