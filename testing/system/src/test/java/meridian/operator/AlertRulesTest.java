package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import meridian.backup.take.Ages;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalCluster;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.admin.AdminClient;
import meridian.platform.config.ClusterLayout;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AlertRulesTest {
    private static final Path DIRECTORY = Path.of("../../deploy/prometheus");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "check config --syntax-only prometheus.yml",
                "check rules alerts.yml",
                "test rules alerts.test.yml"
            })
    void promtoolPasses(String arguments) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of(arguments.split(" ")));
        command.add(0, Tools.findOrSkip("promtool", "the alert rules").getPath());
        Process promtool = new ProcessBuilder(command)
                .directory(DIRECTORY.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(promtool.getInputStream().readAllBytes());
        assertThat(promtool.waitFor()).as(output).isZero();
    }

    @Test
    void everyAlertIsTestedAndHasItsRunbook() throws IOException {
        assertThat(Files.readString(DIRECTORY.resolve("alerts.test.yml"))).contains(inRules("alert: (\\w+)"));
        assertThat(inRules("runbook: (\\S+)"))
                .allSatisfy(
                        runbook -> assertThat(Path.of("../../docs", runbook)).exists());
    }

    /** An alert on a misspelt metric would pass its own tests, and never fire. */
    @Test
    void realNodesExportEveryMetricThatAnAlertUses(@TempDir Path directory) throws IOException {
        ClusterLayout layout = new ClusterLayout(directory).withKeys();
        List.of(
                        NodeRole.SEQUENCER,
                        NodeRole.RELAY,
                        NodeRole.MATCHING,
                        NodeRole.GATEWAY,
                        NodeRole.ORDERS,
                        NodeRole.RISK,
                        NodeRole.DROPCOPY,
                        NodeRole.CLEARING,
                        NodeRole.HISTORY,
                        NodeRole.SNAPSHOTTER)
                .forEach(role -> layout.nodes(role, 1));
        try (LocalCluster cluster =
                LocalCluster.create(layout, node -> Launch.supervised().withFlags("-XX:TieredStopAtLevel=1"))) {
            cluster.form(Set.of());
            cluster.awaitReady(Duration.ofMinutes(3));
            List<String> exported = new ArrayList<>();
            for (NodeConfig node : cluster.config().nodes()) {
                new AdminClient(cluster.config().keys())
                        .metrics(node)
                        .lines()
                        .forEach(line -> exported.add(line.split("[ {]")[0]));
            }
            cluster.erase();
            new Ages().page().lines().forEach(line -> exported.add(line.split(" ", 2)[0]));
            assertThat(exported).containsAll(inRules("(meridian_\\w+)"));
        }
    }

    private static List<String> inRules(String regex) throws IOException {
        List<String> found = Pattern.compile(regex)
                .matcher(Files.readString(DIRECTORY.resolve("alerts.yml")))
                .results()
                .map(match -> match.group(1))
                .toList();
        assertThat(found).isNotEmpty();
        return found;
    }
}
