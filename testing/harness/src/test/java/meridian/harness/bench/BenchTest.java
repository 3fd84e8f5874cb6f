package meridian.harness.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import meridian.harness.differential.Comparison;
import meridian.harness.workload.Miniatures;
import meridian.operator.Main;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Real processes, real sessions, a dead leader, and the checker's verdict on all of it. */
@Tag("slow")
class BenchTest {
    /** Waits say something about the venue only when it has the machine to itself, as in the last step of .ci/run. */
    // It adds the checks of lateness, and has no gain to measure. It is off because beside other tests they failed now
    // and then. Turn it on when nothing else runs (journal/bugs/K41).
    private static final boolean TIMED = Boolean.getBoolean("meridian.timed");

    private static final String KINDS_OF_LATENESS =
            "LATE_OUTCOME|LOAD_LATE|SLOW_RECOVERY|(MARKETDATA|DROPCOPY|RISK)_BEHIND";

    private static final String WORKLOAD = """
            name = "smoke"
            seed = 1
            sessions = 20
            accounts = 20
            instruments = 4
            perpetual_share = 0.5
            resting_orders = 400
            book_levels = 50
            order_subscribers = 2
            level_subscribers = 6

            [[phase]]
            seconds = 8
            rate = 300
            mix = { limit = 0.44, cancel = 0.33, replace = 0.14, ioc = 0.06, fok = 0.01, market = 0.015, mass_cancel = 0.005 }
            sweep_levels = 2
            price_move_pct = -10
            resend_share = 0.05
            invalid_share = 0.02
            reconnects_per_s = 2
            slow_reader_share = 0.1
            withdrawals_per_s = 20

            [[fault]]
            at_s = 4
            action = "kill"
            target = "leader"
            for_s = 1
            """;

