package meridian.harness.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import meridian.operator.local.LocalCluster;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import org.junit.jupiter.api.Test;

class SeatingTest {
    private final ClusterConfig cluster =
            LocalCluster.standardLayout(Path.of("unused")).basePort(1_000).build();

    @Test
    void onlyTheAllowedProcessorsAreDividedAndOnlyOneIsGivenTwice() {
        Seating seating = Seating.of(processorsFrom100(16), cluster, 3, 2);

        assertThat(seats(seating, "gateway-2"))
                .isEqualTo("core=101/clients=105,106,107/others=107,108,109,110,111,112");
        assertThat(seats(seating, "matching-3")).startsWith("core=104/");
        assertThat(seats(seating, "risk-1")).startsWith("core=107,108,109,110,111,112/");
        assertThat(seats(seating, "relay-1")).isEqualTo("others=113,114,115");
        assertThat(seating.flagsForLoad()).containsExactly("-Dmeridian.processors=load=105,106,107");
    }

    @Test
    void withTooFewProcessorsEverythingRunsAnywhere() {
        Seating seating = Seating.of(processorsFrom100(15), cluster, 3, 2);

        assertThat(seating.flagsFor(cluster.nodes(NodeRole.GATEWAY).get(0))).isEmpty();
        assertThat(seating.flagsForLoad()).isEmpty();
    }

    private String seats(Seating seating, String node) {
        return seating.flagsFor(cluster.node(node).orElseThrow()).get(0).split("=", 2)[1];
    }

    private static List<Integer> processorsFrom100(int count) {
        return IntStream.range(100, 100 + count).boxed().toList();
    }
}
