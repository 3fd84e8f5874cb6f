package meridian.replica.snapshot;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import meridian.core.snapshot.FrozenState;
import meridian.core.store.CopyMemory;
import meridian.platform.Node;
import meridian.replica.lineage.Stamp;

/** Copies a core that has stopped, encodes and saves the copy while the core goes on, and publishes the file once the witnesses have certified that number. */
public final class SnapshotWriter {
    private static final int MAX_DRAFTS = 2;

    private record Draft(long sequence, Path file) {}

    private record Kept(long sequence, CompletableFuture<Path> file) {}

    private final Node node;
    private final SnapshotStore store;
    private final CopyMemory memory = new CopyMemory();
    private final SnapshotSources sources;
    private final Queue<Draft> drafts = new ArrayDeque<>();
    private Kept kept;
    private boolean writing;
    /** Tells the cores of this process apart. */
    private int cores;

    private volatile long published;
    private volatile long failedAt;
    private volatile long stoppedMillis;

    public SnapshotWriter(Node node, SnapshotStore store, SnapshotSources sources) {
        this.node = node;
        this.store = store;
        this.sources = sources;
        node.admin()
                .gauge("snapshot_stop_ms", "How long the core stood still for its last snapshot", () -> stoppedMillis);
        node.admin().fact("snapshot_failed_at", () -> failedAt);
    }

    /**
     * Nothing may touch the core until the result is complete, and the writer must not be {@link #isWriting writing}. It fails
     * if the core turns out to be damaged.
     */
    public CompletableFuture<Void> save(Stamp stamp, Supplier<FrozenState> core) {
        long startNanos = node.clock().nanoTime();
        return sources.inBackground(() -> copyOf(core, stamp.sequence())).thenAccept(copy -> {
            stoppedMillis = TimeUnit.NANOSECONDS.toMillis(node.clock().nanoTime() - startNanos);
            copy.ifPresent(state -> write(state, stamp));
        });
    }

    /** A core for whose copy there is no memory is sound all the same. */
    private Optional<FrozenState> copyOf(Supplier<FrozenState> core, long sequence) {
        try {
            return Optional.of(core.get());
        } catch (OutOfMemoryError e) {
            onFailure(sequence, e.toString());
            return Optional.empty();
        }
    }

    private void onFailure(long sequence, String cause) {
        failedAt = sequence;
        node.admin().event("snapshot_failed", sequence, cause);
    }

    public CopyMemory memory() {
        return memory;
    }

    /** Whether a copy is still on its way to the disk. */
    public boolean isWriting() {
        return writing;
    }

    private void write(FrozenState copy, Stamp stamp) {
        long sequence = stamp.sequence();
        int core = cores;
        writing = true;
        sources.inBackground(() -> {
                    try (copy) {
                        return store.writeDraft(copy, stamp);
                    }
                })
                .whenComplete((file, failure) -> {
                    writing = false;
                    if (failure != null) {
                        // A snapshot can be made again, so a full disk is no reason to stop following.
                        onFailure(sequence, failure.getCause().getMessage());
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
        return !drafts.isEmpty() || kept != null;
    }

    /** Makes the oldest draft a {@link LastState}. It is still published if the witnesses come to certify it. */
    public void keepUncertified() {
        if (drafts.isEmpty() || kept != null) {
            return;
        }
        Draft draft = drafts.remove();
        kept = new Kept(
                draft.sequence(), sources.inBackground(() -> store.keepUncertified(draft.file(), draft.sequence())));
    }

    /** Its file is gone, so another may be written. */
    public void forgetLastState() {
        if (kept != null && kept.file().isDone()) {
            kept = null;
        }
    }

    public void publishThrough(long certified) {
        if (kept != null && kept.file().isCompletedExceptionally()) {
            kept = null;
        } else if (kept != null && kept.file().isDone() && kept.sequence() <= certified) {
            Draft draft = new Draft(kept.sequence(), kept.file().join());
            kept = null;
            // An operator may have accepted it meanwhile.
            sources.inBackground(() -> Files.exists(draft.file())).thenAccept(there -> {
                if (there) {
                    publish(draft);
                }
            });
        }
        while (!drafts.isEmpty() && drafts.element().sequence() <= certified) {
            publish(drafts.remove());
        }
    }

    private void publish(Draft draft) {
        sources.runInBackground(() -> store.publish(draft.file(), draft.sequence()))
                .whenComplete((done, failure) -> {
                    if (failure == null) {
                        published = Math.max(published, draft.sequence());
                        node.admin()
                                .event(
                                        "snapshot",
                                        draft.sequence(),
                                        "saved and certified; the core stood still for " + stoppedMillis + " ms");
                    } else {
                        onFailure(draft.sequence(), failure.getCause().toString());
                        discard(draft);
                    }
                });
    }

    /** Drafts of a core that has been given up will never be certified. A {@link LastState} stays on the disk, for there may be no other. */
    public void discardDrafts() {
        cores++;
        kept = null;
        while (!drafts.isEmpty()) {
            discard(drafts.remove());
        }
    }

    /** The newest snapshot that this process has written. Any thread may ask. */
    public long published() {
        return published;
    }

    private void discard(Draft draft) {
        node.background().execute(() -> SnapshotStore.discard(draft.file()));
    }
}
