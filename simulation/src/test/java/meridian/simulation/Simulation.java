package meridian.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import meridian.simulator.Scheduler;
import meridian.simulator.Trace;

/** One run: the venue opens and trades, faults strike and end, and then everything must come right by itself. */
public final class Simulation {
    private static final long CHECK_NANOS = MILLISECONDS.toNanos(50);
    private static final long RECOVERY_NANOS = SECONDS.toNanos(20);

    /** @param violation null if every promise held */
    record Outcome(long seed, Trace trace, Violation violation) {
        @Override
        public String toString() {
            return "seed " + seed + ": " + (violation == null ? "passed" : violation.getMessage());
        }
    }

    private final Venue venue;
    private final Scheduler scheduler;

    private Simulation(Venue venue) {
        this.venue = venue;
        scheduler = venue.scheduler;
    }

    static Outcome run(long seed) {
        try (Venue venue = new Venue(seed, (wire, server, fromServer, frame) -> frame)) {
            try {
                new Simulation(venue).run();
                return new Outcome(seed, venue.trace, null);
            } catch (Violation violation) {
                return new Outcome(seed, venue.trace, violation);
            }
        }
    }

    /** The first violation among these seeds, for a caller in another class loader. */
    public static Optional<String> firstViolation(long seeds) {
        return LongStream.rangeClosed(1, seeds)
                .mapToObj(Simulation::run)
                .filter(outcome -> outcome.violation() != null)
                .findFirst()
                .map(Outcome::toString);
    }

    private void run() {
        venue.machines.forEach(Machine::start);
        if (!scheduler.oneIn(8)) {
            await(() -> venue.clients.whatTheyAwait().filter(reason -> !venue.clients.areTrading()));
        }
        Faults faults = new Faults(venue);
        long stormNanos = scheduler.microseconds(1_000_000, 8_000_000);
        for (int left = scheduler.between(1, 12); left > 0; left--) {
            scheduler.after(scheduler.upTo(stormNanos), faults::injectOne);
        }
        for (long endNanos = scheduler.nanoTime() + stormNanos;
                scheduler.nanoTime() < endNanos || !faults.areOver(); ) {
            advance();
        }
        venue.clients.stopTrading();
        venue.trace.note("the run", "calm", "at " + venue.oracle.sequence());
        await(venue.clients::whatTheyAwait);
        venue.clients.sendOneOrderEach();
        await(venue.clients::whatTheyAwait);
        long sequence = venue.oracle.sequence();
        await(() -> venue.machines.stream()
                .flatMap(machine -> machine.whyNotAt(sequence).stream())
                .findFirst());
        venue.oracle.checkMoney();
    }

    private void await(Supplier<Optional<String>> whyNot) {
        long deadlineNanos = scheduler.nanoTime() + RECOVERY_NANOS;
        while (whyNot.get().isPresent()) {
            Violation.unless(
                    scheduler.nanoTime() < deadlineNanos,
                    () -> "stuck: " + whyNot.get().orElseThrow() + "; " + laggards());
            advance();
        }
    }

    private List<String> laggards() {
        long sequence = venue.oracle.sequence() - 10;
        return venue.machines.stream()
                .flatMap(machine -> machine.whyNotAt(sequence).stream())
                .toList();
    }

    private void advance() {
        scheduler.runFor(CHECK_NANOS);
        venue.machines.forEach(Machine::checkSafety);
    }
}
