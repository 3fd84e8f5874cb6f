package meridian.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import meridian.platform.NodeRole;
import meridian.simulator.Fabric;

/** A run in which trading goes on without any replica for market data, so that its front ends miss output. Few random runs do that. */
public final class MissedFeed {
    private static final int ROUNDS = 3;

    private MissedFeed() {}

    /** As {@link Simulation#violation}. */
    public static Optional<String> violation(long seed) {
        return violation(seed, NodeRole.MARKETDATA);
    }

    static Optional<String> violation(long seed, NodeRole lost) {
        try (Venue venue = new Venue(seed, Layout.SPREAD, Fabric.Tap.NONE, UnaryOperator.identity())) {
            Simulation simulation = new Simulation(venue);
            List<Machine> replicas = venue.machines(node -> node.is(lost));
            venue.machines.forEach(Machine::start);
            simulation.awaitOpening();
            for (int round = 0; round < ROUNDS; round++) {
                simulation.awaitEveryNode();
                replicas.forEach(replica -> replica.process().kill());
                venue.scheduler.runFor(venue.scheduler.upTo(SECONDS.toNanos(3)));
                replicas.forEach(Machine::start);
            }
            simulation.settle();
            return Optional.empty();
        } catch (Violation violation) {
            return Optional.of(violation.getMessage());
        }
    }
}
