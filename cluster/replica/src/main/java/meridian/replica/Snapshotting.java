package meridian.replica;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import meridian.platform.Node;
import meridian.platform.Setting;
import meridian.replica.archive.ArchiveRefill;
import meridian.replica.archive.ArchiveReplay;
import meridian.replica.archive.ArchiveWriter;
import meridian.replica.archive.OutputArchive;
import meridian.replica.lineage.Stamp;
import meridian.replica.lineage.StampedFiles;
import meridian.replica.peer.ArchivedFiles;
import meridian.replica.peer.Availability;
import meridian.replica.peer.PeerClient;
import meridian.replica.snapshot.CopyReserve;
import meridian.replica.snapshot.SavedState;
import meridian.replica.snapshot.SnapshotKeeper;
import meridian.replica.snapshot.SnapshotLoader;
import meridian.replica.snapshot.SnapshotOnDemand;
import meridian.replica.snapshot.SnapshotSchedule;
import meridian.replica.snapshot.SnapshotSources;
import meridian.replica.snapshot.SnapshotTurns;
import meridian.replica.snapshot.SnapshotWriter;

/** A snapshotter's own duty: asks for the markers at which it saves, and archives all output. For the replica's thread. */
final class Snapshotting {
    /** A snapshot that the peer has and we have only just passed is probably on its way from our own core. */
    private static final long OWN_COPY_GRACE_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** Witnesses that have been silent this long may be the ones that are asking. */
    private static final long UNCERTIFIED_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final Node node;
    private final Announcer announcer;
    private final SnapshotWriter writer;
    private final SnapshotKeeper keeper;
    private final OutputArchive archive;
    private final ArchiveRefill refill;
    private final ArchiveReplay replay;
    private final ArchiveClock archiveClock;
    private final SnapshotOnDemand onDemand;
    private final SnapshotSchedule schedule;
    private final CopyReserve reserve;
    private final SnapshotTurns turns;
    private final LongSupplier needsHistoryAfter;
    private final BooleanSupplier mayServe;
    private ArchiveWriter outputs;
    private long coreStart;
    private long judgedMarker;
    private long wantedAfterMarker = -1;

    Snapshotting(
            Node node,
            SnapshotWriter writer,
            SnapshotKeeper keeper,
            SnapshotSources sources,
            Announcer announcer,
            StorageWatch storage,
            PeerClient peers,
            Executor replicaThread,
            BooleanSupplier mayServe,
            Predicate<Stamp> isForeign) {
        this.node = node;
        this.announcer = announcer;
        this.writer = writer;
        this.keeper = keeper;
        this.mayServe = mayServe;
        archive = OutputArchive.start(node, mayServe);
        needsHistoryAfter = archive.files()::needsHistoryAfter;
        archiveClock = new ArchiveClock(node, archive, storage, peers);
        refill = archive.newRefill(peers, replicaThread, isForeign);
        replay = archive.newReplay(refill, peers, sources::earliestStart);
        schedule = new SnapshotSchedule(
                node.cluster().get(Setting.SNAPSHOT_EVERY_MESSAGES),
                TimeUnit.SECONDS.toNanos(node.cluster().get(Setting.SNAPSHOT_EVERY_S)));
        reserve = new CopyReserve(writer.memory(), schedule, node.background());
        onDemand = new SnapshotOnDemand(schedule.everyMessages());
        turns = new SnapshotTurns(node, peers);
        node.admin().gauge("snapshot", "The newest snapshot that this process has written", writer::published);
    }

    /** Whether the core should be given up for an earlier one, since only a replay can fill a gap in the archive. */
    boolean wantsEarlierCore() {
        return replay.isDue();
    }

    /** Loads a core that leaves no gap in the archive, if there is one. */
    CompletableFuture<SavedState> load(SnapshotLoader loader, CoreOutput output, long oldestRecord) {
        long gapStart = replay.begin();
        return gapStart == ArchiveReplay.NOT_DUE
                ? loader.load(output, oldestRecord, archive.resumeAfter())
                : loader.loadToReplay(output, oldestRecord, Math.min(gapStart, archive.resumeAfter()));
    }

