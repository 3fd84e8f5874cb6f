package meridian.frontend.web;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import meridian.platform.Allowance;

/** One address's share of the server. For the server's thread. */
final class Caller {
    private static final long BURST_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** So that one address gets at most a tenth of the server's thread, however dear its requests are. */
    private static final int COST_OF_WORK = 10;

    private static final int MOST_WAITING_FOR_HISTORY = 16;

    int connections;

    private final int requestsPerSecond;
    private final Allowance allowance = new Allowance(BURST_NANOS, System.nanoTime());
    private final AtomicInteger waitingForHistory = new AtomicInteger();
    private CompletableFuture<?> lastForHistory = CompletableFuture.completedFuture(null);

    Caller(int requestsPerSecond) {
        this.requestsPerSecond = requestsPerSecond;
    }

    void admit() {
        if (!allowance.isLeft(System.nanoTime())) {
            throw Refusal.tooMany(
                    "an address may make " + requestsPerSecond + " requests a second, and fewer large ones");
        }
        allowance.spend(TimeUnit.SECONDS.toNanos(1) / requestsPerSecond, System.nanoTime());
    }

    void charge(Runnable work) {
        long startNanos = System.nanoTime();
        work.run();
        allowance.spend(COST_OF_WORK * (System.nanoTime() - startNanos), System.nanoTime());
    }

    /** One at a time, so that an address holds only one of the threads. */
    <T> CompletableFuture<T> askHistory(Supplier<T> question, Executor threads) {
        if (waitingForHistory.get() >= MOST_WAITING_FOR_HISTORY) {
            throw Refusal.tooMany("an address may wait for " + MOST_WAITING_FOR_HISTORY + " answers from the history");
        }
        waitingForHistory.incrementAndGet();
        CompletableFuture<T> answer = lastForHistory
                .handleAsync((earlier, failure) -> question.get(), threads)
                .whenComplete((result, failure) -> waitingForHistory.decrementAndGet());
        lastForHistory = answer;
        return answer;
    }

    /** Whether forgetting it would change nothing. */
    boolean isIdle() {
        return connections == 0 && lastForHistory.isDone() && allowance.isLeft(System.nanoTime() - BURST_NANOS);
    }
}
