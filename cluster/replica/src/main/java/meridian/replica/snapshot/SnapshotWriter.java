package meridian.replica.snapshot;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import meridian.core.Core;
import meridian.platform.Node;

/** Saves a core that has stopped at a marker, and publishes the file once the witnesses have certified that number. */
public final class SnapshotWriter {
    private static final int MAX_DRAFTS = 2;

    private record Draft(long sequence, Path file) {}

    private final Node node;
    private final SnapshotStore store;
    private final SnapshotSources sources;
    private final Queue<Draft> drafts = new ArrayDeque<>();
    private volatile long published;

    public SnapshotWriter(Node node, SnapshotStore store, SnapshotSources sources) {
        this.node = node;
        this.store = store;
        this.sources = sources;
    }

    /** Nothing may touch the core until the result is complete. It fails if the core turns out to be damaged. */
    public CompletableFuture<Void> write(Core core) {
        long sequence = core.sequence();
        return sources.inBackground(() -> {
                    core.verify();
                    return store.writeDraft(core);
                })
                .thenAccept(file -> {
                    drafts.add(new Draft(sequence, file));
                    if (drafts.size() > MAX_DRAFTS) {
                        discard(drafts.remove());
                    }
                })
                .exceptionallyCompose(failure -> {
                    if (!(failure.getCause() instanceof UncheckedIOException)) {
                        return CompletableFuture.failedFuture(failure);
                    }
                    // A snapshot can be made again, so a full disk is no reason to stop following.
                    node.admin()
                            .event(
                                    "snapshot_failed",
                                    sequence,
                                    failure.getCause().getMessage());
                    return CompletableFuture.completedFuture(null);
                });
    }

    public void publishThrough(long certified) {
        while (!drafts.isEmpty() && drafts.element().sequence() <= certified) {
            Draft draft = drafts.remove();
            sources.runInBackground(() -> store.publish(draft.file(), draft.sequence()))
                    .whenComplete((done, failure) -> {
                        if (failure == null) {
                            published = Math.max(published, draft.sequence());
                            node.admin().event("snapshot", draft.sequence(), "saved and certified");
                        } else {
                            node.admin()
                                    .event(
                                            "snapshot_failed",
                                            draft.sequence(),
                                            failure.getCause().toString());
                            discard(draft);
                        }
                    });
        }
    }

    /** Drafts of a core that has been given up will never be certified. */
    public void discardDrafts() {
        while (!drafts.isEmpty()) {
            discard(drafts.remove());
        }
    }

    /** The newest snapshot that this process has written. Any thread may ask. */
    public long published() {
        return published;
    }

    private void discard(Draft draft) {
        node.background().execute(() -> SnapshotStore.delete(draft.file()));
    }
}
