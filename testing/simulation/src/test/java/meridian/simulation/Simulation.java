package meridian.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import meridian.simulator.Fabric;
import meridian.simulator.Scheduler;
import meridian.simulator.Trace;

/** One run: the venue opens and trades, faults strike and end, and then everything must come right by itself. */
public final class Simulation {
    private static final long CHECK_NANOS = MILLISECONDS.toNanos(50);
    private static final long RECOVERY_NANOS = SECONDS.toNanos(20);

    /** @param violation null if every promise held */
    record Outcome(long seed, long traceHash, List<String> story, Set<String> events, Violation violation) {
        Outcome(long seed, Trace trace, Violation violation) {
            this(seed, trace.hash(), trace.story(), trace.events(), violation);
        }

        @Override
        public String toString() {
            return "seed " + seed + ": " + (violation == null ? "passed" : violation.getMessage());
        }
    }

    private final Venue venue;
    private final Scheduler scheduler;

    Simulation(Venue venue) {
        this.venue = venue;
        scheduler = venue.scheduler;
    }

    static Outcome run(long seed) {
        try (Venue venue = new Venue(seed, Fabric.Tap.NONE)) {
            try {
                new Simulation(venue).run();
                return new Outcome(seed, venue.trace, null);
            } catch (Violation violation) {
                return new Outcome(seed, venue.trace, violation);
            }
        }
    }

    /** What a seed violates, for a caller in another class loader. */
    public static Optional<String> violation(long seed) {
        return Optional.ofNullable(run(seed).violation()).map(Violation::getMessage);
    }

    private void run() {
        venue.machines.forEach(Machine::start);
        if (scheduler.oneIn(4)) {
            strikeInTurn();
        } else {
            strikeInAStorm();
        }
        settle();
    }

    /** Every client must get its answers, every node must come level, and the money must add up. */
    void settle() {
        venue.clients.stopTrading();
        venue.trace.note("the run", "calm", "at " + venue.oracle.sequence());
        await(venue.clients::whatTheyAwait);
        venue.clients.sendOneOrderEach();
        await(venue.clients::whatTheyAwait);
        awaitEveryNode();
        await(() -> venue.machines.stream()
                .flatMap(machine -> machine.whyNotIdle().stream())
                .findFirst()
                .or(venue.clients::whatTheyAwait));
        venue.oracle.checkMoney();
    }

    /** With one fault at a time there is always a majority of everything, and no excuse for keeping a client waiting. */
    private void strikeInTurn() {
        awaitOpening();
        venue.clients.demandPromptOutcomes();
        Faults faults = new Faults(venue, true);
        for (int left = scheduler.between(1, 3); left > 0; left--) {
            awaitEveryNode();
            scheduler.runFor(scheduler.upTo(SECONDS.toNanos(1)));
            long before = interruptions();
            boolean hitOnlyAReplica = faults.injectOne();
            while (!faults.areOver()) {
                advance();
            }
            awaitEveryNode(); // A replica's return must go as unnoticed as its loss.
            Violation.unless(
                    !hitOnlyAReplica || interruptions() == before, () -> "one replica's fault disconnected clients");
        }
    }

    long interruptions() {
        return venue.machines.stream().mapToLong(Machine::interruptions).sum() + venue.oracle.readersDisconnected();
    }

    private void strikeInAStorm() {
        if (!scheduler.oneIn(8)) {
            awaitOpening();
        }
        Faults faults = new Faults(venue, false);
        long stormNanos = scheduler.nanosBetweenMicros(1_000_000, 8_000_000);
        for (int left = scheduler.between(2, 16); left > 0; left--) {
            scheduler.after(scheduler.upTo(stormNanos), faults::injectOne);
        }
        long endNanos = scheduler.nanoTime() + stormNanos;
        while (scheduler.nanoTime() < endNanos || !faults.areOver()) {
            advance();
        }
    }

    void awaitOpening() {
        await(() -> venue.clients.whatTheyAwait().filter(reason -> !venue.clients.areTrading()));
    }

    void awaitEveryNode() {
        long sequence = venue.oracle.sequence();
        await(() -> laggards(sequence).findFirst());
    }

    void await(Supplier<Optional<String>> whyNot) {
        long deadlineNanos = scheduler.nanoTime() + RECOVERY_NANOS;
        while (whyNot.get().isPresent()) {
            Violation.unless(
                    scheduler.nanoTime() < deadlineNanos,
                    () -> "stuck: " + whyNot.get().orElseThrow() + "; "
                            + laggards(venue.oracle.sequence() - 10).toList());
            advance();
        }
    }

    private Stream<String> laggards(long sequence) {
        return venue.machines.stream().flatMap(machine -> machine.whyNotAt(sequence).stream());
    }

    void advance() {
        scheduler.runFor(CHECK_NANOS);
        venue.machines.forEach(Machine::noteCoverage);
        venue.checkSafety();
    }
}
