package meridian.replica.snapshot;

import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.core.view.StorageView;
import meridian.platform.Miniature;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.disk.DiskMarks;
import meridian.platform.disk.DiskRoom;
import meridian.protocol.sbe.DiskLevel;
import meridian.replica.snapshot.SnapshotSources.Copy;
import meridian.stream.ingress.Ingress;
import meridian.stream.log.StreamSize;

/**
 * A replica's housekeeping, in rounds: checks some of its files, and copies from a peer what it should hold.
 *
 * <ul>
 *   <li>A snapshotter holds all that {@link Retention} keeps, and lets go of history that is past the retention period, once snapshots
 *       and two archives safely replace it.
 *   <li>A stand-in holds those that too few snapshotters hold, so that each is on two disks while one is away.
 *   <li>Every replica holds one to start from, in reserve, and the oldest. While all snapshotters are away, the matching replicas do
 *       their part, but drop no history.
 * </ul>
 */
public final class SnapshotKeeper {
    private static final long ROUND_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final int ROUNDS_PER_CHECK = 5;

    /** Snapshotters finish the same snapshot at slightly different times. */
    private static final int ROUNDS_BEFORE_STANDING_IN = 3;

    /** Copying disturbs a witness, so it lets a snapshotter be away for five minutes first. */
    private static final int ROUNDS_BEFORE_A_WITNESS_STANDS_IN = Miniature.size(150, ROUNDS_BEFORE_STANDING_IN);

    /** Inside the retention window only the oldest snapshot is needed; the rest merely shorten a replay. */
    private static final int MAX_SNAPSHOTS = 8;

    /** The stream is dropped only up to the snapshot before last, so several must fit within its size. */
    private static final int SNAPSHOTS_PER_SIZE_LIMIT = 4;

    /** The first snapshot in the stream's files, the one through which history has been released, and the next. */
    private static final int STARTS_MIRRORED = 3;

    /** On average. Days of heavy trading make a hundred times as many, and every replica measures them. */
    private static final int SEGMENTS_MEASURED_PER_ROUND = 1_024;

    private final Node node;
    private final SnapshotStore store;
    private final SnapshotSources sources;
    private final HistoryRelease release;
    private final List<NodeConfig> snapshotters;
    private final Rescue rescue;
    private final SnapshotCheck check;
    private final LastState lastState;
    private final LongSupplier stateBytes;
    private boolean busy;
    private long nextRoundNanos;
    private long rounds;
    private long scarceRounds;
    private long roundsWithoutSnapshotters;
    private long lastChange;
    private boolean startIsMirrored;
    private boolean mirrorsStart;
    private volatile boolean disksAreLow;
    private volatile long newestHeld;
    private volatile boolean hasRoom;
    private volatile boolean hasAnyRoom;
    private volatile StreamSize streamSize = StreamSize.UNKNOWN;

    /** @param stateBytes more than a snapshot's size. Only a snapshotter or a rescue writes with less room, for the disk may be a sequencer's too */
    public SnapshotKeeper(
            Node node, SnapshotStore store, SnapshotSources sources, Ingress ingress, LongSupplier stateBytes) {
        this.stateBytes = stateBytes;
        this.node = node;
        this.store = store;
        this.sources = sources;
        release = new HistoryRelease(node, sources, ingress);
        snapshotters = node.site().nodes(NodeRole.SNAPSHOTTER);
        rescue = new Rescue(node.site(), node.config());
        check = new SnapshotCheck(node.admin(), store, MAX_SNAPSHOTS);
        lastState = new LastState(node.admin(), node.clock(), store, sources);
        nextRoundNanos = node.clock().nanoTime();
        node.admin().gauge("snapshot_held", "The newest snapshot on this node's disk; 0 if none", () -> newestHeld);
    }

    public Rescue rescue() {
        return rescue;
    }

    /** The witnesses or a replay have shown a core to be wrong, so a state that was saved unchecked must never be offered. */
    public void onFoundWrong() {
        sources.runInBackground(lastState::withdraw);
    }

