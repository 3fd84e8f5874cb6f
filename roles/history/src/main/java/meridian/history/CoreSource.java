package meridian.history;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import meridian.core.Core;
import meridian.history.rows.RecordOutput;
import meridian.history.sql.Progress;
import meridian.platform.Node;
import meridian.replica.lineage.Stamp;
import meridian.replica.peer.PeerClient;
import meridian.replica.snapshot.SavedState;
import meridian.replica.snapshot.SnapshotLoader;
import meridian.replica.snapshot.SnapshotSources;
import meridian.replica.snapshot.SnapshotStore;

/** Finds the state from which a database can be continued, or begun. */
final class CoreSource {
    private final SnapshotStore store;
    private final SnapshotLoader loader;

    CoreSource(Node node, PeerClient peers, Executor ownThread, Predicate<Stamp> isForeign) {
        store = new SnapshotStore(node.config().directory().resolve("snapshots"));
        loader = new SnapshotLoader(node, store, new SnapshotSources(node, store, peers, ownThread, isForeign));
    }

    /** @param last the last record in the database */
    static void requireRecordsAfter(long last, long oldestRecord) {
        if (oldestRecord > last + 1) {
            throw new HistoryException(
                    "the database ends at record " + last + ", and the stream now starts at " + oldestRecord);
        }
    }

    CompletableFuture<Core> toContinue(Progress database, long oldestRecord, RecordOutput output) {
        long last = database.sequence();
        requireRecordsAfter(last, oldestRecord);
        dropOwnCopies();
        return loader.loadToReplay(output, oldestRecord, last).thenApply(state -> require(state, oldestRecord, last));
    }

    /**
     * The venue's first state, or that of its migration, while the stream reaches back there. Once it has begun to expire, its oldest
     * records could go before the role had read them, so the newest snapshot is taken.
     */
    CompletableFuture<Core> toBegin(long oldestRecord, long firstRecordOfTimelines, RecordOutput output) {
        dropOwnCopies();
        return oldestRecord <= firstRecordOfTimelines
                ? loader.loadToReplay(output, firstRecordOfTimelines, firstRecordOfTimelines - 1)
                        .thenApply(state -> require(state, firstRecordOfTimelines, Long.MAX_VALUE))
                : loader.load(output, oldestRecord, Long.MAX_VALUE)
                        .thenApply(state -> require(state, oldestRecord, Long.MAX_VALUE));
    }

    private static Core require(SavedState state, long oldestRecord, long latest) {
        if (state.sequence() + 1 < oldestRecord || state.sequence() > latest) {
            throw new HistoryException("no replica that answers has a snapshot to start from"
                    + (state.sequence() > latest
                            ? ", or this build lacks its rules and the newer one must first pass the rollback"
                            : ""));
        }
        return state.core();
    }

    /** The loader keeps one in reserve, but nobody asks this node for it. */
    private void dropOwnCopies() {
        store.deleteDrafts();
        LongStream.of(store.list())
                .forEach(sequence -> store.file(sequence).toFile().delete());
    }
}
