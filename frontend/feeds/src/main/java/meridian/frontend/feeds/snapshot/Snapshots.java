package meridian.frontend.feeds.snapshot;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import meridian.platform.Clock;
import meridian.protocol.sbe.BookView;

/**
 * All who ask for a snapshot while it is being made share it, and a large one is shared for a second more: it splices just as
 * exactly, with a little more replayed after it.
 */
public final class Snapshots {
    private static final int LARGE_BYTES = 200_000;
    private static final long SHARE_NANOS = SECONDS.toNanos(1);

    private record Key(int instrumentId, BookView view) {}

    private record Shared(Key key, long madeAtNanos) {}

    private final BookCopies copies;
    private final Clock clock;
    private final Map<Key, CompletableFuture<Snapshot>> snapshots = new HashMap<>();
    private final Queue<Shared> shared = new ArrayDeque<>();

    public Snapshots(BookCopies copies, Clock clock) {
        this.copies = copies;
        this.clock = clock;
    }

    /** It is completed on this thread. */
    public CompletableFuture<Snapshot> of(int instrumentId, BookView view) {
        return snapshots.computeIfAbsent(new Key(instrumentId, view), this::make);
    }

    public void poll(long nowNanos) {
        while (!shared.isEmpty() && nowNanos - shared.element().madeAtNanos() > SHARE_NANOS) {
            snapshots.remove(shared.remove().key());
        }
    }

    public void clear() {
        snapshots.clear();
        shared.clear();
    }

    private CompletableFuture<Snapshot> make(Key key) {
        CompletableFuture<Snapshot> result = new CompletableFuture<>();
        copies.copy(key.instrumentId(), key.view() == BookView.Orders, copy -> {
            Snapshot snapshot = Snapshot.of(copy);
            if (copy.isTooLarge()
                    || (snapshot.refusal() == null && snapshot.packets().length() >= LARGE_BYTES)) {
                shared.add(new Shared(key, clock.nanoTime()));
            } else {
                snapshots.remove(key);
            }
            result.complete(snapshot);
        });
        return result;
    }
}
