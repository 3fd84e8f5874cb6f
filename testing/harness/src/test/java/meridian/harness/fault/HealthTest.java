package meridian.harness.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import meridian.operator.local.Layout;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An outage excuses the venue from its two seconds, so one declared too readily would hide violations. */
class HealthTest {
    private final ClusterConfig cluster =
            Layout.SPREAD.in(Path.of("unused")).basePort(1_000).build();
    private final Health health = new Health(cluster, cluster.nodes(NodeRole.MATCHING));

    @Test
    void oneNodeOfEveryRoleIsNoOutage() {
        for (NodeRole role : NodeRole.values()) {
            cluster.nodes(role).stream().findFirst().ifPresent(health::hurt);
        }

        assertThat(health.outages()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"sequencer", "matching", "relay", "gateway", "orders"})
    void aSecondIsAnOutageUntilEitherIsBack(String role) {
        health.hurt(node(role + "-1"));
        health.hurt(node(role + "-2"));
        assertThat(health.outages()).singleElement().matches(outage -> outage.toNanos() == Long.MAX_VALUE);

        health.healed(node(role + "-1"));
        assertThat(health.outages()).singleElement().matches(outage -> outage.toNanos() < Long.MAX_VALUE);
    }

    private NodeConfig node(String name) {
        return cluster.node(name).orElseThrow();
    }
}
