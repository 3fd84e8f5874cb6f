package meridian.operator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import meridian.platform.ClusterConfig;
import meridian.platform.config.ClusterFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Starts from the example in deploy/, which has three machines in three zones. */
class ZoneWarningsTest {
    private Path file;
    private String toml;

    @BeforeEach
    void readTheExample(@TempDir Path directory) throws IOException {
        file = directory.resolve("cluster.toml");
        toml = Files.readString(Path.of("../../deploy/cluster.toml"));
    }

    @Test
    void theExampleSurvivesAnyZoneAndKeepsItsZonesWhenItIsWrittenAgain() throws IOException {
        ClusterConfig example = read();
        assertThat(warnings(status -> status.put("sessions", 12_000))).isEmpty();

        ClusterFile.write(example, file);

        assertThat(ClusterFile.read(file).nodes()).isEqualTo(example.nodes());
        assertThat(example.nodes().get(2).zone()).isEqualTo("c");
    }

    @Test
    void twoZonesAreNotEnough() throws IOException {
        toml = toml.replace("zone = \"b\"", "zone = \"a\"");

        assertThat(warnings(status -> {}))
                .map(warning -> warning.replaceAll("Warning: losing zone a would leave |[,.].*", ""))
                .containsExactlyInAnyOrder(
                        "1 of 3 sequencers",
                        "1 of 3 witnesses",
                        "no node with the role risk",
                        "no node with the role snapshotter");
    }

    @Test
    void oneSpareFrontEndDoesNotCoverEverySession() throws IOException {
        assertThat(warnings(status -> status.put("sessions", 16_000)))
                .hasSize(3)
                .contains("Warning: losing zone b would leave places for 36000 of the 48000 sessions that are"
                        + " connected. Add 1 more front end for orders elsewhere.");
    }

    @Test
    void onlyThePresentMembersAndWitnessesHaveVotes() throws IOException {
        List<String> warnings = warnings(status -> {
            status.put("leader", 1).putArray("members").add("sequencer-a");
            status.putArray("witnesses").add(11);
        });

        assertThat(warnings).hasSize(2);
        assertThat(warnings.get(0)).contains("zone a would leave 0 of 1 sequencers");
        assertThat(warnings.get(1)).contains("zone b would leave 0 of 1 witnesses");
    }

    @Test
    void withoutZonesEachMachineIsOne() throws IOException {
        toml = toml.replaceAll("zone = .*", "").replace(", \"clearing\"]\nhost = \"10.0.0.3", "]\nhost = \"10.0.0.3");

        assertThat(warnings(status -> {}))
                .containsExactly(
                        "Warning: losing the machine 10.0.0.2 would leave no node with the role clearing. Add one elsewhere.");
    }

    @Test
    void aZoneThatIsLeftOutOrMistypedIsRefused() {
        String example = toml;

        toml = example.replaceFirst("zone = \"b\"", "");
        assertThatThrownBy(this::read)
                .hasMessageContaining("number 2: 'zone' must be given for every node or for none");

        toml = example.replaceFirst("zone = \"b\"", "zone = \"B\"");
        assertThatThrownBy(this::read)
                .hasMessageContaining("differs from that of sequencer-b, which is on the same machine");
    }

    private ClusterConfig read() throws IOException {
        return ClusterFile.read(Files.writeString(file, toml));
    }

    private List<String> warnings(Consumer<ObjectNode> everyStatus) throws IOException {
        ClusterConfig cluster = read();
        ObjectNode status = JsonNodeFactory.instance.objectNode();
        everyStatus.accept(status);
        return ZoneWarnings.of(
                cluster,
                cluster.nodes().stream()
                        .map(node -> new NodeStatus(node, status))
                        .toList());
    }
}
