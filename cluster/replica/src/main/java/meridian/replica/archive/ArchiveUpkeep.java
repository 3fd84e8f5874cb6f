package meridian.replica.archive;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import meridian.platform.Node;
import meridian.platform.disk.ScrubBudget;

/** What the archive does in the background: it deletes what has expired, learns which streams each chunk has, and looks for damage. */
final class ArchiveUpkeep {
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long AFTER_FAILURE_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** Opening a file costs about as much as reading this. */
    private static final long OPENING_BYTES = 16 << 10;

    private final Node node;
    private final ChunkStores stores;
    private final ArchiveRoom room;
    private final ScrubBudget budget;
    private final ChunkReader reader = new ChunkReader();

    /** The stores that the present search for damage has yet to finish, and how far it has come in the first. */
    private final Queue<ChunkStore> unchecked = new ArrayDeque<>();

    private long checkedThrough;
    private long checkUntil;
    private volatile long dueNanos;
    private volatile long checked;
    private volatile boolean busy;
    private volatile boolean closed;

    ArchiveUpkeep(Node node, ChunkStores stores, ArchiveRoom room) {
        this.node = node;
        this.stores = stores;
        this.room = room;
        budget = new ScrubBudget(node);
        dueNanos = node.clock().nanoTime();
        node.admin().counter("archive_chunks_checked", "Files of output checked in the background", () -> checked);
    }

    /** Never blocks. */
    void poll(long nowNanos) {
        startIfDue(nowNanos, this::work);
    }

    /** For an archive that may not serve, and so touches no file. Its core may still await room. */
    void lookForRoom(long nowNanos) {
        if (room.isLacking()) {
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
        room.adjustBallast();
        try {
            for (boolean more = true; more && !closed; ) {
                room.measure();
                more = stores.expireOne(room.isLow()) || indexNext() || checkNext();
            }
        } catch (IOException e) {
            node.admin().event("archive_upkeep_failed", 0, e.toString());
            dueNanos = node.clock().nanoTime() + AFTER_FAILURE_NANOS;
        }
        busy = false;
    }

    private boolean indexNext() throws IOException {
        boolean any = false;
        for (ChunkStore store : stores.all()) {
            any |= store.indexNext();
        }
        return any;
    }

    /** A pass ends where the archive did when it began, or heavy trading would keep it in one store for good. */
    private boolean checkNext() throws IOException {
        long nowNanos = node.clock().nanoTime();
        if (unchecked.isEmpty() && budget.beginPass(nowNanos)) {
            unchecked.addAll(stores.all());
            checkUntil = stores.all().stream()
                    .mapToLong(ChunkStore::throughSequence)
                    .max()
                    .orElseThrow();
        }
        if (unchecked.isEmpty() || !budget.hasAny(nowNanos)) {
            return false;
        }
        ChunkStore store = unchecked.element();
        Chunk chunk = store.holdings().after(checkedThrough);
        if (chunk == null || chunk.throughSequence() > checkUntil) {
            unchecked.remove();
            checkedThrough = 0;
            return true;
        }
        checkedThrough = chunk.throughSequence();
        budget.spend(chunk.bytes() + OPENING_BYTES);
        try {
            reader.verify(chunk.path(store.directory()));
        } catch (ChunkReader.DamagedException | NoSuchFileException damage) {
            store.markDamaged(chunk, damage.getMessage());
        }
        checked++;
        return true;
    }
}
