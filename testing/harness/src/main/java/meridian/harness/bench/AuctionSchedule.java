package meridian.harness.bench;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import meridian.client.OperatorClient;
import meridian.harness.load.RunClock;
import meridian.harness.workload.Crowd;
import meridian.harness.workload.Phase;
import meridian.harness.workload.Workload;

/** Starts the auction of each phase whose {@link Crowd} needs one. */
final class AuctionSchedule {
    private AuctionSchedule() {}

    /** The result completes once the venue has accepted them all. */
    static CompletableFuture<Void> start(Workload workload, OperatorClient operator, long startNanos) {
        List<CompletableFuture<?>> outcomes = new ArrayList<>();
        long dueNanos = startNanos;
        for (Phase phase : workload.phases()) {
            if (phase.crowd() != null && phase.crowd().kind() == Crowd.Kind.AUCTION) {
                Executor then = CompletableFuture.delayedExecutor(dueNanos - RunClock.now(), TimeUnit.NANOSECONDS);
                outcomes.add(CompletableFuture.completedFuture(Duration.ofNanos(phase.nanos()))
                        .thenComposeAsync(length -> operator.startAuction(length, workload.instruments()), then));
            }
            dueNanos += phase.nanos();
        }
        return CompletableFuture.allOf(outcomes.toArray(CompletableFuture<?>[]::new));
    }
}
