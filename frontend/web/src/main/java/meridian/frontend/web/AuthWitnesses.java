package meridian.frontend.web;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import meridian.client.keys.ApiKey;

/**
 * The ports for market data, which every server tells of each WebSocket {@code auth} and its address. One that has heard of both the original and
 * a copy is enough to refuse the copy. Traders must be able to cancel while ports are down, so silence refuses nothing (journal/1460). For any thread.
 */
final class AuthWitnesses {
    /** An auth waits no longer for a port, and later ones do not wait for that port until it has been prompt again. */
    static final long PROMPT_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    /** A port that was away hears of the auths of this long, and its objection still closes their connections. */
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(5);

    interface Port {
        /** See {@link meridian.client.query.SharedQueries#wasUsedByAnother}. */
        CompletableFuture<Boolean> wasUsedByAnother(long token, long user, int share, long patienceNanos);
    }

    /**
     * Both fail if the auth is a copy.
     *
     * @param prompt what its connection waits for
     * @param whole once every port has answered or been given up
     */
    record Verdict(CompletableFuture<Void> prompt, CompletableFuture<Void> whole) {}

    private static final class Witness {
        final Port port;
        volatile boolean isPrompt = true;

        Witness(Port port) {
            this.port = port;
        }
    }

    private final List<Witness> witnesses;
    private final Executor whenLate;

    /** @param whenLate runs each task after {@link #PROMPT_NANOS} */
    AuthWitnesses(List<Port> ports, Executor whenLate) {
        witnesses = ports.stream().map(Witness::new).toList();
        this.whenLate = whenLate;
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    Verdict ask(ApiKey key, String signature, String address) {
        Verdict verdict = new Verdict(new CompletableFuture<>(), new CompletableFuture<>());
        long token = digest(signature);
        long user = digest(signature + address);
        List<CompletableFuture<?>> awaited = new ArrayList<>();
        List<CompletableFuture<?>> all = new ArrayList<>();
        for (Witness witness : witnesses) {
            boolean isAwaited = witness.isPrompt;
            CompletableFuture<Boolean> inTime = new CompletableFuture<>();
            all.add(witness.port
                    .wasUsedByAnother(token, user, key.sessionId(), PATIENCE_NANOS)
                    .handle((isCopy, silence) -> {
                        if (silence == null && isCopy) {
                            verdict.prompt().completeExceptionally(Refusal.copiedAuth());
                            verdict.whole().completeExceptionally(Refusal.copiedAuth());
                        }
                        return inTime.complete(silence == null);
                    }));
            whenLate.execute(() -> inTime.complete(false));
            CompletableFuture<?> judged = inTime.thenAccept(wasPrompt -> witness.isPrompt = wasPrompt);
            if (isAwaited) {
                awaited.add(judged);
            }
        }
        completeAfter(awaited, verdict.prompt());
        completeAfter(all, verdict.whole());
        return verdict;
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private static void completeAfter(List<CompletableFuture<?>> answers, CompletableFuture<Void> result) {
        CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new)).thenRun(() -> result.complete(null));
    }

    /** Nobody else can guess it, and a front end cannot sign in with it. */
    private static long digest(String text) {
        return HexFormat.fromHexDigitsToLong(Batch.digest(text), 0, 2 * Long.BYTES);
    }
}