    @Test
    void everyAnswerByTheWebAndFixIsTheModels(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws Exception {
        String shares =
                "protocols = { web_sessions = 0.5, web_requests = 0.3, rest_sessions = 0.2, fix_sessions = 0.25, fix_requests = 0.3 }\n";
        Path workload = Files.writeString(
                directory.resolve("mixed.toml"),
                shares + WORKLOAD.substring(0, WORKLOAD.indexOf("[[fault]]")).replace("rate = 300", "rate = 40"));
        Path json = directory.resolve("mixed.json");

        Main.commandLine()
                .execute(
                        "bench",
                        workload.toString(),
                        "--report=" + json,
                        "--cores=2",
                        "--data=" + directory.resolve("data"));

        JsonNode report = new ObjectMapper().readTree(json.toFile());
        // These traders give up when a server sends them elsewhere, as it does once the machine has held it up for
        // seconds.
        boolean wasHeldUp = !TIMED && report.get("violation_counts").toString().matches(".*(LATE|BEHIND).*");
        assertThat(report.get("violation_counts").fieldNames())
                .toIterable()
                .as(report.get("violations").toString())
                .allMatch(kind -> wasHeldUp && kind.matches(KINDS_OF_LATENESS + "|LATE_ANSWER|CLIENT_GAVE_UP"));
        assertThat(report.get("protocols").fieldNames()).toIterable().containsExactly("fix", "rest", "websocket");
    }

    @Test
    void everyPromiseHoldsThroughTheLossOfTheLeader(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws Exception {
        Path workload = Files.writeString(directory.resolve("smoke.toml"), WORKLOAD);
        Path json = directory.resolve("smoke.json");
        Path data = directory.resolve("data");

        int exitCode = Main.commandLine()
                .execute(
                        "bench",
                        workload.toString(),
                        "--report",
                        json.toString(),
                        "--cores",
                        "2",
                        "--data",
                        data.toString());

        JsonNode report = new ObjectMapper().readTree(json.toFile());
        assertThat(report.get("violation_counts").fieldNames())
                .toIterable()
                .as(report.get("violations").toString())
                .allMatch(kind -> kind.matches(KINDS_OF_LATENESS));
        if (TIMED || report.get("violation_counts").isEmpty()) {
            assertThat(report.get("violations")).isEmpty();
            assertThat(report.get("violation_counts")).isEmpty();
            assertThat(exitCode).isZero();
            assertThat(data).isEmptyDirectory();
        }
        assertThat(report.get("unanswered").asLong()).isZero();
        assertThat(report.get("sent").asLong()).isBetween(2_200L, 2_600L);
        assertThat(report.get("fills").asLong()).isPositive();
        assertThat(report.get("sessions_connected").asLong()).isEqualTo(20);
        assertThat(report.get("elections").asLong()).isPositive();
        assertThat(report.at("/faults/0/landed").asBoolean()).isTrue();
        assertThat(report.at("/latency_us/worst_second_p99").asLong()).isPositive();
        assertThat(report.at("/marketdata_lag_us/p99").asLong()).isPositive();
        assertThat(report.at("/dropcopy_lag_us/p99").asLong()).isPositive();
        assertThat(report.at("/withdrawals/paid").asLong()).isBetween(100L, 200L);
        assertThat(report.get("audience_connected").asLong()).isEqualTo(8);
        assertThat(report.get("layout").asText()).isEqualTo("compact");
        assertThat(report.get("settings").fieldNames())
                .toIterable()
                .containsExactly("initial_retention_s", "jvm_flags", "retain_messages", "warm_up_ms");
        assertThat(report.get("cpu_us_per_request").asDouble()).isPositive();
        assertThat(report.at("/busiest_threads/sequencer/share").asDouble()).isPositive();
        assertThat(report.at("/phases/0/quiet_half_latency_us/p99").asLong()).isPositive();
        assertThat(directory.resolve("smoke.html")).content().contains("kill leader");
        assertThat(ProcessHandle.current().children()).isEmpty();
    }

    @Test
    void aMiniatureOfTheTargetLosesAZoneAndMissesAMarkThatNothingCouldMeet(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
        String toml = Miniatures.toml("target")
                .replace("max_p99_ms = 25", "max_p99_ms = 0")
                .replace("rate = 6000", "rate = 1500");
        Path workload = Files.writeString(directory.resolve("target.toml"), toml);
        Path json = directory.resolve("target.json");

        int exitCode = Main.commandLine()
                .execute(
                        "bench",
                        workload.toString(),
                        "--report=" + json,
                        "--cores=2",
                        "--keep",
                        "--data=" + directory.resolve("data"));

        JsonNode report = new ObjectMapper().readTree(json.toFile());
        assertThat(report.get("violation_counts").fieldNames())
                .toIterable()
                .as(report.get("violations").toString())
                .allMatch(kind -> !TIMED && kind.matches(KINDS_OF_LATENESS));
        assertThat(report.get("unanswered").asLong()).isZero();
        assertThat(exitCode).isEqualTo(1);
        assertThat(report.get("missed")).extracting(JsonNode::asText).contains("max_p99_ms");
        assertThat(directory.resolve("target.html"))
                .content()
                .containsPattern((report.get("violations").isEmpty() ? "MISSED" : "")
                        + " target: .*% shed.*; missed .*max_p99_ms");
        assertThat(report.at("/faults/0/nodes").toString()).containsPattern("sequencer-(.).*matching-\\1");
        assertThat(report.get("elections").asLong()).isPositive();
        assertThat(report.get("sessions_connected").asLong()).isEqualTo(1_200);
        assertThat(report.get("executed").asLong())
                .isEqualTo(report.get("sent").asLong() - report.get("shed").asLong());
        assertThat(report.at("/traffic/mix/close").asDouble()).isPositive();
        assertThat(report.at("/latency_between_faults_us/p99").asLong()).isPositive();
        // Only 120 connected accounts are leveraged, so the rest are offline.
        assertThat(report.at("/liquidation_lag_us/sampled").asLong()).isGreaterThan(900);
        assertThat(report.at("/liquidation_lag_us/p50").asLong()).isPositive();
        try (Stream<Path> runs = Files.list(directory.resolve("data"))) {
            Path sequence = runs.findAny().orElseThrow().resolve("logs/sequence");
            assertThat(Comparison.of(sequence, 20_000).description())
                    .startsWith("The core and the model agree up to and including record 20,000.");
        }
    }
}
