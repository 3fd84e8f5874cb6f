package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import meridian.operator.local.Distribution;
import meridian.operator.local.Jvm;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalCluster;
import meridian.operator.venue.ExampleVenue;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.config.ClusterFile;
import meridian.platform.config.ClusterLayout;
import meridian.platform.config.ConfigException;
import meridian.platform.config.FreePorts;
import meridian.protocol.Credential;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Changes each key of the cluster file in turn on a stopped venue. The venue works, or a node refuses the file, and it works again with
 * the old file. A build runs a part of the table, and {@code -Dmeridian.table=REGEX} the rows that match.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(900)
class ChangedClusterFileTest {
    private static final String IN_EVERY_BUILD = "name|cluster_id|settings|id of (seq|match).*|roles of relay.*";
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private record Row(String key, String of, UnaryOperator<String> edit) {
        @Override
        public String toString() {
            return of.isEmpty() ? key : key + " of " + of;
        }
    }

    private LocalCluster cluster;
    private String original;
    private int deposits;

    private static Stream<Row> table() {
        List<Row> rows = new ArrayList<>(List.of(
                atTop("name", "renamed"),
                atTop("cluster_id", "0123456789abcdef"),
                atTop("operator_credential", HexFormat.of().formatHex(Credential.slowOf("another"))),
                atTop("keys", "keys"),
                new Row(
                        "settings",
                        "",
                        text -> Stream.of(Setting.values())
                                .reduce(text, ChangedClusterFileTest::change, (one, next) -> next)),
                new Row(
                        "node",
                        "",
                        text -> text.replace(tableOf("sequencer-1", text), "") + "\n" + tableOf("sequencer-1", text))));
        for (String node : List.of("sequencer-1", "relay-1", "matching-1", "frontend-1")) {
            rows.add(ofNode(node, "id", () -> "99"));
            rows.add(ofNode(node, "name", () -> "'renamed'"));
            rows.add(ofNode(node, "roles", () -> node.startsWith("relay") ? "['sequencer']" : "['relay']"));
            rows.add(ofNode(node, "port", () -> Integer.toString(FreePorts.next())));
            rows.add(ofNode(node, "directory", () -> "'" + node + "-elsewhere'"));
            rows.add(ofNode(node, "admin_host", () -> "'127.0.0.5'"));
            rows.add(ofNode(node, "client_host", () -> "'127.0.0.5'"));
        }
        rows.add(new Row("host", "", text -> text.replace("127.0.0.1", "127.0.0.5")));
        rows.add(new Row("zone", "", text -> text.replace("[[node]]", "[[node]]\nzone = 'a'")));
        rows.add(new Row("site", "", text -> text.replace("[[node]]", "[[node]]\nsite = 'east'")));
        Stream.of(Setting.values())
                .forEach(setting ->
                        rows.add(new Row(ClusterFile.key(setting), "the settings", text -> change(text, setting))));
        return rows.stream();
    }

    private static Row atTop(String key, String value) {
        return new Row(
                key, "", text -> key + " = '" + value + "'\n" + text.replaceFirst("(?m)^" + key + " = .*\n", ""));
    }

    private static Row ofNode(String node, String key, Supplier<String> value) {
        return new Row(
                key,
                node,
                text -> text.replace(
                        tableOf(node, text),
                        tableOf(node, text).replaceFirst("(?m)^" + key + " = .*\n", "") + key + " = " + value.get()
                                + "\n"));
    }

    private static String tableOf(String node, String text) {
        return BackupScene.found("(\\[\\[node]]\n.+\nname = \"" + node + "\"\n(.+\n)+)", text);
    }

    private static String change(String text, Setting setting) {
        long half = Math.max(setting.min(), setting.defaultValue() / 2);
        long value = setting == Setting.ELECTION_TIMEOUT_MS ? 1_500 : Math.max(1, half);
        String key = ClusterFile.key(setting);
        return text.replaceFirst("(?m)^(# )?" + key + " = .*", key + " = " + value);
    }

