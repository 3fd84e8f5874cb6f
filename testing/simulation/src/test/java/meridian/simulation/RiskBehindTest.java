package meridian.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.simulator.Fabric;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Word of the risk replicas' lag goes through the relays and the gateway replicas to the front ends for orders. */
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

    private static ClusterConfig keepingHistory(ClusterConfig drawn) {
        Map<Setting, Long> settings = new EnumMap<>(drawn.settings());
        settings.put(Setting.RETAIN_MESSAGES, Long.MAX_VALUE);
        return new ClusterConfig(drawn.name(), drawn.operatorCredential(), drawn.nodes(), settings);
    }
}
