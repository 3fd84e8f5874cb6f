package meridian.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import meridian.platform.NodeRole;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** One node runs on two machines at once, as when a replaced machine comes back. Clients trade throughout. */
@Tag("slow")
class TwinReplicaTest {
    private Venue venue;
    private Simulation simulation;

    /** Negative seeds give each front end two threads. */
    static LongStream seeds() {
        return LongStream.rangeClosed(-10, 20);
    }

    /** Both announce themselves under one ID, and hear each other's responses. Neither may have the other's sessions ended. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aFrontEndAndItsTwinBothServeUntilOneIsGone(long seed) {
        open(seed);
        Machine earlier = venue.machines(machine -> machine.is(NodeRole.ORDERS)).get(0);
        int earlierIncarnation = announcedIncarnation(earlier);
        long loggedOut = earlier.admin().number("closed_logged_out");
        Machine later = startTwinOf(earlier);

        Set<Integer> announced = new HashSet<>();
        runFor(10, () -> announced.add(announcedIncarnation(earlier)));
        assertThat(announced).hasSize(2);
        assertThat(venue.trace.events()).contains("twin");

        later.process().kill();
        runFor(4, () -> {});
        assertThat(announcedIncarnation(earlier)).isEqualTo(earlierIncarnation);
        assertThat(earlier.admin().number("closed_logged_out")).isEqualTo(loggedOut);
        simulation.settle();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aWitnessAndItsTwinAreNoMajority(long seed) {
        open(seed);
        List<Machine> witnesses =
                venue.machines(machine -> machine.is(NodeRole.MATCHING)).subList(0, 3);
        Machine twin = startTwinOf(witnesses.get(0));

        witnesses.get(1).process().kill();
        witnesses.get(2).process().kill();
        long lastAttested = venue.oracle.sequence();
        runFor(4, () -> {
            for (Machine replica : venue.machines(machine -> machine.config().isReplica())) {
                assertThat(replica.admin().number("certified")).isLessThanOrEqualTo(lastAttested);
            }
        });
        assertThat(witnesses.get(0).admin().number("sequence")).isGreaterThan(lastAttested);
        assertThat(twin.admin().number("sequence")).isGreaterThan(lastAttested);

        // The twin's word does count: with one other witness, it is enough.
        witnesses.get(0).process().kill();
        witnesses.get(1).start();
        long held = venue.oracle.sequence();
        Machine gateway = venue.machines(machine ->
                        machine.is(NodeRole.GATEWAY) && machine.process().isAlive())
                .get(0);
        await("output to be certified again", () -> gateway.admin().number("certified") > held);

        witnesses.get(0).start();
        witnesses.get(2).start();
        simulation.settle();
    }

    /** Were they two, they would be a majority, and would certify each other and fence everybody else. */
    @ParameterizedTest
    @MethodSource("seeds")
    void twinWitnessesThatGoWrongAlikeAreOutvoted(long seed) {
        open(seed);
        Machine witness =
                venue.machines(machine -> machine.is(NodeRole.MATCHING)).get(0);
        List<Machine> both = List.of(witness, startTwinOf(witness));
        venue.clients.stopTrading();
        runFor(2, () -> {}); // So that the next order is the same one for both.

        both.forEach(machine -> machine.corrupt("misread", Map.of()));
        venue.clients.sendOneOrderEach();

        await(
                "both to be fenced",
                () -> both.stream().allMatch(machine -> machine.admin().number("times_fenced") == 1));
        assertThat(both.stream().map(TwinReplicaTest::firstDivergence).distinct())
                .hasSize(1);
        simulation.settle();
    }

    private static Object firstDivergence(Machine fenced) {
        return ((Map<?, ?>) ((List<?>) fenced.admin().value("fences")).get(0)).get("first_divergent_seq");
    }

    private void open(long seed) {
        venue = new Venue(seed, (wire, server, fromServer, frame) -> frame);
        simulation = new Simulation(venue);
        venue.machines.forEach(Machine::start);
        simulation.awaitOpening();
        simulation.awaitEveryNode();
        runFor(2, () -> {}); // Every node has announced itself.
    }

    private Machine startTwinOf(Machine original) {
        Machine twin = venue.startTwinOf(original);
        await("the twin to be ready", () -> twin.admin().whyNotReady().isEmpty());
        return twin;
    }

    private int announcedIncarnation(Machine machine) {
        return venue.oracle.control().node(machine.config().id()).incarnation();
    }

    private void await(String what, BooleanSupplier condition) {
        simulation.await(() -> condition.getAsBoolean() ? Optional.empty() : Optional.of("waiting for " + what));
    }

    private void runFor(int seconds, Runnable check) {
        long endNanos = venue.scheduler.nanoTime() + SECONDS.toNanos(seconds);
        await("time to pass", () -> {
            check.run();
            return venue.scheduler.nanoTime() >= endNanos;
        });
    }

    @AfterEach
    void close() {
        venue.close();
    }
}
