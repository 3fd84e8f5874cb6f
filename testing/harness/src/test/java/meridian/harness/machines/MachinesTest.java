package meridian.harness.machines;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import meridian.operator.Main;
import meridian.operator.cluster.Cluster;
import meridian.operator.local.Layout;
import meridian.platform.Daemons;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterFile;
import meridian.platform.config.FreePorts;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The machines are addresses on loopback, and a shell stands in for ssh. */
@Tag("slow")
class MachinesTest {
    private static final String WORKLOAD = """
            name = "machines"
            seed = 2
            sessions = 20
            accounts = 20
            instruments = 4
            perpetual_share = 0.5
            resting_orders = 400
            book_levels = 50
            phase = [{ seconds = 10, rate = 200, mix = { limit = 0.5, cancel = 0.4, ioc = 0.1 } }]
            fault = [
              { at_s = 2, action = "pause", target = "matching", for_s = 1 },
              { at_s = 5, action = "wipe", target = "leader", for_s = 1 },
            ]
            """;

    private static final String ZONES = """
            bench = "127.0.0.1"
            load = ["NET.4", "NET.5"]
            [zone.a]
            sequencer = ["NET.1"]
            witness = ["NET.1"]
            risk = ["NET.1"]
            [zone.b]
            sequencer = ["NET.2"]
            witness = ["NET.2"]
            orders = ["NET.2"]
            [zone.c]
            sequencer = ["NET.3"]
            witness = ["NET.3"]
            feeds = ["NET.3"]
            """;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private final StringWriter errors = new StringWriter();

    @Test
    void oneCommandRunsTheVenueTheLoadAndTheFaultsAndLeavesNothingBehind() throws IOException {
        JsonNode report = reportOfRightAnswers(bench("exec sh -c \"$2\""));

        assertThat(report.get("sent").asLong()).isBetween(1_800L, 2_200L);
        assertThat(report.get("elections").asLong()).isPositive();
        assertThat(directory.resolve("their disk")).isEmptyDirectory();
    }

    @Test
    @Timeout(600)
    void packedMachinesRollThemselvesAndTheRulesSwitchAfterwards() throws IOException {
        String workload = WORKLOAD.replaceFirst("(?s)fault = .*", """
                fault = [
                  { at_s = 1, action = "roll", target = "all" },
                  { at_s = 2, action = "upgrade", target = "matching" },
                ]
                """);
        String zones = ZONES + "orders = [\"NET.3\"]\n";
        Path pack = directory.resolve("pack");
        assertThat(bench(workload, zones, "exit 1", "--pack=" + pack)).isZero();
        MachineList machines = MachineList.read(directory.resolve("machines.toml"));
        List<Process> started = new ArrayList<>();
        try {
            // The machine whose turn comes first is told its time only once all are ready, however long that takes.
            String first = machines.hosts().get(0);
            for (String host : machines.hosts()) {
                started.add(new ProcessBuilder(pack.resolve("start").toString(), host, host.equals(first) ? "" : "0")
                        .redirectErrorStream(true)
                        .redirectOutput(directory.resolve(host + ".log").toFile())
                        .start());
            }
            Cluster cluster = new Cluster(ClusterFile.read(pack.resolve("cluster.toml")));
            cluster.awaitReady(cluster.config().nodes(), Duration.ofMinutes(3), () -> {});
            List<String> command = new ArrayList<>(Files.readAllLines(pack.resolve("commands/rolls")));
            command.addAll(
                    List.of(first, Long.toString(Instant.now().plusSeconds(5).getEpochSecond())));
            Process rolls = new ProcessBuilder(command)
                    .directory(pack.toFile())
                    .redirectError(directory.resolve("rolls.log").toFile())
                    .start();
            var passOn = new FutureTask<>(() -> passOn(rolls, started.get(0)));
            new Daemons("rolls").newThread(passOn).start();

            int exitCode = bench(
                    pack.resolve("workload.toml"),
                    "--cluster=" + pack.resolve("cluster.toml"),
                    "--load-processes=2",
                    "--load-port=" + machines.loadPort());
            rolls.destroy();

            JsonNode report = reportOfRightAnswers(exitCode);
            assertThat(report.get("switches").findValuesAsText("replicas_agreeing"))
                    .containsExactly("4");
        } finally {
            started.forEach(machine -> CloseHelper.quietClose(machine.getOutputStream()));
            started.forEach(machine -> machine.onExit().join());
        }
    }

    private static Void passOn(Process from, Process to) throws IOException {
        for (String line = from.inputReader().readLine();
                line != null;
                line = from.inputReader().readLine()) {
            to.outputWriter().append(line).append('\n').flush();
        }
        return null;
    }

