package meridian.sequencer.raft;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Calls into Ratis that may wait for the disk, run in the background in the order that one thread offers them. */
final class SlowLane {
    private static final Logger LOG = LoggerFactory.getLogger(SlowLane.class);
    private static final int MAX_WAITING = 4096;

    private final Executor background;
    private final AtomicInteger waiting = new AtomicInteger();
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

    /** False if the lane is full. */
    boolean offer(Task task, Runnable onFailure) {
        if (waiting.get() >= MAX_WAITING) {
            return false;
        }
        add(task, onFailure);
        return true;
    }

    void add(Task task, Runnable onFailure) {
        waiting.incrementAndGet();
        last = last.thenRunAsync(
                () -> {
                    try {
                        task.run();
                    } catch (IOException | RuntimeException e) {
                        LOG.warn("a call into Ratis failed: {}", e.toString());
                        onFailure.run();
                    } finally {
                        waiting.decrementAndGet();
                    }
                },
                background);
    }
}
