package meridian.platform.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.admin.AdminClient;
import meridian.platform.config.ClusterLayout;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LiveNodeTest {
    private final AdminClient client = new AdminClient();
    private ClusterConfig cluster;
    private LiveNode node;

    @BeforeEach
    void start(@TempDir Path directory) {
        cluster = new ClusterLayout(directory).nodes(NodeRole.RELAY, 2).build();
        node = LiveNode.embedded(cluster, "relay-1");
    }

    @AfterEach
    void stop() {
        node.close();
    }

    @Test
    void statusAndMetricsShowWhatTheRoleRegistered() throws Exception {
        node.admin().gauge("sequence", "The newest stored", () -> 42);
        node.admin().counter("blocks", "Blocks stored", () -> 7);
        node.admin().readiness("source", () -> Optional.of("no source"));
        node.admin().event("election", 41, "sequencer-2 leads");

        JsonNode status = client.status(node.config()).orElseThrow();
        assertThat(status.get("sequence").asLong()).isEqualTo(42);
        assertThat(status.get("ready").asBoolean()).isFalse();
        assertThat(status.at("/not_ready/0").asText()).isEqualTo("no source");
        assertThat(status.at("/events/0/detail").asText()).isEqualTo("sequencer-2 leads");
        assertThat(client.metrics(node.config())).contains("meridian_sequence 42", "meridian_blocks_total 7");
    }

    @Test
    void anActionReturnsItsResultOrItsRefusal() throws Exception {
        node.admin().action("echo", parameters -> parameters);
        node.admin().action("refuse", parameters -> {
            throw new IllegalStateException("not the leader");
        });

        assertThat(client.action(node.config(), "echo", Map.of("to", "a&b c"))
                        .get("to")
                        .asText())
                .isEqualTo("a&b c");
        assertThatThrownBy(() -> client.action(node.config(), "refuse", Map.of()))
                .hasMessage("relay-1: not the leader");
        client.fault(node.config(), "isolate", Map.of("on", true));
        assertThat(node.isolated()).isTrue();
    }

    @Test
    void aNormalNodeHasNoFaultHooks() {
        try (LiveNode normal =
                LiveNode.standalone(cluster, cluster.node("relay-2").orElseThrow(), false)) {
            assertThatThrownBy(() -> client.fault(normal.config(), "isolate", Map.of()))
                    .hasMessageContaining("has nothing at");
            assertThat(normal.isolated()).isFalse();
        }
    }

    @Test
    void norHasAScratchNodeInsideIt() {
        try (LiveNode scratch = LiveNode.scratch(cluster, "relay-2")) {
            assertThatThrownBy(() -> client.fault(scratch.config(), "isolate", Map.of()))
                    .hasMessageContaining("has nothing at");
        }
    }

    @Test
    void aFailingDutyHaltsItsNodeWhichClosesEverythingInReverse() throws Exception {
        List<String> closed = new ArrayList<>();
        node.onStop(() -> closed.add("first"));
        node.onStop(() -> closed.add("second"));
        node.run("broken", node.newNetwork(), nowNanos -> {
            throw new IllegalStateException("broken invariant");
        });

        assertThat(node.haltReason().get(30, TimeUnit.SECONDS)).contains("broken invariant");
        node.close();
        assertThat(closed).containsExactly("second", "first");
        assertThat(client.status(node.config())).isEmpty();
    }
}
