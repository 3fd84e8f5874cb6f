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
import java.util.concurrent.ThreadLocalRandom;
import meridian.operator.Main;
import meridian.platform.config.FreePorts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The machines are addresses on loopback, and a shell stands in for ssh. */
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
        int exitCode = bench("exec sh -c \"$2\"");

        JsonNode report =
                new ObjectMapper().readTree(directory.resolve("report.json").toFile());
        assertThat(report.get("violation_counts").fieldNames())
                .toIterable()
                .as(report.get("violations").toString())
                .allMatch(kind -> kind.matches("LATE_OUTCOME|LOAD_LATE|SLOW_RECOVERY|.*_BEHIND"));
        assertThat(exitCode).isEqualTo(report.get("violation_counts").isEmpty() ? 0 : 1);
        assertThat(report.get("unanswered").asLong()).isZero();
        assertThat(report.get("sent").asLong()).isBetween(1_800L, 2_200L);
        assertThat(report.get("fills").asLong()).isPositive();
        assertThat(report.get("elections").asLong()).isPositive();
        assertThat(report.get("faults").findValuesAsText("landed")).containsExactly("true", "true");
        assertThat(directory.resolve("their disk")).isEmptyDirectory();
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
        ThreadLocalRandom random = ThreadLocalRandom.current();
        String top = "ssh = 'sh %s'\ndirectory = '%s'\nport = %d\n"
                .formatted(
                        Files.writeString(directory.resolve("ssh"), ssh),
                        Files.createDirectory(directory.resolve("their disk")),
                        FreePorts.next() + 1);
        String network = "127." + random.nextInt(1, 128) + "." + random.nextInt(256);
        return Main.commandLine()
                .setErr(new PrintWriter(errors, true))
                .execute(
                        "bench",
                        Files.writeString(directory.resolve("workload.toml"), WORKLOAD)
                                .toString(),
                        "--machines="
                                + Files.writeString(
                                        directory.resolve("machines.toml"), top + ZONES.replace("NET", network)),
                        "--tls",
                        "--cores=2",
                        "--report=" + directory.resolve("report.json"),
                        "--data=" + directory.resolve("data"));
    }
}