    @Test
    void sparesFillTheSpreadLayoutUpAndEveryMachineWithAReplicaGetsARelay() throws IOException {
        List<NodeConfig> nodes = read(ZONES + "spare = [\"NET.6\", \"NET.7\"]")
                .laidOut(Layout.SPREAD, 20, 0)
                .nodes(directory);

        assertThat(nodes)
                .allMatch(node -> node.roles().size() == 1)
                .filteredOn(NodeConfig::isReplica)
                .hasSize(20);
        assertThat(nodes)
                .filteredOn(node -> node.has(NodeRole.MATCHING))
                .extracting(NodeConfig::host)
                .startsWith("NET.1", "NET.2", "NET.3", "NET.6", "NET.7", "NET.6");
        assertThat(nodes)
                .filteredOn(node -> node.has(NodeRole.RELAY))
                .extracting(NodeConfig::host)
                .containsExactly("NET.1", "NET.2", "NET.3", "NET.6", "NET.7");
        assertThatThrownBy(() -> read(ZONES).laidOut(Layout.SPREAD, 20, 0))
                .hasMessageContaining("needs 6 more replicas");
    }

    @Test
    void dedicatedMachinesTakeTheirRolesOffTheOthers() throws IOException {
        List<NodeConfig> nodes = read(ZONES
                        + "publisher = [\"NET.6\", \"NET.7\"]\nsnapshotter = [\"NET.6\", \"NET.7\"]")
                .laidOut(Layout.COMPACT, 0, 0)
                .nodes(directory);

        for (NodeRole role : List.of(NodeRole.MARKETDATA, NodeRole.DROPCOPY, NodeRole.SNAPSHOTTER)) {
            assertThat(nodes)
                    .filteredOn(node -> node.has(role))
                    .extracting(NodeConfig::host)
                    .containsExactly("NET.6", "NET.7");
        }
        assertThat(nodes).filteredOn(node -> node.has(NodeRole.GATEWAY)).hasSize(3);
        assertThat(nodes).filteredOn(node -> node.has(NodeRole.RELAY)).hasSize(5);
    }

    private JsonNode reportOfRightAnswers(int exitCode) throws IOException {
        assertThat(directory.resolve("report.json")).as(errors.toString()).exists();
        JsonNode report =
                new ObjectMapper().readTree(directory.resolve("report.json").toFile());
        assertThat(report.get("violation_counts").fieldNames())
                .toIterable()
                .as(report.get("violations").toString())
                .allMatch(kind -> kind.matches("LATE_OUTCOME|LOAD_LATE|FAULT_AFTER_LOAD|SLOW_RECOVERY|.*_BEHIND"));
        assertThat(exitCode).isEqualTo(report.get("violation_counts").isEmpty() ? 0 : 1);
        assertThat(report.get("unanswered").asLong()).isZero();
        assertThat(report.get("fills").asLong()).isPositive();
        assertThat(report.get("faults").findValuesAsText("landed")).containsExactly("true", "true");
        return report;
    }

    @Test
    void aMachineThatCannotBeReachedIsNamed() throws IOException {
        assertThat(bench("echo No route to host; exit 255")).isNotZero();

        assertThat(errors.toString()).containsPattern("the connection to 127\\.[\\d.]+ has ended: No route to host");
    }

    @Test
    void mistakesInTheListAreNamed() {
        assertThatThrownBy(() -> read(ZONES.replace("orders", "order")))
                .hasMessageContaining("[zone.b]: 'order' is unknown");
        assertThatThrownBy(() -> read(ZONES.replace("risk = [\"NET.1\"]", "")))
                .hasMessageContaining("'risk' has no machine");
        assertThatThrownBy(() -> read(ZONES.replace("[\"NET.3\"]", "\"NET.3\"")))
                .hasMessageContaining("write it like sequencer = [");
        assertThatThrownBy(() -> read(ZONES.replace("NET.5", "-v"))).hasMessageContaining("give a name or an address");
    }

    private MachineList read(String toml) throws IOException {
        return MachineList.read(Files.writeString(directory.resolve("machines.toml"), toml));
    }

    private int bench(String ssh) throws IOException {
        return bench(WORKLOAD, ZONES, ssh, "--tls");
    }

    private int bench(String workload, String zones, String ssh, String option) throws IOException {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        String top = "ssh = 'sh %s'\ndirectory = '%s'\nport = %d\n"
                .formatted(
                        Files.writeString(directory.resolve("ssh"), ssh),
                        Files.createDirectory(directory.resolve("their disk")),
                        FreePorts.next() + 1);
        String network = "127." + random.nextInt(1, 128) + "." + random.nextInt(256);
        Path machines = Files.writeString(directory.resolve("machines.toml"), top + zones.replace("NET", network));
        return bench(Files.writeString(directory.resolve("workload.toml"), workload), "--machines=" + machines, option);
    }

    private int bench(Path workload, String... options) {
        List<String> words = new ArrayList<>(List.of(
                "bench",
                workload.toString(),
                "--cores=2",
                "--report=" + directory.resolve("report.json"),
                "--data=" + directory.resolve("data")));
        words.addAll(List.of(options));
        return Main.commandLine().setErr(new PrintWriter(errors, true)).execute(words.toArray(String[]::new));
    }
}
