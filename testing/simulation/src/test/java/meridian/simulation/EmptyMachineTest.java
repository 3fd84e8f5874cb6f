package meridian.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.simulator.Fabric;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A machine comes back empty to a venue that has kept all its history, and its relay is slow to fetch that. */
@Tag("slow")
class EmptyMachineTest {
    private static final Set<String> ON_THE_MACHINE = Set.of("relay-2", "gateway-1", "matching-1", "orders-1");
    private static final long HISTORY = 3_000;

    static Stream<Arguments> seeds() {
        return Stream.of(Layout.values())
                .flatMap(layout -> LongStream.rangeClosed(1, 10).mapToObj(seed -> Arguments.of(seed, layout)));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void itsReplicasServeAndAttestLongBeforeItsRelayHasTheHistory(long seed, Layout layout) {
        try (Venue venue = new Venue(seed, layout, Fabric.Tap.NONE, EmptyMachineTest::twoMachines)) {
            Simulation simulation = new Simulation(venue);
            venue.machines.forEach(Machine::start);
            simulation.awaitOpening();
            List<Machine> emptied =
                    venue.machines(node -> ON_THE_MACHINE.contains(node.config().name()));
            emptied.forEach(node -> node.process().kill());
            emptied.forEach(Machine::wipe);
            while (venue.oracle.sequence() < HISTORY) {
                simulation.advance();
            }

            emptied.forEach(Machine::start);
            Machine relay = named(venue, "relay-2");
            relay.process().slowDisk(SECONDS.toNanos(10));
            Machine gateway = venue.machines(node -> node.is(NodeRole.GATEWAY)).get(0);
            simulation.await(() -> gateway.whyNotAt(HISTORY)
                    .or(() -> named(venue, "matching-1").whyNotAt(HISTORY)));

            // From here on no client is answered without the new machine's front end and witness, or its gateway if
            // spread.
            List<Machine> stopped = venue.machines(node -> node.config().role() == NodeRole.GATEWAY && node != gateway
                    || node.is(NodeRole.ORDERS) && !emptied.contains(node)
                    || node.config().name().equals("matching-2"));
            stopped.forEach(node -> node.process().kill());
            venue.clients.stopTrading();
            simulation.await(venue.clients::whatTheyAwait);
            venue.clients.sendOneOrderEach();
            simulation.await(venue.clients::whatTheyAwait);
            assertThat(relay.admin().number("sequence")).isLessThan(HISTORY);

            relay.process().slowDisk(0);
            stopped.forEach(Machine::start);
            simulation.settle();
            assertThat(relay.admin().number("stream_oldest")).isOne();
            simulation.await(() -> Optional.of("the detour goes on")
                    .filter(reason -> !venue.trace.events().contains("stream_detour_ended")));
        }
    }

    private static Machine named(Venue venue, String name) {
        return venue.machines(node -> node.config().name().equals(name)).get(0);
    }

    /** Machines are told apart by their names, so a second name for loopback makes a second machine. */
    private static ClusterConfig twoMachines(ClusterConfig drawn) {
        List<NodeConfig> nodes = drawn.nodes().stream()
                .map(node -> ON_THE_MACHINE.contains(node.name())
                        ? new NodeConfig(
                                node.id(), node.name(), node.roles(), "localhost", node.port(), node.directory())
                        : node)
                .toList();
        Map<Setting, Long> settings = new EnumMap<>(drawn.settings());
        settings.put(Setting.RETAIN_MESSAGES, Long.MAX_VALUE);
        return new ClusterConfig(drawn.name(), drawn.operatorCredential(), nodes, settings);
    }
}
