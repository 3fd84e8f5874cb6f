package meridian.replica.snapshot;

import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import meridian.core.UnknownVersionException;
import meridian.platform.Node;
import meridian.platform.NodeRole;
import meridian.platform.disk.DiskRoom;
import meridian.protocol.OutputHandler;
import meridian.replica.snapshot.SnapshotSources.Copy;

/** Builds a core from the newest certified snapshot that can be had and verified, or an empty one if there is none. */
public final class SnapshotLoader {
    private final Node node;
    private final SnapshotStore store;
    private final SnapshotSources sources;
    private volatile long streamStart;
    private long lastLoadNanos;
    private boolean missedASnapshotter;
    private boolean foundNoneAtASnapshotter;

    public SnapshotLoader(Node node, SnapshotStore store, SnapshotSources sources) {
        this.node = node;
        this.store = store;
        this.sources = sources;
    }

    /**
     * Fails only with {@link UnknownVersionException}: then this binary cannot follow the venue at all.
     *
     * @param oldestRecord where the stream starts
     * @param latestStart a core at or before this is preferred, as long as the stream reaches back to it and this binary has its rules
     */
    public CompletableFuture<SavedState> load(OutputHandler outputs, long oldestRecord, long latestStart) {
        streamStart = oldestRecord;
        CompletableFuture<List<Copy>> held = sources.survey().thenApply(this::copiesIn);
        boolean wantsNewest = latestStart == Long.MAX_VALUE;
        return (wantsNewest ? held.thenCompose(sources::withFreshCopy) : held)
                .thenCompose(copies -> node.config().has(NodeRole.SNAPSHOTTER)
                        ? whereAnArchiveEnds(copies, outputs, oldestRecord, latestStart)
                        : firstUsable(copies, outputs, oldestRecord, latestStart))
                .exceptionallyCompose(
                        unknownRules -> orFail(atTheMainSiteAfter(oldestRecord - 1, outputs), unknownRules))
                .thenCompose(found -> found.isPresent() || oldestRecord <= 1
                        ? CompletableFuture.completedFuture(found)
                        : sources.surveyForAStart(oldestRecord)
                                .thenCompose(all -> firstUsable(all.copies(), outputs, oldestRecord, latestStart)))
                .thenCompose(found -> sources.inBackground(() -> found.orElseGet(() -> SavedState.empty(outputs))));
    }

    /** For the output after a number: a core at or before that, or else as early as can be had. Fails as {@link #load} does. */
    public CompletableFuture<SavedState> loadToReplay(OutputHandler outputs, long oldestRecord, long afterSequence) {
        streamStart = oldestRecord;
        return sources.surveyBothSites()
                .thenCompose(all -> atOrBefore(afterSequence, copiesIn(all), outputs, oldestRecord))
                .thenCompose(found -> sources.inBackground(() -> found.orElseGet(() -> SavedState.empty(outputs))));
    }

    /** Gives nothing if no snapshot after that number can be had and verified. */
    public CompletableFuture<Optional<SavedState>> loadAfter(long sequence, OutputHandler outputs) {
        return sources.surveyForTheNewest().thenCompose(survey -> firstGoodAfter(sequence, copiesIn(survey), outputs));
    }

    /** The same for a binary that cannot go on from that number. A standby that was away has not saved the snapshot that follows a rollback. */
    public CompletableFuture<Optional<SavedState>> loadPastARollback(long sequence, OutputHandler outputs) {
        return loadAfter(sequence, outputs)
                .thenCompose(found -> found.isPresent()
                        ? CompletableFuture.completedFuture(found)
                        : atTheMainSiteAfter(sequence, outputs))
                .exceptionallyCompose(unknownRules -> orFail(atTheMainSiteAfter(sequence, outputs), unknownRules));
    }

    private CompletableFuture<Optional<SavedState>> atTheMainSiteAfter(long sequence, OutputHandler outputs) {
        return node.standsBy()
                ? sources.surveyBothSites().thenCompose(all -> firstGoodAfter(sequence, all.copies(), outputs))
                : CompletableFuture.completedFuture(Optional.empty());
    }

    private static CompletableFuture<Optional<SavedState>> orFail(
            CompletableFuture<Optional<SavedState>> search, Throwable unknownRules) {
        return search.thenCompose(found -> found.isPresent()
                ? CompletableFuture.completedFuture(found)
                : CompletableFuture.failedFuture(unknownRules));
    }

    private CompletableFuture<Optional<SavedState>> firstGoodAfter(
            long sequence, List<Copy> copies, OutputHandler outputs) {
        return firstGood(
                copies.stream().filter(copy -> copy.sequence() > sequence).iterator(), outputs);
    }

    /** Whether a snapshotter did not answer the last search, so that there may be a later snapshot than it found. */
    public boolean missedASnapshotter() {
        return missedASnapshotter;
    }

    /** Whether the last search found no copy at any snapshotter. After a change of the rules, a witness then saves one. */
    public boolean foundNoneAtASnapshotter() {
        return foundNoneAtASnapshotter;
    }

