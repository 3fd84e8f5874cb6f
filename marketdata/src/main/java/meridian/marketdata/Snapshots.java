package meridian.marketdata;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import meridian.protocol.sbe.BookView;
import meridian.replica.ReplicaContext;

/**
 * Rations the copying of books, during which no subscriber is served. A large book is copied at most once a second and
 * shared by all who ask: an older snapshot splices just as exactly, with a little more replayed after it.
 */
final class Snapshots {
    private static final int LARGE_ENTRIES = 5_000;
    private static final long SHARE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Several times what an entry takes to copy, so that copying gets only a small share of the thread. */
    private static final long REST_NANOS_PER_ENTRY = 500;

    private record Shared(int instrumentId, BookView view, long takenAtNanos, Snapshot snapshot) {}

    private final ReplicaContext replica;
    private final Queue<Shared> shared = new ArrayDeque<>();
    private long restedAtNanos;

    Snapshots(ReplicaContext replica) {
        this.replica = replica;
        this.restedAtNanos = replica.node().clock().nanoTime();
    }

    /** Returns null if the caller must ask again later. */
    Snapshot of(int instrumentId, BookView view, long nowNanos) {
        for (Shared candidate : shared) {
            if (candidate.instrumentId() == instrumentId && candidate.view() == view) {
                return candidate.snapshot();
            }
        }
        if (nowNanos - restedAtNanos < 0) {
            return null;
        }
        Snapshot snapshot = new Snapshot(replica, instrumentId, view);
        restedAtNanos = nowNanos + snapshot.entries() * REST_NANOS_PER_ENTRY;
        if (snapshot.entries() >= LARGE_ENTRIES) {
            shared.add(new Shared(instrumentId, view, nowNanos, snapshot));
        }
        return snapshot;
    }

    void expire(long nowNanos) {
        while (!shared.isEmpty() && nowNanos - shared.peek().takenAtNanos() > SHARE_NANOS) {
            shared.remove();
        }
    }
}
