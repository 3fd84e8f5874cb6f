package meridian.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import meridian.core.Core;
import meridian.operator.cluster.Await;
import meridian.operator.history.Past;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalCluster;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.protocol.Credential;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** The commands on whose word an operator stops a node or goes on with a runbook say only what they know. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class MaintenanceTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private LocalCluster cluster;

    @BeforeAll
    void start(@TempDir Path directory) {
        ClusterLayout layout = new ClusterLayout(directory)
                .nodes(NodeRole.SEQUENCER, 1)
                .nodes(NodeRole.RELAY, 1)
                .nodes(Set.of(NodeRole.MATCHING, NodeRole.GATEWAY), 3)
                .nodes(NodeRole.SNAPSHOTTER, 1)
                .nodes(NodeRole.ORDERS, 2);
        cluster = LocalCluster.create(layout, node -> Launch.supervised().withFlags("-XX:TieredStopAtLevel=1"));
        cluster.form(Set.of());
    }

    @BeforeEach
    void nothingIsDrained() {
        for (String name : List.of("orders-1", "orders-2", "matching-3")) {
            eventually("drain --undo " + name);
        }
        cluster.awaitReady(PATIENCE);
    }

    @AfterAll
    void stop() {
        cluster.close();
    }

    @Test
    void aWitnessThatWasToldItMayStopIsNotCountedOn() {
        succeed("drain matching-1");

        assertThat(refusal("ready-to-stop matching-2")).contains("matching-1: has been drained");
        assertThat(refusal("drain matching-2 --timeout 1")).contains("matching-1: has been drained");
        assertThat(refusal("await-ready matching-1 --timeout 1")).contains("has been drained");

        cluster.process("matching-1").stop();
        cluster.start("matching-1");
        succeed("await-ready matching-1");
        succeed("drain matching-2");
        succeed("drain --undo matching-2");
    }

    @Test
    void ofTwoFrontEndsDrainedAtOnceOneStaysOpen() {
        List<CompletableFuture<Shell.Result>> drains = Stream.of("orders-1", "orders-2")
                .map(name -> CompletableFuture.supplyAsync(
                        () -> Shell.on(cluster.directory(), "drain " + name + " --timeout 5"),
                        task -> new Thread(task).start()))
                .toList();

        assertThat(drains.stream().map(CompletableFuture::join).filter(drain -> drain.status() == 0))
                .hasSizeLessThan(2);
        cluster.venue().operator().close();
    }

    @Test
    void readdressCountsANodeThatItCouldNotAsk() {
        cluster.process("snapshotter-1").pause();
        try {
            assertThat(refusal("readdress"))
                    .contains("snapshotter-1 does not answer")
                    .doesNotContain(" 0 have not");
            assertThat(eventually("readdress --down snapshotter-1")).contains(" 0 have not");
        } finally {
            cluster.process("snapshotter-1").resume();
        }
    }

    @Test
    void oneWitnessesHashIsNoAgreement() throws IOException {
        Path outOfReach = fileThatMisses("matching-1", "matching-2");

        Shell.Result hashes = Shell.on(outOfReach, "hashes");

        assertThat(hashes.status()).as(hashes.output()).isNotZero();
        assertThat(hashes.output()).doesNotContain("agree");
        assertThat(eventually("hashes")).contains("all that answered agree");
    }

    @Test
    void goingBelowThreeWitnessesMustBeAskedFor() {
        assertThat(refusal("witness --remove matching-3")).contains("--fewer-than-three");
    }

    @Test
    void removingANodeThatIsNoWitnessDoesNotSayThatItWasOne() {
        assertThat(eventually("witness --remove snapshotter-1"))
                .contains("snapshotter-1 was not a witness", "Witnesses: matching-1, matching-2, matching-3")
                .doesNotContain("no longer");
    }

    @Test
    void aWitnessThatWasSilentWhenToldItMayStopIsNotCountedOnEither() throws IOException {
        Shell.succeed(fileThatMisses("matching-1"), "drain matching-1");

        assertThat(Shell.on(cluster.directory(), "ready-to-stop matching-2").output())
                .contains("matching-1: has been drained");
        assertThat(refusal("drain matching-2 --timeout 1")).contains("matching-1: has been drained");
        assertThat(refusal("await-ready matching-1 --timeout 1")).contains("has been drained");

        succeed("drain --undo matching-1");
        eventually("ready-to-stop matching-2");
    }

    @Test
    void theClaimOnANodeThatWasDownEndsWhenItHasStartedAndBeenAwaited() {
        cluster.process("matching-3").kill();
        succeed("drain matching-3");

        cluster.start("matching-3");

        succeed("await-ready matching-3");
        eventually("ready-to-stop matching-2");
    }

    /** Whoever drained it has yet to stop it. */
    @Test
    void aDrainedWitnessThatCrashesAndComesBackIsNotCountedOn() {
        succeed("drain matching-3");

        cluster.process("matching-3").kill();
        cluster.start("matching-3");
        cluster.awaitReady(PATIENCE);

        assertThat(Shell.on(cluster.directory(), "ready-to-stop matching-2").output())
                .contains("matching-3: has been drained");
        succeed("await-ready matching-3");
        eventually("ready-to-stop matching-2");
    }

    @Test
    void aClaimEndsAlthoughAnotherNodeWasSilentJustThen() throws IOException {
        succeed("drain matching-3");
        cluster.process("matching-3").kill();
        cluster.start("matching-3");
        cluster.awaitReady(PATIENCE);

        Shell.succeed(fileThatMisses("snapshotter-1"), "await-ready matching-3");

        assertThat(Shell.on(cluster.directory(), "ready-to-stop matching-2").output())
                .doesNotContain("has been drained");
    }

    @Test
    void norIsOneThatWasDownWhenItWasDrained() {
        cluster.process("matching-3").kill();
        succeed("drain matching-3");

        cluster.start("matching-3");
        cluster.awaitReady(PATIENCE);

        assertThat(refusal("ready-to-stop matching-2")).contains("matching-3: has been drained");
        succeed("await-ready matching-3");
        eventually("ready-to-stop matching-2");
    }

    @Test
    void norIsOneThatCouldNotWriteItsClaim() throws IOException {
        Path obstacle = Files.createDirectory(
                cluster.cluster().node("matching-3").directory().resolve("drained.new"));
        succeed("drain matching-3");
        Files.delete(obstacle);

        cluster.process("matching-3").kill();
        cluster.start("matching-3");
        cluster.awaitReady(PATIENCE);

        assertThat(refusal("ready-to-stop matching-2")).contains("matching-3: has been drained");
        succeed("drain --undo matching-3");
        eventually("ready-to-stop matching-2");
    }

    /** The first one's await-ready would end both claims, with the second one's stop still to come. */
    @Test
    void aNodeIsDrainedForOneCommandAtATime() {
        succeed("drain matching-3");

        assertThat(refusal("drain matching-3 --timeout 1")).contains("has been drained");

        assertThat(refusal("ready-to-stop matching-2")).contains("matching-3: has been drained");
        succeed("drain --undo matching-3");
        eventually("ready-to-stop matching-2");
    }

    @Test
    void evenWhileItIsDownForTheFirstOnesRestart() {
        succeed("drain matching-3");
        cluster.process("matching-3").stop();
        try {
            assertThat(refusal("drain matching-3 --timeout 1")).contains("has been drained");
        } finally {
            cluster.start("matching-3");
        }

        succeed("await-ready matching-3");
        succeed("drain matching-3");
        succeed("drain --undo matching-3");
    }

    @Test
    void theDrainOfANodeThatIsDownCanBeUndoneAndStaysSo() {
        succeed("drain matching-3");
        cluster.process("matching-3").kill();
        try {
            assertThat(succeed("drain --undo matching-3")).contains("has ended", "does not answer");
        } finally {
            cluster.start("matching-3");
        }

        cluster.awaitReady(PATIENCE);
        assertThat(Shell.on(cluster.directory(), "ready-to-stop matching-2").output())
                .doesNotContain("has been drained");
    }

    /** That one answers until it is first told to do something. */
    @Test
    void aDrainGoesOnWithoutANodeThatStopsJustAsItIsTold() throws IOException {
        Shell.Result drain = besideOneThatDoesNothing("snapshotter-1", true, "drain matching-3");

        assertThat(drain.status()).as(drain.output()).isZero();
        assertThat(refusal("ready-to-stop matching-2")).contains("matching-3: has been drained");
    }

    @Test
    void aFrontEndThatStaysClosedIsNotSaidToBeBackInService() throws IOException {
        succeed("drain orders-1");

        for (int attempt = 0; attempt < 2; attempt++) {
            Shell.Result undo = besideOneThatDoesNothing("orders-1", false, "drain --undo orders-1");
            assertThat(undo.output()).doesNotContain("back in service");
            assertThat(undo.status()).isNotZero();
        }

        succeed("drain --undo orders-1");
        succeed("await-ready orders-1");
    }

    @Test
    void aPasswordCanBeChangedAlthoughTheClusterHasNoFrontEndForQueries() {
        succeed("open-account 7");
        succeed("open-session 7 --account 7");

        assertThat(succeed("change-password 7")).contains("has a new password");
    }

    @Test
    void aTradersNewPasswordGetsNoSlowHashAlthoughNoQueryIsAnswered() {
        succeed("open-account 8");
        succeed("open-session 8 --account 8");

        succeed("change-password 8");

        try (Past past = new Past(cluster.cluster())) {
            Core core = past.coreAt(
                    cluster.venue().presentSequence(), (channel, key, number, message, offset, length) -> {});
            assertThat(Credential.isSlow(core.session(8).credential()))
                    .as("the trader's hash is slow")
                    .isFalse();
        }
    }

    /** Gives a command while a stand-in for that node repeats its present status, and hangs up on every action. */
    private Shell.Result besideOneThatDoesNothing(String name, boolean stopsWhenTold, String command)
            throws IOException {
        NodeConfig node = cluster.cluster().node(name);
        byte[] status = cluster.cluster().status(node).json().toString().getBytes(UTF_8);
        AtomicBoolean told = new AtomicBoolean();
        HttpServer standIn = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        standIn.createContext("/", exchange -> {
            try (exchange) {
                if (exchange.getRequestMethod().equals("POST")) {
                    told.set(true);
                } else if (!(stopsWhenTold && told.get())) {
                    exchange.sendResponseHeaders(200, status.length);
                    exchange.getResponseBody().write(status);
                }
            }
        });
        standIn.start();
        try {
            String file = Files.readString(cluster.clusterFile())
                    .replace(
                            "port = " + node.port() + "\n",
                            "port = " + standIn.getAddress().getPort() + "\n");
            Shell.Result result = Shell.on(Files.writeString(cluster.directory().resolve("other.toml"), file), command);
            assertThat(told).as(result.output()).isTrue();
            return result;
        } finally {
            standIn.stop(0);
        }
    }

    @Test
    void theWitnessesAreNotChangedToASetThatNeedsADrainedOne() {
        succeed("drain matching-3");
        Shell.Result change = Shell.on(cluster.directory(), "witness --remove matching-1 --fewer-than-three");
        succeed("drain --undo matching-3");
        if (change.status() == 0) {
            eventually("witness --add matching-1");
        }

        assertThat(change.output()).contains("only 1 of the 2 witnesses", "matching-3: has been drained");
    }

    /** A cluster file in which these nodes have ports where nothing listens. */
    private Path fileThatMisses(String... names) throws IOException {
        String text = Files.readString(cluster.clusterFile());
        int unusedPort = 1;
        for (String name : names) {
            text = text.replace("port = " + cluster.cluster().node(name).port() + "\n", "port = " + unusedPort + "\n");
            unusedPort += 10;
        }
        return Files.writeString(cluster.directory().resolve("other.toml"), text);
    }

    private String succeed(String command) {
        return Shell.succeed(cluster.directory(), command);
    }

    /** For a command that a node's slow answer may rightly fail. */
    private String eventually(String command) {
        return Await.found(
                command,
                PATIENCE,
                "it fails",
                () -> Stream.of(Shell.on(cluster.directory(), command))
                        .filter(result -> result.status() == 0)
                        .map(Shell.Result::output)
                        .findAny());
    }

    private String refusal(String command) {
        Shell.Result result = Shell.on(cluster.directory(), command);
        assertThat(result.status()).as(result.output()).isNotZero();
        return result.output();
    }
}