    /**
     * @param lastChange of the rules or the cluster version
     * @param ownThrough snapshots up to here are no longer expected from this node's own core
     * @param archived a snapshotter needs the history after this, until the output that it has made of it is certified and on its disk
     */
    public void poll(
            long nowNanos,
            long head,
            StorageView storage,
            long lastChange,
            long oldestRecord,
            long ownThrough,
            LongSupplier archived) {
        // With no snapshotter in the cluster, all history stays.
        if (busy || nowNanos - nextRoundNanos < 0 || snapshotters.isEmpty()) {
            return;
        }
        busy = true;
        this.lastChange = lastChange;
        long round = rounds++;
        // With a period of a few snapshots, as in a benchmark, the start would have to be copied all the time.
        startIsMirrored = storage.retentionSeconds() > node.cluster().get(Setting.SNAPSHOT_EVERY_S);
        // Until a whole period has passed, the stream begins with the first record.
        mirrorsStart = startIsMirrored && (sources.isStandIn() || oldestRecord > 1 || storage.keepFromSecond() > 0);
        sources.runInBackground(() -> {
                    if (round % ROUNDS_PER_CHECK == 0) {
                        check.checkSome(oldestRecord);
                        lastState.check();
                    }
                    disksAreLow = storage.diskLevel() != DiskLevel.Ample
                            || DiskMarks.of(node)
                                    .isNearlyLow(node.freeBytes(node.config().directory()));
                    hasAnyRoom = DiskRoom.hasRoomFor(node.config().directory(), 0);
                    hasRoom = DiskRoom.hasRoomFor(node.config().directory(), stateBytes.getAsLong());
                    if (round % (1 + streamSize.segments() / SEGMENTS_MEASURED_PER_ROUND) == 0) {
                        streamSize = measureStream();
                    }
                })
                .thenCompose(checked -> survey(oldestRecord))
                .thenCompose(survey -> latestBase(head, archived)
                        .thenCompose(latestBase -> tidy(survey, head, oldestRecord, ownThrough, latestBase))
                        .thenCombine(reviewLastState(survey, oldestRecord), (tidied, reviewed) -> null))
                .whenComplete((done, failure) -> {
                    if (failure != null) {
                        node.admin().event("snapshot_upkeep_failed", head, String.valueOf(failure.getCause()));
                    }
                    busy = false;
                    nextRoundNanos = node.clock().nanoTime() + ROUND_NANOS;
                });
    }

    /** Whether so many bytes have followed the marker that the stream's size calls for another, however few records that is. */
    public boolean wantsMarker(long lastMarker) {
        return streamSize.bytesAfter(lastMarker) >= node.cluster().bytes(Setting.RETAIN_MB) / SNAPSHOTS_PER_SIZE_LIMIT;
    }

    /** Every node's stream has the same bytes, so that of this machine's foremost relay stands for all. */
    private StreamSize measureStream() {
        return node.site().nodes(NodeRole.RELAY).stream()
                .filter(relay -> relay.host().equals(node.config().host()))
                .map(relay -> StreamSize.of(relay.directory()))
                .max(Comparator.comparingLong(StreamSize::newestSegment))
                .orElse(StreamSize.UNKNOWN);
    }

    /**
     * Output can be made only from the stream, so history stays until two archives say that it may go. Other replicas need that number
     * only so as not to renew their reserves for a size limit that the retention period overrides.
     */
    private CompletableFuture<Long> latestBase(long head, LongSupplier archived) {
        if (has(NodeRole.SNAPSHOTTER)) {
            return sources.inASecondArchive().thenApply(second -> Math.min(second, archived.getAsLong()));
        }
        return excessThrough() > 0
                ? sources.inASecondArchive().thenApply(released -> Math.max(released, windowStart(head)))
                : CompletableFuture.completedFuture(Long.MAX_VALUE);
    }

    /** What is past the retention period is worth keeping, but not at the price of refusing orders. */
    private long windowStart(long head) {
        return disksAreLow ? head : Math.max(0, head - node.cluster().get(Setting.RETAIN_MESSAGES));
    }

