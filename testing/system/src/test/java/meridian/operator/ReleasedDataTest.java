package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import meridian.client.Response;
import meridian.client.TraderClient;
import meridian.operator.cluster.Await;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalCluster;
import meridian.operator.venue.ExampleVenue;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.config.ClusterFile;
import meridian.platform.config.FreePorts;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The files that each release left when it was killed must open whole. testing/upgrade/record-sample says what was traded. */
class ReleasedDataTest {
    private static final Duration PATIENCE = Duration.ofMinutes(3);
    private static final long BOBS_PRICE = 5_432_100;
    private static final Pattern SILENT_PEER =
            Pattern.compile("at (\\d+): snapshot_unusable: .*TimeoutException: the peer did not answer");

    static List<Path> samples() throws IOException {
        try (Stream<Path> files = Files.list(Path.of("../../testing/upgrade/samples"))) {
            return files.sorted().toList();
        }
    }

    @ParameterizedTest
    @MethodSource("samples")
    @Timeout(600)
    void theVenueGoesOnFromItsSample(Path sample, @TempDir Path directory) throws IOException {
        Properties recorded = unpack(sample, directory);
        assertThat(Shell.succeed(directory, "restore --verify --from " + directory.resolve("backup")))
                .contains("The backup is sound");
        try (LocalCluster cluster =
                LocalCluster.attach(directory, node -> Launch.supervised().withFlags("-XX:TieredStopAtLevel=1"))) {
            cluster.config().nodes().forEach(node -> cluster.start(node.name()));
            cluster.awaitReady(PATIENCE);

            assertThat(Shell.succeed(directory, "hashes --replay --at " + recorded.getProperty("sequence")))
                    .containsPattern("\\(replayed here\\) +" + recorded.getProperty("chain"));
            assertThat(Shell.succeed(directory, "reference sample-deposit")).containsPattern("4,?711");
            assertThat(Shell.succeed(directory, "fills " + ExampleVenue.ALICE)).contains("BTC-USD", "BTC-PERP");
            expectAlicesFillsAgain(cluster);
            expectBobsOrderToRest(cluster);
            assertThat(Shell.succeed(directory, "hashes --replay")).contains("all that answered agree");
            for (NodeConfig node : cluster.config().nodes()) {
                expectNoBadFileIn(Files.readString(cluster.process(node.name()).log()));
            }
        }
    }

    /** A peer that is slow to answer says nothing about a snapshot, provided that the node then loads that same one. */
    private static void expectNoBadFileIn(String log) {
        SILENT_PEER
                .matcher(log)
                .results()
                .forEach(silence -> assertThat(log.substring(silence.end()))
                        .containsPattern("following from " + silence.group(1) + "\\b"));
        assertThat(SILENT_PEER.matcher(log).replaceAll(""))
                .doesNotContain(": fence: ", ": diverged: ", "damage", "_unusable", "_unreadable");
    }

    /** The first two are from before the snapshot, so only the archive has them. */
    private static void expectAlicesFillsAgain(LocalCluster cluster) {
        List<Response> heard = new CopyOnWriteArrayList<>();
        try (TraderClient alice = cluster.venue().as(ExampleVenue.ALICE).trader(1, heard::add)) {
            assertThat(alice.massCancel(0)).succeedsWithin(PATIENCE);
        }
        assertThat(heard.stream()
                        .filter(Response.OrderFilled.class::isInstance)
                        .map(Response.OrderFilled.class::cast)
                        .mapToLong(Response.OrderFilled::quantity)
                        .sum())
                .isEqualTo(3_000_000);
    }

    private static void expectBobsOrderToRest(LocalCluster cluster) {
        List<Response> heard = new CopyOnWriteArrayList<>();
        try (TraderClient bob = cluster.venue().as(ExampleVenue.BOB).trader(1, heard::add)) {
            Response.OrderAccepted resting =
                    Await.found("Bob's order", PATIENCE, "he has not heard of it", () -> acceptanceIn(heard));
            assertThat(bob.cancel(resting.clientOrderId())).succeedsWithin(PATIENCE);
        }
    }

    private static Optional<Response.OrderAccepted> acceptanceIn(List<Response> heard) {
        return heard.stream()
                .filter(Response.OrderAccepted.class::isInstance)
                .map(Response.OrderAccepted.class::cast)
                .filter(accepted -> accepted.price() == BOBS_PRICE)
                .findFirst();
    }

    /** Gives its nodes ports that are free here. */
    private static Properties unpack(Path sample, Path directory) throws IOException {
        Process tar = new ProcessBuilder("tar", "-xf", sample.toString(), "-C", directory.toString())
                .inheritIO()
                .start();
        assertThat(tar.onExit().join().exitValue()).isZero();
        Path file = directory.resolve(LocalCluster.CLUSTER_FILE);
        ClusterConfig old = ClusterFile.read(file);
        List<NodeConfig> moved = old.nodes().stream()
                .map(node -> new NodeConfig(
                        node.id(), node.name(), node.roles(), node.host(), FreePorts.next(), node.directory()))
                .toList();
        ClusterFile.write(
                new ClusterConfig(old.name(), old.operatorCredential(), moved, old.settings(), old.keys(), old.id()),
                file);
        Properties recorded = new Properties();
        try (Reader reader = Files.newBufferedReader(directory.resolve("sample.properties"))) {
            recorded.load(reader);
        }
        return recorded;
    }
}
