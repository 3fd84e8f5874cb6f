package meridian.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.simulator.Fabric;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Word of the risk replicas' lag goes through the relays and the gateway replicas to the front ends for orders. */
@Tag("slow")
class RiskBehindTest {
    @ParameterizedTest
    @CsvSource({"1", "2"})
    void frontEndsMakeWayWhileTheRiskReplicasCatchUpAndNotWhileTheyAreStopped(long seed) {
        try (Venue venue = new Venue(seed, Layout.COMPACT, Fabric.Tap.NONE, RiskBehindTest::keepingHistory)) {
            Simulation simulation = new Simulation(venue);
            List<Machine> risk = venue.machines(node -> node.is(NodeRole.RISK));
            List<Machine> frontEnds = venue.machines(node -> node.is(NodeRole.ORDERS));
            BooleanSupplier allMakeWay =
                    () -> frontEnds.stream().allMatch(node -> node.admin().number("risk_behind") == 1);
            BooleanSupplier noneDoes =
                    () -> frontEnds.stream().allMatch(node -> node.admin().number("risk_behind") == 0);
            risk.forEach(replica -> replica.limitReplay(500));
            venue.machines.forEach(Machine::start);
            simulation.awaitOpening();
            simulation.awaitEveryNode();
            venue.clients.demandPromptOutcomes();

            List<Runnable> resume =
                    risk.stream().map(replica -> replica.process().pause()).toList();
            for (long until = venue.oracle.sequence() + 1_000; venue.oracle.sequence() < until; ) {
                simulation.advance();
            }
            assertThat(noneDoes.getAsBoolean()).isTrue();

            resume.forEach(Runnable::run);
            simulation.await(
                    () -> Optional.of("a front end does not make way").filter(why -> !allMakeWay.getAsBoolean()));
            simulation.await(() -> Optional.of("one still does").filter(why -> !noneDoes.getAsBoolean()));
            simulation.settle();
        }
    }

    /** Word of the head is as late as the records, and the witnesses' word too, so by those it seems current. */
    @ParameterizedTest
    @CsvSource({"1", "2"})
    void behindASlowLinkOneCallsTheRollAndIsNotReady(long seed) {
        behindSlowLinks(seed, node -> node.is(NodeRole.RELAY), true);
    }

    /** Its roll calls have begun by the time that the answers are a second late, and so some batch is always being committed. */
    @Test
    void evenIfTheSequencersAnswersAreAsLate() {
        behindSlowLinks(1, node -> node.is(NodeRole.RELAY) || node.is(NodeRole.RISK), true);
    }

    @Test
    void orLaterThanTheStream() {
        behindSlowLinks(1, node -> node.is(NodeRole.RISK), true);
    }

    /** No link that is made afresh lives long enough, and the window is used up many times over before an answer comes. */
    @Test
    void evenIfTheDelayComesAllAtOnce() {
        try (Venue venue = new Venue(1, Layout.COMPACT, Fabric.Tap.NONE, RiskBehindTest::keepingHistory)) {
            Simulation simulation = new Simulation(venue);
            venue.machines.forEach(Machine::start);
            simulation.awaitOpening();
            simulation.awaitEveryNode();
            venue.clients.stopTrading();
            simulation.await(venue.clients::whatTheyAwait);
            Machine risk = venue.machines(node -> node.is(NodeRole.RISK)).get(0);

            venue.machines(node -> node.is(NodeRole.SEQUENCER))
                    .forEach(sender -> risk.host().delayArrivals(sender.host(), SECONDS.toNanos(8)));
            venue.scheduler.runFor(SECONDS.toNanos(4));

            for (int round = 0; round < 10; round++) {
                long before = venue.oracle.proposals();
                venue.scheduler.runFor(SECONDS.toNanos(2));
                assertThat(venue.oracle.proposals())
                        .as("sequenced in round %d", round)
                        .isGreaterThan(before);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"1", "2"})
    void atLeastItIsNotReadyThen(long seed) {
        behindSlowLinks(seed, node -> node.is(NodeRole.RISK), false);
    }

    /** What the sequencers send to these comes later and later, up to 3 s. */
    private static void behindSlowLinks(long seed, Predicate<Machine> to, boolean mustCallTheRoll) {
        try (Venue venue = new Venue(seed, Layout.COMPACT, Fabric.Tap.NONE, RiskBehindTest::keepingHistory)) {
            Simulation simulation = new Simulation(venue);
            Machine risk = venue.machines(node -> node.is(NodeRole.RISK)).get(0);
            LongConsumer delay = millis -> venue.machines(to)
                    .forEach(node -> venue.machines(sender -> sender.is(NodeRole.SEQUENCER))
                            .forEach(sender -> node.host().delayArrivals(sender.host(), MILLISECONDS.toNanos(millis))));
            venue.machines.forEach(Machine::start);
            simulation.awaitOpening();
            simulation.awaitEveryNode();
            venue.clients.stopTrading();
            simulation.await(venue.clients::whatTheyAwait);
            assertThat(proposedInTwoSeconds(venue, risk)).isZero();

            for (long millis = 0; millis <= 3_000; millis += 10) {
                delay.accept(millis);
                simulation.advance();
            }
            long proposed = proposedInTwoSeconds(venue, risk);
            if (mustCallTheRoll) {
                assertThat(proposed).isPositive();
            }
            assertThat(risk.admin().whyNotReady()).get().asString().contains("to come back");

            delay.accept(0);
            simulation.awaitEveryNode();
            venue.scheduler.runFor(SECONDS.toNanos(2));
            assertThat(proposedInTwoSeconds(venue, risk)).isZero();
        }
    }

    private static long proposedInTwoSeconds(Venue venue, Machine risk) {
        long before = risk.admin().number("liquidations_proposed");
        venue.scheduler.runFor(SECONDS.toNanos(2));
        return risk.admin().number("liquidations_proposed") - before;
    }

    private static ClusterConfig keepingHistory(ClusterConfig drawn) {
        Map<Setting, Long> settings = new EnumMap<>(drawn.settings());
        settings.put(Setting.RETAIN_MESSAGES, Long.MAX_VALUE);
        return new ClusterConfig(drawn.name(), drawn.operatorCredential(), drawn.nodes(), settings);
    }
}
