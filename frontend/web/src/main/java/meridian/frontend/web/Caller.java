package meridian.frontend.web;

import io.netty.handler.codec.http.HttpHeaders;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import meridian.platform.Allowance;

/** One address's, or one key's, share of the server. */
final class Caller {
    private static final long BURST_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** An answer costs one more request for each so many bytes. */
    private static final int BYTES_PER_REQUEST = 16 << 10;

    /** Only {@link Callers} changes it, under its lock. */
    volatile int connections;

    private final String who;
    private final int requestsPerSecond;
    private final int mostWaitingForHistory;
    private final Allowance allowance = new Allowance(BURST_NANOS, System.nanoTime());
    private final AtomicInteger waitingForHistory = new AtomicInteger();
    private CompletableFuture<?> lastForHistory = CompletableFuture.completedFuture(null);

    /** @param who such as "an address" */
    Caller(String who, int requestsPerSecond, int mostWaitingForHistory) {
        this.mostWaitingForHistory = mostWaitingForHistory;
        this.who = who;
        this.requestsPerSecond = requestsPerSecond;
    }

    synchronized void admit() {
        if (!allowance.isLeft(System.nanoTime())) {
            throw Refusal.tooMany(who + " may make " + requestsPerSecond + " requests a second, and fewer large ones");
        }
        allowance.spend(TimeUnit.SECONDS.toNanos(1) / requestsPerSecond, System.nanoTime());
    }

    /** Bybit's headers count by the second, so they leave out what has been saved up for a burst. */
    synchronized void tellLimit(HttpHeaders headers) {
        long leftNanos = Math.min(allowance.leftNanos(System.nanoTime()), TimeUnit.SECONDS.toNanos(1));
        headers.set("X-Bapi-Limit", Integer.toString(requestsPerSecond))
                .set(
                        "X-Bapi-Limit-Status",
                        Long.toString(Math.max(0, leftNanos) * requestsPerSecond / TimeUnit.SECONDS.toNanos(1)))
                .set(
                        "X-Bapi-Limit-Reset-Timestamp",
                        Long.toString(System.currentTimeMillis() + Documents.millis(Math.max(0, -leftNanos))));
    }

    synchronized void onAnswered(long bytes) {
        allowance.spend(TimeUnit.SECONDS.toNanos(bytes / BYTES_PER_REQUEST) / requestsPerSecond, System.nanoTime());
    }

    /** One at a time, so that a caller holds only one of the threads. */
    synchronized <T> CompletableFuture<T> askHistory(Supplier<T> question, Executor threads) {
        if (waitingForHistory.get() >= mostWaitingForHistory) {
            throw Refusal.tooMany(who + " may wait for " + mostWaitingForHistory + " answers from the history");
        }
        waitingForHistory.incrementAndGet();
        CompletableFuture<T> answer = lastForHistory
                .handleAsync((earlier, failure) -> question.get(), threads)
                .whenComplete((result, failure) -> waitingForHistory.decrementAndGet());
        lastForHistory = answer;
        return answer;
    }

    /** Whether forgetting it would change nothing. */
    synchronized boolean isIdle() {
        return connections == 0 && lastForHistory.isDone() && allowance.isLeft(System.nanoTime() - BURST_NANOS);
    }
}
