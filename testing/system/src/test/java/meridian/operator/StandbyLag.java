package meridian.operator;

import static meridian.operator.TwoSites.EAST;
import static meridian.operator.TwoSites.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import meridian.operator.cluster.Await;
import meridian.operator.cluster.Cluster;
import meridian.operator.local.Launch;
import meridian.operator.local.Layout;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.config.ClusterLayout;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The measurement that testing/standby/lag makes. It is not among the tests of a build. */
class StandbyLag {
    private static final File ROOT = new File("../..");
    private static final long MOVE_AT = Long.getLong("standby.moveAt", 0);
    /** The benchmark uses the first operator's session. */
    private static final int OWN_OPERATOR = 99;

    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(100);

    @Test
    @Timeout(value = 1, unit = TimeUnit.HOURS)
    void theStandbyStaysWithinASecond(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
        ClusterLayout layout = Layout.COMPACT
                .in(directory)
                .nodes(NodeRole.ORDERS, Integer.getInteger("standby.frontEnds"))
                .set(Setting.WARM_UP_MS, Setting.WARM_UP_MS.defaultValue());
        try (TwoSites sites = new TwoSites(layout, Duration.ofMillis(80), Launch.supervised())) {
            sites.startUntilReady(EAST);
            sites.startUntilReady(WEST);
            if (MOVE_AT > 0) {
                sites.succeed(EAST, "open-session " + OWN_OPERATOR + " --kind operator");
            }
            Path log = directory.resolve("bench.log");
            Process bench = bench(sites.at(EAST).clusterFile(), log);
            Cluster cluster = sites.at(EAST).cluster();
            List<Long> lags = new ArrayList<>();
            CompletableFuture<String> move = null;
            for (; bench.isAlive(); Await.pause(SAMPLE_INTERVAL)) {
                lags.add(lagMillis(cluster, move != null && move.isDone() ? EAST : WEST));
                if (MOVE_AT > 0
                        && move == null
                        && cluster.status(cluster.node("east-relay-1")).sequence() >= MOVE_AT) {
                    move = CompletableFuture.supplyAsync(() -> move(sites));
                }
            }
            lags.sort(Comparator.naturalOrder());
            long worst = lags.get(lags.size() - 1);
            System.out.print((move == null ? "" : move.join()) + Files.readString(log));
            System.out.printf(
                    "In %d samples the standby was behind by %d ms at the median, %d ms at p99 and %d ms at worst.%n",
                    lags.size(), lags.get(lags.size() / 2), lags.get(lags.size() * 99 / 100), worst);

            if (move == null) {
                assertThat(bench.exitValue()).as("the benchmark's exit status").isZero();
            } else {
                requirePassApartFromTheMovesOwnSession(Files.readString(log));
            }
            assertThat(move != null).as("the venue has moved").isEqualTo(MOVE_AT > 0);
            assertThat(worst).isLessThan(1_000);
        }
    }

    /** The benchmark has no recording of that session, so its checker reports the first request and the first response. */
    private static void requirePassApartFromTheMovesOwnSession(String report) {
        assertThat(report)
                .containsPattern("Violations +MISSING_RESPONSE 1, REQUEST_INVENTED 1\\n")
                .containsPattern(" 0 unanswered, .* worst wait 1?\\d{1,3} ms");
        assertThat(report.lines().filter(line -> line.startsWith("VIOLATION")))
                .allMatch(line -> line.contains(" 1 of session " + OWN_OPERATOR + ","));
    }

    private static Process bench(Path clusterFile, Path log) throws IOException {
        List<String> command = new ArrayList<>(List.of("./meridian", "bench", "--cluster", clusterFile.toString()));
        command.addAll(List.of(System.getProperty("standby.bench").split(" ", -1)));
        return new ProcessBuilder(command)
                .directory(ROOT)
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
    }

    /** The age of the newest record that two of the site's three matching replicas have applied. An idle venue makes one every 100 ms. */
    private static long lagMillis(Cluster cluster, String site) {
        long askedMillis = System.currentTimeMillis();
        long[] times = cluster.statuses(cluster.site(site).firstWitnesses()).stream()
                .mapToLong(status -> status.number("sequence_time_ms"))
                .sorted()
                .toArray();
        return askedMillis - times[1];
    }

    private static String move(TwoSites sites) {
        long startMillis = System.currentTimeMillis();
        return sites.succeed(EAST, "move west --as " + OWN_OPERATOR) + "That took "
                + (System.currentTimeMillis() - startMillis) + " ms.\n";
    }
}
