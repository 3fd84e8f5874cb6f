package meridian.replica.snapshot;

import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import meridian.core.Core;
import meridian.core.snapshot.FrozenState;
import meridian.platform.Node;

/** Copies a core that has stopped, encodes and saves the copy while the core goes on, and publishes the file once the witnesses have certified that number. */
public final class SnapshotWriter {
    private static final int MAX_DRAFTS = 2;

    private record Draft(long sequence, Path file) {}

    private final Node node;
    private final SnapshotStore store;
    private final SnapshotSources sources;
    private final Queue<Draft> drafts = new ArrayDeque<>();
    private boolean writing;
    /** Tells the cores of this process apart. */
    private int cores;

    private volatile long published;
    private volatile long stoppedMillis;

    public SnapshotWriter(Node node, SnapshotStore store, SnapshotSources sources) {
        this.node = node;
        this.store = store;
        this.sources = sources;
        node.admin()
                .gauge("snapshot_stop_ms", "How long the core stood still for its last snapshot", () -> stoppedMillis);
    }

    /**
     * Nothing may touch the core until the result is complete, and the writer must not be {@link #isWriting writing}. It fails
     * if the core turns out to be damaged.
     */
    public CompletableFuture<Void> save(Core core) {
        long sequence = core.sequence();
        long startNanos = node.clock().nanoTime();
        return sources.inBackground(core::freeze).thenAccept(copy -> {
            stoppedMillis = TimeUnit.NANOSECONDS.toMillis(node.clock().nanoTime() - startNanos);
            write(copy, sequence);
        });
    }

    /** Whether a copy is still on its way to the disk. */
    public boolean isWriting() {
        return writing;
    }

    private void write(FrozenState copy, long sequence) {
        int core = cores;
        writing = true;
        sources.inBackground(() -> {
                    try (copy) {
                        return store.writeDraft(copy);
                    }
                })
                .whenComplete((file, failure) -> {
                    writing = false;
                    if (failure != null) {
                        // A snapshot can be made again, so a full disk is no reason to stop following.
                        node.admin()
                                .event(
                                        "snapshot_failed",
                                        sequence,
                                        failure.getCause().getMessage());
                    } else if (core != cores) {
                        discard(new Draft(sequence, file));
                    } else {
                        drafts.add(new Draft(sequence, file));
                        if (drafts.size() > MAX_DRAFTS) {
                            discard(drafts.remove());
                        }
                    }
                });
    }

    /** Whether a file waits for the witnesses. */
    public boolean hasDraft() {
        return !drafts.isEmpty();
    }

    /** Only for a state that is nowhere else, and that too few witnesses are left to certify. */
    public void publishUncertified() {
        node.admin()
                .event(
                        "snapshot_uncertified",
                        drafts.element().sequence(),
                        "no replica has a snapshot, and no majority has a core: the others start from this one's word");
        publishThrough(drafts.element().sequence(), "saved");
    }

    public void publishThrough(long certified) {
        publishThrough(certified, "saved and certified");
    }

    private void publishThrough(long sequence, String outcome) {
        while (!drafts.isEmpty() && drafts.element().sequence() <= sequence) {
            Draft draft = drafts.remove();
            sources.runInBackground(() -> store.publish(draft.file(), draft.sequence()))
                    .whenComplete((done, failure) -> {
                        if (failure == null) {
                            published = Math.max(published, draft.sequence());
                            node.admin()
                                    .event(
                                            "snapshot",
                                            draft.sequence(),
                                            outcome + "; the core stood still for " + stoppedMillis + " ms");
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
        cores++;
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
