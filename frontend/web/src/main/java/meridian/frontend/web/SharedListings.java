package meridian.frontend.web;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Makes one long list for all who have asked for it before it begins. However many keys and tries an account has, each so waits for two
 * lists at most. For any thread.
 */
final class SharedListings<N, O> {
    /** @param sequence the record that its last page reflects */
    record Listed<O>(List<O> orders, long sequence) {}

    /** Lists with the rights of one key. */
    interface Lister<O> {
        CompletableFuture<Listed<O>> atLeast(long sequence);
    }

    private static final class Group<O> {
        final CompletableFuture<Listed<O>> listed = new CompletableFuture<>();
        long sequence;
    }

    private final LongJobs<N> jobs = new LongJobs<>();
    private final Map<N, Group<O>> waiting = new HashMap<>();

    /** Every page will reflect that record. If another's lister fails, as when that key has been revoked, it asks again. */
    @SuppressWarnings("FutureReturnValueIgnored")
    CompletableFuture<Listed<O>> list(N name, long sequence, Lister<O> lister) {
        Group<O> own = new Group<>();
        Group<O> joined = join(name, own, sequence);
        if (joined != own) {
            return joined.listed.exceptionallyCompose(failure ->
                    isOfTheKey(failure) ? list(name, sequence, lister) : CompletableFuture.failedFuture(failure));
        }
        Supplier<CompletableFuture<Listed<O>>> job = () -> lister.atLeast(close(name));
        return jobs.inTurn(name, job).whenComplete((listed, failure) -> {
            if (failure == null) {
                own.listed.complete(listed);
            } else {
                own.listed.completeExceptionally(failure);
            }
        });
    }

    private static boolean isOfTheKey(Throwable failure) {
        return !Refusal.of(failure).isUnavailable();
    }

    private synchronized Group<O> join(N name, Group<O> ifFirst, long sequence) {
        Group<O> group = waiting.computeIfAbsent(name, first -> ifFirst);
        group.sequence = Math.max(group.sequence, sequence);
        return group;
    }

    private synchronized long close(N name) {
        return waiting.remove(name).sequence;
    }
}
