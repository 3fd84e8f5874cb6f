package meridian.sequencer.raft;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Reads of old entries that the consensus thread has asked for and must not wait for, by the index at which each begins. */
final class BackgroundReads<T> {
    /** Enough for every follower. The oldest read is then one that nobody wants any more. */
    private static final int MOST = 16;

    private final Executor background;
    private final Runnable onRead;
    private final Map<Long, CompletableFuture<T>> reads = new LinkedHashMap<>();

    BackgroundReads(Executor background, Runnable onRead) {
        this.background = background;
        this.onRead = onRead;
    }

    /** Begins the read unless that has been done. Returns null until it has ended, and throws if it has failed. */
    T poll(long index, Supplier<T> read) {
        if (!reads.containsKey(index)) {
            if (reads.size() == MOST) {
                reads.remove(reads.keySet().iterator().next());
            }
            CompletableFuture<T> result = CompletableFuture.supplyAsync(read, background);
            var unused = result.whenComplete((value, failure) -> onRead.run());
            reads.put(index, result);
        }
        return reads.get(index).getNow(null);
    }

    void forget(long index) {
        reads.remove(index);
    }

    void forgetAll() {
        reads.clear();
    }
}
