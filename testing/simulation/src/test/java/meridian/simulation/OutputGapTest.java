package meridian.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.simulator.Fabric;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A front end's new links begin a few records after its old ones have ended. */
@Tag("slow")
class OutputGapTest {
    private Venue venue;
    private Simulation simulation;

    @ParameterizedTest
    @EnumSource(names = {"RISK", "MARKETDATA", "DROPCOPY", "GATEWAY"})
    void clientsStayWhileBothReplicasOfTheirRoleAreBrieflyAway(NodeRole role) {
        open();
        List<Machine> replicas = venue.machines(node -> node.is(role));
        long before = simulation.interruptions();
        for (int round = 0; round < 3; round++) {
            replicas.forEach(replica -> replica.process().resetLinks(() -> true));
            List<Runnable> resume =
                    replicas.stream().map(replica -> replica.process().pause()).toList();
            venue.clients.sendOneOrderEach();
            venue.scheduler.runFor(MILLISECONDS.toNanos(20));
            resume.forEach(Runnable::run);
            venue.scheduler.runFor(MILLISECONDS.toNanos(700));
            simulation.await(venue.clients::whatTheyAwait);
        }
        assertThat(simulation.interruptions()).isEqualTo(before);
        simulation.settle();
    }

    /** Each desk must be sent the responses of the logins that it held at the time. */
    @Test
    void alsoIfSessionsHaveMovedInTheGap() {
        open();
        Machine frontEnd = venue.machines(node -> node.is(NodeRole.ORDERS)).get(0);
        for (int round = 0; round < 30; round++) {
            Runnable resume = frontEnd.process().pause();
            venue.machines(node -> node.is(NodeRole.GATEWAY))
                    .forEach(replica -> replica.process().resetLinks(() -> true));
            venue.clients.sendOneOrderEach();
            venue.clients.restartOne();
            venue.scheduler.runFor(MILLISECONDS.toNanos(round % 2 == 0 ? 300 : 1_500));
            resume.run();
            venue.scheduler.runFor(MILLISECONDS.toNanos(700));
            simulation.await(venue.clients::whatTheyAwait);
        }

        assertThat(frontEnd.admin().number("output_gaps")).isZero();
        simulation.settle();
    }

    @Test
    void andAlsoIfARiskReplicaDiesJustBeforeTheOtherIsBack() {
        open();
        long before = simulation.interruptions();
        List<Machine> risk = venue.machines(node -> node.is(NodeRole.RISK));
        risk.forEach(replica -> replica.process().kill());
        venue.clients.sendOneOrderEach();
        risk.forEach(Machine::start);
        simulation.settle();
        assertThat(simulation.interruptions()).isEqualTo(before);
    }

    /** It played that scene when it was found. Any change of timing gives it another. */
    @Test
    void theSeedThatFoundThisPasses() {
        assertThat(Simulation.violation(66_102_381)).isEmpty();
    }

    private void open() {
        venue = new Venue(1, Layout.SPREAD, Fabric.Tap.NONE, drawn -> {
            Map<Setting, Long> settings = new EnumMap<>(drawn.settings());
            settings.put(Setting.RECENT_OUTPUT_MB, Setting.RECENT_OUTPUT_MB.defaultValue());
            return new ClusterConfig(drawn.name(), drawn.operatorCredential(), drawn.nodes(), settings);
        });
        assertThat(venue.cluster.nodes(NodeRole.FEEDS)).isNotEmpty();
        simulation = new Simulation(venue);
        venue.machines.forEach(Machine::start);
        simulation.awaitOpening();
        simulation.settle();
    }

    @AfterEach
    void close() {
        CloseHelper.close(venue);
    }
}