    ArchivedFiles archivedFiles() {
        return archive.files();
    }

    long heapBytes() {
        return outputs.heapBytes();
    }

    boolean holdsCoreBack() {
        return !outputs.hasRoom();
    }

    List<StampedFiles> stampedFiles() {
        return archive.stampedFiles();
    }

    CompletableFuture<Long> freshSnapshot(long nowNanos) {
        return onDemand.ask(nowNanos);
    }

    /** For any thread. */
    boolean savesMarkerOf(int proposerId) {
        return turns.savesMarkerOf(proposerId);
    }

    /** For an operator. This node would stop at its own marker, so it must wait for its turn. */
    void wantMarkerAfter(long lastMarker) {
        wantedAfterMarker = lastMarker;
    }

    Availability availability(long nowNanos, Follower follower, boolean current, long lastMarker) {
        boolean mayStopSoon =
                current || turns.awaitsOwnMarker(nowNanos, follower.summary().lastMarker());
        boolean pastMarker = follower.applied() > lastMarker;
        if (follower.isLentOut() || (mayStopSoon && !pastMarker)) {
            return Availability.SAVING;
        }
        return current ? Availability.SERVING : Availability.ABSENT;
    }

    /** Returns where all of the core's output is to go. */
    ArchiveWriter begin(Follower follower) {
        coreStart = follower.start().sequence();
        outputs = archive.writerAfter(coreStart, follower.publishing());
        return outputs;
    }

    void poll(long nowNanos, Follower follower, Progress progress, long oldestRecord) {
        archiveClock.poll(nowNanos);
        if (mayServe.getAsBoolean()) {
            refill.poll(nowNanos, coreStart);
        }
        replay.poll(nowNanos, coreStart, oldestRecord, progress.current(nowNanos));
        CoreSummary core = follower.summary();
        if (progress.current(nowNanos)) {
            reserve.poll(core.sequence(), core.timeNanos(), core.stateBytes());
        }
        long marker = core.lastMarker();
        int proposer = core.lastMarkerProposer();
        boolean passedOver = proposer != 0 && !turns.savesMarkerOf(proposer);
        if (passedOver && marker > judgedMarker) {
            wantedAfterMarker = turns.nobodySavesMarkerOf(proposer) ? marker : -1;
            onDemand.leaveToAnother(marker);
        }
        judgedMarker = proposer == 0 ? judgedMarker : Math.max(judgedMarker, marker);
        onDemand.update(
                nowNanos,
                !node.standsBy() && (progress.current(nowNanos) || follower.isLentOut() || writer.isWriting()),
                core.sequence(),
                Math.max(coreStart, writer.published()));
        if (progress.stalledNanos(nowNanos) > UNCERTIFIED_NANOS) {
            onDemand.giveUp();
        }
        if (follower.isLentOut()) {
            return;
        }
        long sinceMarkerNanos = core.timeNanos() - core.lastMarkerTimeNanos();
        boolean awaited = onDemand.wantsMarker(marker) || marker == wantedAfterMarker;
        boolean due = schedule.isDue(core.sequence() - marker, sinceMarkerNanos)
                || keeper.wantsMarker(marker)
                || marker < core.lastChange();
        if ((awaited || (due && !node.standsBy())) && core.started() && !writer.isWriting()) {
            turns.onDue(nowNanos, marker, proposer, awaited, () -> announcer.markSnapshot(marker));
        }
        boolean ownCopyMayCome = !passedOver && (writer.isWriting() || sinceMarkerNanos <= OWN_COPY_GRACE_NANOS);
        long ownThrough = ownCopyMayCome ? marker - 1 : Math.max(marker, coreStart);
        keeper.poll(
                nowNanos,
                follower.applied(),
                core.storage(),
                core.lastChange(),
                oldestRecord,
                ownThrough,
                needsHistoryAfter);
    }

    void abandon() {
        onDemand.giveUp();
        reserve.release();
        outputs.close();
    }
}
