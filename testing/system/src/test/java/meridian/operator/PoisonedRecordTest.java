package meridian.operator;

import static meridian.operator.SteadyTrading.whileBobTrades;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import meridian.client.Order;
import meridian.client.TraderClient;
import meridian.operator.cluster.Await;
import meridian.operator.local.Distribution;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalCluster;
import meridian.operator.venue.ExampleVenue;
import meridian.operator.venue.Venue;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.protocol.sbe.Side;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/runbooks/poisoned-record.md on real processes. */
class PoisonedRecordTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final Order FATAL = Order.limit(1, Side.Buy, 5_900_000, PlantedBug.FATAL_QUANTITY);

    private Distribution faulty;
    private LocalCluster cluster;

    @BeforeEach
    void start(@TempDir Path directory, @TempDir Path classes) throws IOException {
        faulty = PlantedBug.buildIn(classes);
        ClusterLayout layout = new ClusterLayout(directory)
                .nodes(NodeRole.SEQUENCER, 1)
                .nodes(NodeRole.RELAY, 1)
                .nodes(NodeRole.HISTORY, 1)
                .nodes(Set.of(NodeRole.MATCHING, NodeRole.GATEWAY), 3)
                .nodes(Set.of(NodeRole.RISK, NodeRole.SNAPSHOTTER), 1)
                .nodes(Set.of(NodeRole.ORDERS, NodeRole.QUERIES), 1);
        cluster = LocalCluster.create(
                layout, node -> Launch.supervised().with(faulty).withFlags("-XX:TieredStopAtLevel=1"));
        cluster.form(Set.of());
        cluster.awaitReady(Duration.ofMinutes(3));
        ExampleVenue.seed(cluster.venue());
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void anOperatorRejectsEachRecordAndEveryReplayAgrees() {
        whileBobTrades(cluster, () -> {
            try (TraderClient alice = cluster.venue().as(ExampleVenue.ALICE).trader(response -> {})) {
                List<CompletableFuture<?>> orders = List.of(alice.place(FATAL), alice.place(FATAL));
                long first = awaitHaltAfter(0);
                Await.until(
                        "the front end to say so",
                        PATIENCE,
                        () -> Await.unless(
                                meridian("status").contains("trading is halted at record " + first), "it does not"));
                assertThat(meridian("status"))
                        .contains(
                                "record " + first
                                        + ", a request of session 11, throws java.lang.ArithmeticException: planted",
                                "Trading is halted at record " + first);
                assertThat(cluster.cluster().node("matching-1").directory().resolve("poisoned"))
                        .isDirectoryContaining("glob:**.txt");
                assertThat(reject(first - 1)).contains("nothing was done", "it is not halted at");

                restart(cluster.config().replicas(), faulty);
                awaitHaltAfter(0);
                assertThat(reject(first)).contains("is rejected");
                assertThat(reject(awaitHaltAfter(first))).contains("is rejected");

                assertThat(orders)
                        .allSatisfy(order -> assertThat(order)
                                .failsWithin(PATIENCE)
                                .withThrowableThat()
                                .withMessageContaining("RejectedByOperator"));
                cluster.awaitReady(PATIENCE);
            }
        });
        expectAgreementWithAReplay();
        meridian("backup --to " + cluster.directory().resolve("backup"));
        assertThat(meridian("restore --verify --from " + cluster.directory().resolve("backup")))
                .contains("The venue's witnesses had that hash");

        expectTheHistoryToFollow();

        // These do not throw, and have no files that would warn them.
        List<NodeConfig> replicas = cluster.config().replicas();
        replicas.forEach(node -> cluster.process(node.name()).kill());
        replicas.forEach(node -> cluster.wipe(node.name()));
        restart(replicas, Distribution.current());
        cluster.awaitReady(PATIENCE);
        assertThat(meridian("account")).contains(" 0 open orders");
        cluster.wipe("history-1");
        cluster.start("history-1", Distribution.current());
        expectTheHistoryToFollow();
        expectAgreementWithAReplay();
    }

    @Test
    void aMendedBinaryAppliesTheRecordWhichThenCannotBeRejected() {
        whileBobTrades(cluster, () -> {
            try (TraderClient alice = cluster.venue().as(ExampleVenue.ALICE).trader(response -> {})) {
                CompletableFuture<?> order = alice.place(FATAL);
                awaitHaltAfter(0);

                restart(cluster.config().replicas(), Distribution.current());
                restart(cluster.config().nodes(NodeRole.HISTORY), Distribution.current());

                assertThat(order).succeedsWithin(PATIENCE);
                cluster.awaitReady(PATIENCE);
            }
        });
        expectAgreementWithAReplay();

        restart(cluster.config().replicas(), faulty);
        assertThat(reject(awaitHaltAfter(0))).contains("nothing was done", "been certified");
    }

    @Test
    void aRecordCanBeRejectedAlthoughMostWitnessesDiedBeforeTheyReachedIt() {
        List<NodeConfig> witnesses = cluster.config().nodes(NodeRole.MATCHING);
        try (TraderClient alice = cluster.venue().as(ExampleVenue.ALICE).trader(response -> {})) {
            Venue.outcome(alice.massCancel(0));
            witnesses.subList(0, 2).forEach(node -> cluster.process(node.name()).pause());
            var unused = alice.place(FATAL);
            Await.until(
                    "the third to halt",
                    PATIENCE,
                    () -> Await.unless(
                            cluster.cluster().status(witnesses.get(2)).number("halted_at") > 0, "it has not"));
            restart(witnesses.subList(0, 2), faulty);

            assertThat(reject(awaitHaltAfter(0))).contains("is rejected");
        }
    }

    @Test
    void tradingResumesAfterARejectedLoginLogoutAndTimeline() {
        long login;
        try (TraderClient first = logInWithCancelOnDisconnect(70)) {
            Venue.outcome(first.massCancel(0));
            var second = CompletableFuture.supplyAsync(() -> meridian("cancel --whole-account --take-over -s 70"));
            login = rejectNext(0, "a login of session 70");
            assertThat(second).succeedsWithin(PATIENCE);
        }
        expectAliceToTrade();

        try (TraderClient leaving = logInWithCancelOnDisconnect(71)) {
            Venue.outcome(leaving.massCancel(0));
        }
        long logout = rejectNext(login, "a logout of session 71");
        expectAliceToTrade();

        restart(cluster.config().nodes(), faulty);
        awaitHaltAfter(logout);
        assertThat(meridian("upgrade")).contains("poisoned-record.md");
        rejectNext(logout, "the start of a timeline");
        expectAliceToTrade();
        expectAgreementWithAReplay();
    }

    private TraderClient logInWithCancelOnDisconnect(int session) {
        Shell.succeed(cluster.directory(), "open-session " + session + " --account 11 --cancel-on-disconnect");
        return cluster.venue().as(session).trader(response -> {});
    }

    private long rejectNext(long after, String what) {
        long sequence = awaitHaltAfter(after);
        assertThat(meridian("status")).contains(what + ", throws");
        assertThat(reject(sequence)).contains("is rejected");
        return sequence;
    }

    private void expectAliceToTrade() {
        cluster.awaitReady(PATIENCE);
        Shell.succeed(cluster.directory(), "order buy 0.01 BTC-USD 59000");
    }

    private long awaitHaltAfter(long sequence) {
        return Await.found("every replica to halt", PATIENCE, "some have not", () -> {
            List<Long> halts = cluster.cluster().statuses(cluster.config().replicas()).stream()
                    .map(status -> status.text("objection_to_rejecting").contains("still reading")
                            ? 0
                            : status.number("halted_at"))
                    .distinct()
                    .toList();
            return halts.stream()
                    .filter(halt -> halts.size() == 1 && halt > sequence)
                    .findAny();
        });
    }

    private void restart(List<NodeConfig> nodes, Distribution build) {
        nodes.forEach(node -> cluster.process(node.name()).kill());
        nodes.forEach(node -> cluster.start(node.name(), build));
    }

    private void expectAgreementWithAReplay() {
        assertThat(meridian("hashes --replay")).contains("(replayed here)", "all that answered agree");
    }

    private void expectTheHistoryToFollow() {
        long head = cluster.venue().presentSequence();
        NodeConfig history = cluster.cluster().node("history-1");
        Await.until(
                "the history",
                PATIENCE,
                () -> Await.unless(cluster.cluster().status(history).sequence() >= head, "it is behind"));
    }

    private String reject(long sequence) {
        return meridian("reject-record " + sequence + " --reason planted");
    }

    private String meridian(String command) {
        return Shell.on(cluster.directory(), command).output();
    }
}