    private long excessThrough() {
        return streamSize.excessThrough(node.cluster().bytes(Setting.RETAIN_MB));
    }

    /** They save and copy from half the stream's size on, so that no restart has to replay all of it. */
    private boolean actsForSnapshotters() {
        return has(NodeRole.MATCHING)
                && roundsWithoutSnapshotters >= ROUNDS_BEFORE_A_WITNESS_STANDS_IN
                && streamSize.excessThrough(node.cluster().bytes(Setting.RETAIN_MB) / 2) > 0;
    }

    private CompletableFuture<Survey> survey(long oldestRecord) {
        return sources.survey().thenCompose(usual -> {
            roundsWithoutSnapshotters = usual.silent().containsAll(snapshotters) ? roundsWithoutSnapshotters + 1 : 0;
            return usual.offersStart(oldestRecord) && !actsForSnapshotters() && !leavesOlderBinariesNoStart(usual)
                    ? CompletableFuture.completedFuture(usual)
                    : sources.surveyEveryReplica();
        });
    }

    /** A snapshotter that has an earlier snapshot is about to save a later one, and a witness should not stop for that. */
    private boolean leavesOlderBinariesNoStart(Survey survey) {
        return survey.newest() < lastChange && survey.foundNoneAtASnapshotter();
    }

    private CompletableFuture<Void> tidy(
            Survey survey, long head, long oldestRecord, long ownThrough, long latestBase) {
        List<Copy> copies = survey.copies();
        newestHeld = own(copies).stream().findFirst().orElse(0L);
        boolean startOnOffer = survey.offersStart(oldestRecord);
        boolean acting = actsForSnapshotters();
        boolean overdue = (acting && wantsMarker(survey.newest())) || leavesOlderBinariesNoStart(survey);
        rescue.onRound(!startOnOffer ? hasAnyRoom : overdue && hasRoom, startOnOffer);

        int wantedCopies = Math.min(2, snapshotters.size());
        Retention retention = Retention.of(
                Retention.independentCopies(copies, snapshotters),
                wantedCopies,
                acting ? 0 : windowStart(head),
                acting ? 0 : excessThrough(),
                latestBase,
                MAX_SNAPSHOTS);
        if (has(NodeRole.SNAPSHOTTER)) {
            Set<Long> kept = new HashSet<>(retention.kept());
            if (retention.base() + 1 < oldestRecord) {
                // History is being held back, and is of use only with a snapshot at its start.
                survey.earliestStart(oldestRecord).ifPresent(kept::add);
            }
            // History may stay long after it could go, and until it has gone it can still fill a gap.
            ownEarliestStart(copies, oldestRecord).ifPresent(kept::add);
            return release.sparingReserves(retention.base(), oldestRecord, startIsMirrored)
                    .thenCombine(holdOnly(kept, copies, sequence -> sequence <= ownThrough), (released, held) -> null);
        }
        if (acting) {
            return holdOnly(retention.kept(), copies, sequence -> true);
        }

        Set<Long> wanted =
                new HashSet<>(sources.isStandIn() ? scarce(copies, retention.kept(), wantedCopies) : Set.of());
        scarceRounds = wanted.isEmpty() ? 0 : scarceRounds + 1;
        int patience = has(NodeRole.MATCHING) ? ROUNDS_BEFORE_A_WITNESS_STANDS_IN : ROUNDS_BEFORE_STANDING_IN;
        wanted.add(newestHeld);
        // A snapshotter that the stream has left behind will need the oldest, to archive all that can still be made.
        if (copies.stream()
                .noneMatch(copy -> copy.holder().has(NodeRole.SNAPSHOTTER) && copy.sequence() + 1 >= oldestRecord)) {
            ownEarliestStart(copies, oldestRecord).ifPresent(wanted::add);
        }
        // The reserve is renewed only when the stream is about to leave it behind, or the rules have changed. Both are
        // rare.
        long streamStart = Math.max(retention.base(), oldestRecord - 1);
        boolean renews = (streamStart > 0 && newestHeld <= streamStart && startOnOffer)
                || (newestHeld < lastChange && survey.newest() >= lastChange);
        if (renews) {
            wanted.add(survey.newest());
        }
        Set<Long> starts = mirrorsStart ? startsToMirror(copies, oldestRecord) : Set.of();
        wanted.addAll(starts);
        LongPredicate due = sequence -> scarceRounds >= patience || (renews && sequence == survey.newest());
        // One of each in a round, or frequent renewals would leave no turn for the oldest.
        return holdOnly(wanted, copies, due.and(sequence -> !starts.contains(sequence)))
                .thenCompose(held -> copyOne(copies, starts::contains));
    }

