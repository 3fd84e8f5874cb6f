package meridian.sequencer.raft;

import java.io.IOException;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tasks that wait for the disk, run in the background in the order that one thread offers them. */
final class SlowLane {
    private static final Logger LOG = LoggerFactory.getLogger(SlowLane.class);

    private static final long STUCK_NANOS = 45_000_000_000L;

    /** Time for which the whole process stood still does not count. */
    private static final long LONGEST_STEP_NANOS = 1_000_000_000;

    private final Executor background;
    private final AtomicInteger waiting = new AtomicInteger();
    private final AtomicInteger finished = new AtomicInteger();
    private volatile Thread worker;
    private int finishedWhenWatched;
    private long watchedNanos;
    private long waitedNanos;
    private CompletableFuture<Void> last = CompletableFuture.completedFuture(null);

    @FunctionalInterface
    interface Task {
        void run() throws IOException;
    }

    SlowLane(Executor background) {
        this.background = background;
    }

    boolean isIdle() {
        return waiting.get() == 0;
    }

    /** Where the lane's thread is, once tasks have waited for long and none has ended. For the thread that offers them. */
    Optional<String> whereStuck(long nowNanos) {
        boolean waits = !isIdle() && finished.get() == finishedWhenWatched;
        waitedNanos = waits ? waitedNanos + Math.min(Math.abs(nowNanos - watchedNanos), LONGEST_STEP_NANOS) : 0;
        finishedWhenWatched = finished.get();
        watchedNanos = nowNanos;
        Thread stuck = worker;
        return waitedNanos < STUCK_NANOS || stuck == null
                ? Optional.empty()
                : Optional.of(Arrays.toString(stuck.getStackTrace()));
    }

    void add(Task task, Consumer<Throwable> onFailure) {
        waiting.incrementAndGet();
        last = last.thenRunAsync(
                () -> {
                    try {
                        worker = Thread.currentThread();
                        task.run();
                    } catch (IOException | RuntimeException | Error e) {
                        // An error that escaped would end the chain, and with it every later task, without a word.
                        LOG.warn("a write to the disk has failed: {}", e.toString());
                        onFailure.accept(e);
                    } finally {
                        finished.incrementAndGet();
                        waiting.decrementAndGet();
                    }
                },
                background);
    }
}
