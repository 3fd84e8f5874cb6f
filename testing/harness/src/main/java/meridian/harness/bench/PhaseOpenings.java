package meridian.harness.bench;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import meridian.client.OperatorClient;
import meridian.harness.load.RunClock;
import meridian.harness.traffic.Listings;
import meridian.harness.workload.Crowd;
import meridian.harness.workload.Phase;
import meridian.harness.workload.Workload;

/** Does what a phase needs of an operator as it begins: an auction for its {@link Crowd}, or a new tick. */
final class PhaseOpenings {
    private PhaseOpenings() {}

    /** The result completes once the venue has accepted them all. */
    static CompletableFuture<Void> start(Workload workload, OperatorClient operator, long startNanos) {
        List<CompletableFuture<?>> outcomes = new ArrayList<>();
        long dueNanos = startNanos;
        Listings listings = new Listings(workload);
        int amendments = 0;
        for (Phase phase : workload.phases()) {
            Executor then = CompletableFuture.delayedExecutor(dueNanos - RunClock.now(), TimeUnit.NANOSECONDS);
            if (phase.tick() != 0) {
                outcomes.add(CompletableFuture.completedFuture(amendments++)
                        .thenComposeAsync(
                                before -> operator.amendInstrument(terms ->
                                        listings.changeTick(terms, phase.tick()).expectedAmendments(before)),
                                then));
            }
            if (phase.crowd() != null && phase.crowd().kind() == Crowd.Kind.AUCTION) {
                outcomes.add(CompletableFuture.completedFuture(Duration.ofNanos(phase.nanos()))
                        .thenComposeAsync(
                                length -> operator.startAuction(
                                        length, phase.crowd().instrumentId(workload.instruments())),
                                then));
            }
            dueNanos += phase.nanos();
        }
        return CompletableFuture.allOf(outcomes.toArray(CompletableFuture<?>[]::new));
    }
}