    /** From these a replay can make all of the period's output again, should both archives be lost. */
    private Set<Long> startsToMirror(List<Copy> copies, long oldestRecord) {
        Stream<Long> oldest = copies.stream()
                .filter(copy -> copy.holder().has(NodeRole.SNAPSHOTTER) && copy.sequence() + 1 >= oldestRecord)
                .map(Copy::sequence)
                .distinct()
                .sorted()
                .limit(STARTS_MIRRORED);
        return Stream.concat(oldest, ownEarliestStart(copies, oldestRecord).stream())
                .collect(Collectors.toSet());
    }

    private CompletableFuture<Void> reviewLastState(Survey survey, long oldestRecord) {
        return sources.inBackground(() -> lastState.review(survey, oldestRecord))
                .thenAccept(rescue::onLastState);
    }

    private static Set<Long> scarce(List<Copy> copies, Set<Long> kept, int wantedCopies) {
        List<Long> atSnapshotters = copies.stream()
                .filter(copy -> copy.holder().has(NodeRole.SNAPSHOTTER))
                .map(Copy::sequence)
                .toList();
        return kept.stream()
                .filter(sequence -> Collections.frequency(atSnapshotters, sequence) < wantedCopies)
                .collect(Collectors.toSet());
    }

    /** Retires the others, and copies one of these that is due. */
    private CompletableFuture<Void> holdOnly(Set<Long> wanted, List<Copy> copies, LongPredicate due) {
        List<Long> own = own(copies);
        return sources.runInBackground(() -> own.stream()
                        .filter(sequence -> !wanted.contains(sequence))
                        .forEach(store::retire))
                .thenCompose(pruned -> copyOne(copies, due.and(wanted::contains)));
    }

    /** The newest that is wanted and missing here, if there is one. */
    private CompletableFuture<Void> copyOne(List<Copy> copies, LongPredicate wanted) {
        List<Long> own = own(copies);
        return copies.stream()
                .filter(copy -> wanted.test(copy.sequence()) && !own.contains(copy.sequence()))
                .findFirst()
                .filter(missing -> has(NodeRole.SNAPSHOTTER) || hasRoom)
                .map(this::copy)
                .orElse(CompletableFuture.completedFuture(null));
    }

    private Optional<Long> ownEarliestStart(List<Copy> copies, long oldestRecord) {
        return own(copies).stream()
                .filter(sequence -> sequence + 1 >= oldestRecord)
                .min(Comparator.naturalOrder());
    }

    /** Newest first. */
    private List<Long> own(List<Copy> copies) {
        return copies.stream().filter(sources::isOwn).map(Copy::sequence).toList();
    }

    private boolean has(NodeRole role) {
        return node.config().has(role);
    }

    private CompletableFuture<Void> copy(Copy copy) {
        return sources.fetch(copy)
                .thenCompose(draft -> sources.inBackground(() -> {
                            SnapshotStore.verify(draft);
                            return SnapshotStore.stampOf(draft);
                        })
                        .thenAccept(sources::refuseOtherHistory)
                        .thenCompose(sound -> sources.runInBackground(() -> adopt(draft, copy)))
                        .whenComplete(
                                (done, failure) -> node.background().execute(() -> SnapshotStore.discard(draft))));
    }

    private void adopt(Path draft, Copy copy) {
        store.publish(draft, copy.sequence());
        newestHeld = Math.max(newestHeld, copy.sequence());
        node.admin()
                .event(
                        "snapshot_copied",
                        copy.sequence(),
                        "from " + copy.holder().name());
    }
}