    private List<Copy> copiesIn(Survey survey) {
        foundNoneAtASnapshotter = survey.foundNoneAtASnapshotter();
        missedASnapshotter = survey.silent().stream()
                .anyMatch(silent -> silent.has(NodeRole.SNAPSHOTTER) && silent.sharesASiteWith(node.config()));
        return survey.copies();
    }

    /** How long the last snapshot took to fetch and read. */
    long lastLoadNanos() {
        return lastLoadNanos;
    }

    /**
     * A snapshotter goes on from its own archive, or else from another's, which it then copies. Failing both it makes all the
     * output that the stream can still give. Another's snapshots prove nothing, since it may be replaying.
     */
    private CompletableFuture<Optional<SavedState>> whereAnArchiveEnds(
            List<Copy> copies, OutputHandler outputs, long oldestRecord, long ownEnd) {
        LongPredicate canContinue = end -> oldestRecord <= 1
                || copies.stream().anyMatch(copy -> copy.sequence() + 1 >= oldestRecord && copy.sequence() <= end);
        CompletableFuture<Long> archiveEnd = ownEnd != Long.MAX_VALUE && canContinue.test(ownEnd)
                ? CompletableFuture.completedFuture(ownEnd)
                : sources.archivedByOthers();
        return archiveEnd.thenCompose(end -> atOrBefore(end, copies, outputs, oldestRecord));
    }

    private CompletableFuture<Optional<SavedState>> atOrBefore(
            long end, List<Copy> copies, OutputHandler outputs, long oldestRecord) {
        return firstUsable(
                        copies.stream().filter(copy -> copy.sequence() <= end).toList(), outputs, oldestRecord, end)
                .thenCompose(found -> found.isPresent() || oldestRecord <= 1
                        ? CompletableFuture.completedFuture(found)
                        : earliest(outputs, oldestRecord))
                .exceptionallyCompose(unknownRules -> orFail(loadPastARollback(end, outputs), unknownRules));
    }

    private CompletableFuture<Optional<SavedState>> earliest(OutputHandler outputs, long oldestRecord) {
        return sources.surveyBothSites()
                .thenCompose(all -> firstGood(
                        all.copies().stream()
                                .filter(copy -> copy.sequence() + 1 >= oldestRecord)
                                .sorted(Comparator.comparingLong(Copy::sequence))
                                .iterator(),
                        outputs))
                .exceptionally(rulesSinceRolledBack -> Optional.empty());
    }

    private CompletableFuture<Optional<SavedState>> firstUsable(
            List<Copy> copies, OutputHandler outputs, long oldestRecord, long latestStart) {
        Stream<Copy> early = copies.stream().filter(copy -> copy.sequence() <= latestStart);
        Stream<Copy> late = copies.stream().filter(copy -> copy.sequence() > latestStart && oldestRecord > 1);
        return firstGood(
                Stream.concat(early, late)
                        .filter(copy -> copy.sequence() + 1 >= oldestRecord)
                        .iterator(),
                outputs);
    }

    private CompletableFuture<Optional<SavedState>> firstGood(Iterator<Copy> copies, OutputHandler outputs) {
        if (!copies.hasNext()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        Copy copy = copies.next();
        return timedRead(copy, outputs).exceptionallyCompose(failure -> {
            if (failure.getCause() instanceof UnknownVersionException) {
                return CompletableFuture.failedFuture(failure);
            }
            node.admin()
                    .event(
                            "snapshot_unusable",
                            copy.sequence(),
                            "from " + copy.holder().name() + ": " + failure.getCause());
            return firstGood(copies, outputs);
        });
    }

    private CompletableFuture<Optional<SavedState>> timedRead(Copy copy, OutputHandler outputs) {
        long startNanos = node.clock().nanoTime();
        return read(copy, outputs).thenApply(state -> {
            lastLoadNanos = node.clock().nanoTime() - startNanos;
            return Optional.of(state);
        });
    }

    private CompletableFuture<SavedState> read(Copy copy, OutputHandler outputs) {
        if (sources.isOwn(copy)) {
            return sources.inBackground(() -> SnapshotStore.load(store.file(copy.sequence()), outputs))
                    .thenApply(this::ofThisHistory);
        }
        return sources.fetchIntoMemory(copy)
                .thenCompose(file -> sources.inBackground(() -> SnapshotStore.load(file, outputs))
                        .thenApply(this::ofThisHistory)
                        .whenComplete((state, failure) -> node.background().execute(() -> {
                            try (file) {
                                if (failure == null) {
                                    keepIfNeeded(file, copy.sequence());
                                }
                            }
                        })));
    }

    private SavedState ofThisHistory(SavedState state) {
        sources.refuseOtherHistory(state.stamp());
        return state;
    }

    /** From now on this may be the last replica with the state, so it must not depend on fetching its reserve later. */
    private void keepIfNeeded(SnapshotInMemory file, long sequence) {
        try {
            boolean hasOne = streamStart <= 1
                    || LongStream.of(store.list()).anyMatch(held -> held + 1 >= streamStart && held <= sequence);
            if (!hasOne && DiskRoom.hasRoomFor(node.config().directory(), file.size())) {
                store.keep(file, sequence);
            }
        } catch (UncheckedIOException e) {
            node.admin().event("snapshot_upkeep_failed", sequence, e.getCause().toString());
        }
    }
}