    static Stream<Row> chosenRows() {
        return table().filter(row -> row.toString().matches(System.getProperty("meridian.table", IN_EVERY_BUILD)));
    }

    @BeforeAll
    void openTheVenue(@TempDir Path directory) throws IOException {
        cluster = LocalCluster.create(
                new ClusterLayout(directory)
                        .set(Setting.WARM_UP_MS, 0)
                        .set(Setting.ELECTION_TIMEOUT_MS, 600)
                        .nodes(NodeRole.SEQUENCER, 3)
                        .nodes(NodeRole.RELAY, 1)
                        .nodes(Set.of(NodeRole.MATCHING, NodeRole.GATEWAY, NodeRole.RISK, NodeRole.SNAPSHOTTER), 1)
                        .nodes("frontend", Set.of(NodeRole.ORDERS, NodeRole.QUERIES), 1),
                node -> launch());
        original = Files.readString(cluster.clusterFile());
        cluster.form(Set.of());
        cluster.awaitReady(PATIENCE);
        ExampleVenue.seed(cluster.venue());
        depositOnceMore();
        cluster.stop();
    }

    private static Launch launch() {
        return Launch.supervised().withFlags("-XX:TieredStopAtLevel=1");
    }

    @AfterAll
    void stopEverything() {
        CloseHelper.close(cluster);
    }

    @Test
    void theTableHasEveryKeyThatTheFileAllows(@TempDir Path directory) throws IOException {
        for (String text : List.of("unknown = 1\n" + original, original + "unknown = 1\n")) {
            String refusal = Shell.on(Files.writeString(directory.resolve("wrong.toml"), text), "status")
                    .output();
            assertThat(table().map(Row::key))
                    .contains(BackupScene.found("((\\w+, ){4,}\\w+)", refusal).split(", "));
        }
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("chosenRows")
    void theVenueWorksOrRefusesTheChange(Row row) throws IOException {
        String changed = row.edit.apply(original);
        assertThat(changed).isNotEqualTo(original);

        System.out.println(row + ": " + whyRefused(changed).orElse("it works"));

        assertThat(whyRefused(original)).isEmpty();
    }

    private Optional<String> whyRefused(String clusterFile) throws IOException {
        Files.writeString(cluster.clusterFile(), clusterFile);
        cluster.close();
        try {
            cluster = LocalCluster.attach(cluster.directory(), node -> launch());
            cluster.config().nodes().forEach(node -> cluster.start(node.name()));
            cluster.awaitReady(PATIENCE);
            Shell.succeedInTime(cluster.directory(), "reference wire-" + deposits);
            depositOnceMore();
            return Optional.empty();
        } catch (ConfigException refusal) {
            return Optional.of(refusal.getMessage());
        } catch (OperatorException notReady) {
            NodeConfig ended = cluster.config().nodes().stream()
                    .filter(node -> !cluster.process(node.name()).isAlive())
                    .findFirst()
                    .orElseThrow(() -> notReady);
            assertThat(exitStatusOf(ended)).as(notReady.getMessage()).isEqualTo(ConfigException.EXIT_STATUS);
            return Optional.of(notReady.getMessage());
        } finally {
            cluster.stop();
        }
    }

    private int exitStatusOf(NodeConfig node) throws IOException {
        Process process = Jvm.process(
                        Distribution.current(),
                        List.of("-XX:TieredStopAtLevel=1"),
                        Main.class,
                        List.of("node", node.name(), "--cluster=" + cluster.clusterFile()))
                .start();
        try {
            return process.onExit()
                    .orTimeout(PATIENCE.toSeconds(), TimeUnit.SECONDS)
                    .join()
                    .exitValue();
        } finally {
            process.destroyForcibly();
        }
    }

    private void depositOnceMore() {
        Shell.succeedInTime(cluster.directory(), "deposit 11 1 USD --reference wire-" + ++deposits);
    }
}
