package meridian.replica.snapshot;

import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import meridian.core.Core;
import meridian.core.UnknownRulesException;
import meridian.platform.Node;
import meridian.platform.NodeRole;
import meridian.protocol.OutputHandler;
import meridian.replica.snapshot.SnapshotSources.Copy;

/** Builds a core from the newest certified snapshot that can be had and verified, or an empty one if there is none. */
public final class SnapshotLoader {
    private final Node node;
    private final SnapshotStore store;
    private final SnapshotSources sources;

    public SnapshotLoader(Node node, SnapshotStore store, SnapshotSources sources) {
        this.node = node;
        this.store = store;
        this.sources = sources;
    }

    /**
     * Fails only with {@link UnknownRulesException}: then this binary cannot follow the venue at all.
     *
     * @param oldestRecord where the stream starts
     * @param latestStart a core at or before this is preferred, as long as the stream reaches back to it and this binary has its rules
     */
    public CompletableFuture<Core> load(OutputHandler outputs, long oldestRecord, long latestStart) {
        CompletableFuture<List<Copy>> held = sources.survey().thenApply(Survey::copies);
        boolean wantsNewest = latestStart == Long.MAX_VALUE;
        return (wantsNewest ? held.thenCompose(sources::withFreshCopy) : held)
                .thenCompose(copies -> archivesAlone(copies, oldestRecord, latestStart)
                        ? earliest(outputs, oldestRecord).exceptionally(rulesSinceRolledBack -> Optional.empty())
                        : firstUsable(copies, outputs, oldestRecord, latestStart))
                .exceptionallyCompose(unknownRules -> loadAfter(latestStart, outputs)
                        .thenCompose(later -> later.isPresent()
                                ? CompletableFuture.completedFuture(later)
                                : CompletableFuture.failedFuture(unknownRules)))
                .thenCompose(found -> found.isPresent() || oldestRecord <= 1
                        ? CompletableFuture.completedFuture(found)
                        : sources.surveyEveryReplica()
                                .thenCompose(all -> firstUsable(all.copies(), outputs, oldestRecord, latestStart)))
                .thenCompose(found -> sources.inBackground(() -> found.orElseGet(() -> new Core(outputs))));
    }

    /** Gives nothing if no snapshot after that number can be had and verified. */
    public CompletableFuture<Optional<Core>> loadAfter(long sequence, OutputHandler outputs) {
        return sources.survey()
                .thenCompose(survey -> firstGood(
                        survey.copies().stream()
                                .filter(copy -> copy.sequence() > sequence)
                                .iterator(),
                        outputs));
    }

    /** Whether this is a snapshotter that cannot go on where its archive ends, and no other is known to have what it would skip. */
    private boolean archivesAlone(List<Copy> copies, long oldestRecord, long latestStart) {
        return node.config().has(NodeRole.SNAPSHOTTER)
                && copies.stream()
                        .filter(copy -> copy.sequence() + 1 >= oldestRecord)
                        .noneMatch(copy -> copy.holder().has(NodeRole.SNAPSHOTTER)
                                || (latestStart != Long.MAX_VALUE && copy.sequence() <= latestStart));
    }

    /** Gives nothing if the stream reaches back to the empty venue. */
    private CompletableFuture<Optional<Core>> earliest(OutputHandler outputs, long oldestRecord) {
        return oldestRecord <= 1
                ? CompletableFuture.completedFuture(Optional.empty())
                : sources.surveyEveryReplica()
                        .thenCompose(all -> firstGood(
                                all.copies().stream()
                                        .filter(copy -> copy.sequence() + 1 >= oldestRecord)
                                        .sorted(Comparator.comparingLong(Copy::sequence))
                                        .iterator(),
                                outputs));
    }

    private CompletableFuture<Optional<Core>> firstUsable(
            List<Copy> copies, OutputHandler outputs, long oldestRecord, long latestStart) {
        Stream<Copy> early = copies.stream().filter(copy -> copy.sequence() <= latestStart);
        Stream<Copy> late = copies.stream().filter(copy -> copy.sequence() > latestStart && oldestRecord > 1);
        return firstGood(
                Stream.concat(early, late)
                        .filter(copy -> copy.sequence() + 1 >= oldestRecord)
                        .iterator(),
                outputs);
    }

    private CompletableFuture<Optional<Core>> firstGood(Iterator<Copy> copies, OutputHandler outputs) {
        if (!copies.hasNext()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        Copy copy = copies.next();
        return read(copy, outputs).thenApply(Optional::of).exceptionallyCompose(failure -> {
            if (failure.getCause() instanceof UnknownRulesException) {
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

    private CompletableFuture<Core> read(Copy copy, OutputHandler outputs) {
        if (sources.isOwn(copy)) {
            return sources.inBackground(() -> SnapshotStore.read(store.file(copy.sequence()), outputs));
        }
        return sources.fetchIntoMemory(copy)
                .thenCompose(file -> sources.inBackground(() -> {
                    try (file) {
                        return SnapshotStore.read(file, outputs);
                    }
                }));
    }
}
