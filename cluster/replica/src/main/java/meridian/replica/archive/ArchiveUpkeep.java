package meridian.replica.archive;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Iterator;
import java.util.concurrent.TimeUnit;
import meridian.core.DamagedStateException;
import meridian.platform.Node;
import meridian.platform.disk.ScrubBudget;

/** What the archive does in the background: it learns which streams each chunk has, makes room, and looks for damage. */
final class ArchiveUpkeep {
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long AFTER_FAILURE_NANOS = TimeUnit.MINUTES.toNanos(1);
    /** Opening a file costs about as much as reading this. */
    private static final long OPENING_BYTES = 16 << 10;

    private final Node node;
    private final ChunkStore store;
    private final DiskRoom room;
    private final UndeliveredOutput undelivered;
    private final ScrubBudget budget;
    private final ChunkReader reader = new ChunkReader();
    private Iterator<Chunk> unindexed;
    private Iterator<Chunk> unchecked = Collections.emptyIterator();
    private volatile long dueNanos;
    private volatile long checked;
    private volatile boolean busy;
    private volatile boolean closed;

    ArchiveUpkeep(Node node, ChunkStore store, DiskRoom room) {
        this.node = node;
        this.store = store;
        this.room = room;
        undelivered = new UndeliveredOutput(node, store, room);
        budget = new ScrubBudget(node);
        unindexed = store.holdings().sound().toList().iterator();
        dueNanos = node.clock().nanoTime();
        node.admin().counter("archive_chunks_checked", "Files of output checked in the background", () -> checked);
    }

    /** Never blocks. */
    void poll(long nowNanos) {
        startIfDue(nowNanos, this::work);
    }

    /** For an archive that may not serve, and so touches no file. Only a core that runs can end that, and it may await room. */
    void lookForRoom(long nowNanos) {
        if (store.awaitsRoom()) {
            startIfDue(nowNanos, () -> {
                room.measure();
                busy = false;
            });
        }
    }

    private void startIfDue(long nowNanos, Runnable task) {
        if (!busy && nowNanos - dueNanos >= 0) {
            busy = true;
            dueNanos = nowNanos + INTERVAL_NANOS;
            node.background().execute(task);
        }
    }

    void close() {
        closed = true;
    }

    private void work() {
        try {
            while (!closed && (undelivered.step(node.clock().nanoTime()) || checkNext())) {
                indexSome();
            }
            while (!closed && unindexed.hasNext()) {
                indexSome();
            }
            if (!closed && store.venueSecond() != 0) {
                store.saveEngines(); // Last, so that a full disk does not keep room from being made.
            }
        } catch (IOException | DamagedStateException e) {
            node.admin().event("archive_upkeep_failed", store.throughSequence(), e.toString());
            dueNanos = node.clock().nanoTime() + AFTER_FAILURE_NANOS;
        }
        busy = false;
    }

    private void indexSome() throws IOException {
        if (unindexed.hasNext()) {
            Chunk chunk = unindexed.next();
            examine(chunk, file -> store.index().add(chunk, reader.streamsIn(file)));
        } else {
            unindexed = Collections.emptyIterator(); // Lets go of the list.
        }
    }

    private boolean checkNext() throws IOException {
        long nowNanos = node.clock().nanoTime();
        if (!unchecked.hasNext() && budget.beginPass(nowNanos)) {
            unchecked = store.holdings().sound().toList().iterator();
        }
        if (!unchecked.hasNext() || !budget.hasAny(nowNanos)) {
            return false;
        }
        Chunk chunk = unchecked.next();
        budget.spend(chunk.bytes() + OPENING_BYTES);
        examine(chunk, reader::verify);
        checked++;
        return true;
    }

    private void examine(Chunk chunk, Examination examination) throws IOException {
        try {
            examination.of(chunk.path(store.directory()));
        } catch (ChunkReader.DamagedException | NoSuchFileException damage) {
            store.markDamaged(chunk, damage.getMessage());
        }
    }

    private interface Examination {
        void of(Path file) throws IOException;
    }
}
