package meridian.operator.warmup;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import meridian.operator.cluster.Await;
import meridian.platform.Node;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.replica.RoleFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a starting replica's code compiled before any client depends on it, by running a second replica with the same roles
 * in a {@link ScratchCluster}.
 */
public final class WarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

    /** With fewer, the real replica would lose more to the rehearsal than it could gain. */
    private static final int FEWEST_CORES = 4;

    /** A node that is short of processor time goes on until it has applied this many, or has run several times over. */
    private static final long ENOUGH_REQUESTS = 200_000;

    private static final int LONGEST_OVERRUN = 3;
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(20);

    /** @param received what the roles' clients got */
    record Result(long requests, long received) {}

    private WarmUp() {}

    /** Returns at once. The result never fails: a node that could not warm up is slow at first, but right. */
    public static CompletableFuture<?> start(Node node, Map<NodeRole, RoleFactory> factories) {
        Duration duration = durationFor(node);
        if (duration.isZero()) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<?> over = new CompletableFuture<>();
        node.admin().readiness("warm_up", () -> over.isDone() ? Optional.empty() : Optional.of("warming up"));
        node.onStop(() -> over.complete(null));
        node.background().execute(() -> {
            try {
                Result result = run(
                        node.config().roles(),
                        factories,
                        node.cluster().keys().isPresent(),
                        duration,
                        soFar -> over.isDone());
                LOG.info("warmed up with {} requests and {} messages to clients", result.requests(), result.received());
            } catch (IOException | RuntimeException e) {
                LOG.warn("could not warm up", e);
            } finally {
                over.complete(null);
            }
        });
        return over;
    }

    /** For a tool that wants its code compiled as a node's is. It returns when the rehearsal is over. */
    public static void rehearse(Set<NodeRole> roles, Map<NodeRole, RoleFactory> factories) throws IOException {
        run(roles, factories, false, Duration.ofMillis(Setting.WARM_UP_MS.defaultValue()), soFar -> false);
    }

    /** Zero if the node is not to warm up. */
    static Duration durationFor(Node node) {
        return Runtime.getRuntime().availableProcessors() < FEWEST_CORES
                ? Duration.ZERO
                : Duration.ofMillis(node.cluster().get(Setting.WARM_UP_MS));
    }

    static Result run(
            Set<NodeRole> roles,
            Map<NodeRole, RoleFactory> factories,
            boolean withKeys,
            Duration duration,
            Predicate<Result> stopping)
            throws IOException {
        long startNanos = System.nanoTime();
        try (ScratchCluster cluster = new ScratchCluster(roles, factories, withKeys)) {
            ScratchClients clients = null;
            Result soFar = new Result(0, 0);
            for (long spent = 0;
                    spent < (soFar.requests() < ENOUGH_REQUESTS ? LONGEST_OVERRUN : 1) && !stopping.test(soFar); ) {
                Await.pause(CHECK_INTERVAL);
                if (cluster.isReady()) {
                    cluster.startTrading();
                }
                long requests = cluster.requestsApplied();
                if (clients == null && requests > ScratchMarket.MOST_OPENING_REQUESTS) {
                    clients = cluster.startClients();
                }
                soFar = new Result(requests, clients == null ? 0 : clients.received());
                spent = (System.nanoTime() - startNanos) / duration.toNanos();
            }
            return soFar;
        }
    }
}
