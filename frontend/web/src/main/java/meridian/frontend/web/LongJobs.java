package meridian.frontend.web;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Runs jobs of the same name one after another, since side by side they would all be late. Unlike in {@link Turns}, a job holds no thread. */
final class LongJobs<N> {
    private final Map<N, CompletableFuture<Void>> lastEnds = new ConcurrentHashMap<>();

    /** For any thread. The job begins once those before it have ended, in whatever way. */
    @SuppressWarnings("FutureReturnValueIgnored")
    <T> CompletableFuture<T> inTurn(N name, Supplier<CompletableFuture<T>> job) {
        CompletableFuture<Void> end = new CompletableFuture<>();
        CompletableFuture<Void> earlier = lastEnds.put(name, end);
        // Asynchronously, or a line of jobs that end at once would be as deep on the stack.
        CompletableFuture<T> result = earlier == null
                ? CompletableFuture.completedFuture(null).thenCompose(free -> job.get())
                : earlier.thenComposeAsync(free -> job.get());
        return result.whenComplete((value, failure) -> {
            lastEnds.remove(name, end);
            end.complete(null);
        });
    }
}
