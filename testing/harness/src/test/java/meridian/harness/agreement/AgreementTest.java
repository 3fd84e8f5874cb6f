package meridian.harness.agreement;

import static meridian.harness.agreement.RunningVenue.BITCOIN;
import static meridian.harness.agreement.RunningVenue.PATIENCE;
import static meridian.harness.agreement.RunningVenue.quietBid;
import static meridian.operator.venue.ExampleVenue.ALICE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import meridian.client.Order;
import meridian.client.Response;
import meridian.client.SessionConfig;
import meridian.client.TraderClient;
import meridian.operator.local.Layout;
import meridian.operator.venue.Venue;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.protocol.sbe.Side;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Damages replicas of a running cluster, and looks at what clients and operators then see. */
@Tag("slow")
class AgreementTest {
    private static RunningVenue venue;

    @BeforeAll
    static void start(@TempDir Path directory) {
        venue = new RunningVenue(Layout.SPREAD
                .withTwoFrontEnds(directory)
                .nodes(NodeRole.MATCHING, 4)
                .nodes(NodeRole.RISK, 1)
                .nodes(NodeRole.MARKETDATA, 0)
                .nodes(NodeRole.DROPCOPY, 0)
                .set(Setting.SEGMENT_MB, 1)
                .set(Setting.SNAPSHOT_EVERY_MESSAGES, 20_000)
                .set(Setting.INITIAL_RETENTION_S, 1)
                .set(Setting.RETAIN_MESSAGES, 30_000));
    }

    @AfterAll
    static void stop() {
        venue.close();
    }

    @AfterEach
    void everyReplicaAgreesAgain() {
        venue.awaitReady();
        assertThat(venue.meridian(0, "hashes", "--replay"))
                .contains("all that answered agree")
                .doesNotContain(" - ");
    }

    @Test
    void aWitnessThatIsCutOffDoesNotCountAsReady() {
        venue.fault("matching-2", "isolate", Map.of("on", true));
        try {
            venue.await(
                    "matching-2 to notice", () -> !venue.status("matching-2").ready());
        } finally {
            venue.fault("matching-2", "isolate", Map.of("on", false));
        }
    }

    @Test
    void aCorruptedBalanceIsNeverReportedAndTheEvidenceNamesIt() throws IOException {
        var before =
                venue.cluster.venue().query(client -> client.account(ALICE)).balances();

        venue.fault("risk-1", "corrupt", Map.of("record", "balance " + ALICE + "/3", "field", "balance"));

        assertThat(venue.cluster.venue().query(client -> client.account(ALICE)).balances())
                .isEqualTo(before);
        venue.awaitFenceAndRebuild("risk-1");
        Path kept = venue.directory("risk-1").resolve("evidence");
        venue.await("the evidence", () -> Files.exists(kept) && kept.toFile().list().length > 0);
        try (Stream<Path> evidence = Files.list(kept)) {
            assertThat(venue.meridian(
                            1, "replay", "--diff", evidence.findFirst().orElseThrow()))
                    .contains("- balance 11/3", "+ balance 11/3", "2 lines differ");
        }
        assertThat(venue.meridian(
                        0,
                        "replay",
                        "--from",
                        Math.max(1, venue.status("risk-1").sequence() - 2_000)))
                .contains("Fence firstDivergentSequence=");
    }

    @Test
    void aCorruptedResponseIsNeverReplayed() {
        List<Response> heard = new CopyOnWriteArrayList<>();
        Response.OrderAccepted accepted;
        try (TraderClient alice = venue.trader(ALICE)) {
            accepted = Venue.outcome(alice.place(quietBid(10)));
            venue.await(
                    "both gateways to have it",
                    () -> venue.status("gateway-1").number("certified") >= accepted.sequence());
            venue.fault("gateway-1", "corrupt", Map.of("what", "output", "session", ALICE));
        }

        venue.cluster.process("gateway-2").kill(); // So that the front ends can ask only the one that was corrupted.
        SessionConfig resuming = new SessionConfig(
                        venue.cluster.cluster().addresses(NodeRole.ORDERS),
                        ALICE,
                        venue.cluster.passwords().of(ALICE))
                .resumingFrom(accepted.header().number());
        try (TraderClient alice = TraderClient.connect(resuming, PATIENCE, heard::add)) {
            assertThat(heard.get(0)).isEqualTo(accepted);
        } finally {
            venue.cluster.start("gateway-2");
        }
        assertThat(venue.awaitFenceAndRebuild("gateway-1").path("reason").asText())
                .contains("retained output");
    }

    @Test
    void withoutAMajorityOfWitnessesNothingIsSaidUntilTheyHaveReplayed() {
        try (TraderClient alice = venue.trader(ALICE)) {
            venue.cluster.wipe("matching-2");
            venue.cluster.wipe("matching-3");

            CompletableFuture<Response.OrderAccepted> order = alice.place(quietBid(10));
            venue.await("the alarm", () -> venue.status("matching-1").number("uncertified") == 1);
            assertThat(order).isNotDone();

            venue.cluster.start("matching-2");
            venue.cluster.start("matching-3");
            venue.awaitReady();
            assertThat(Venue.outcome(order).quantity()).isEqualTo(quietBid(10).quantity());
        }
    }

    @Test
    void aWitnessIsReplacedWhileTrading() {
        int retiring = venue.cluster.cluster().node("matching-1").id();
        int joining = venue.cluster.cluster().node("matching-4").id();
        venue.cluster.venue().request(operator -> operator.setWitness(joining, true));
        venue.cluster.venue().request(operator -> operator.setWitness(retiring, false));

        // Only the newcomer can now make up a majority.
        venue.cluster.process("matching-1").kill();
        venue.cluster.process("matching-2").kill();
        try {
            venue.churn(100);
        } finally {
            venue.cluster.start("matching-1");
            venue.cluster.start("matching-2");
        }
        venue.awaitReady();
        venue.cluster.venue().request(operator -> operator.setWitness(retiring, true));
        venue.cluster.venue().request(operator -> operator.setWitness(joining, false));
    }

    @Test
    void historyIsDroppedBehindSnapshotsAndADamagedOneIsReplaced() throws IOException {
        venue.flood(10_000);
        venue.await("history to be dropped", () -> {
            venue.churn(10_000);
            return venue.status("relay-1").number("stream_oldest") > 1
                    && venue.status("relay-2").number("stream_oldest") > 1;
        });
        assertThat(venue.meridian(1, "replay", "--from", 1, "--to", 5)).contains("no longer online");

        Path newest;
        try (Stream<Path> files = Files.list(venue.directory("snapshotter-1").resolve("snapshots"))) {
            newest = files.filter(file -> file.toString().endsWith(".snapshot"))
                    .max(Comparator.naturalOrder())
                    .orElseThrow();
        }
        byte[] sound = Files.readAllBytes(newest);
        byte[] damaged = sound.clone();
        damaged[damaged.length / 2] ^= 1;
        Files.write(newest, damaged);

        venue.cluster.wipe("matching-4");
        venue.cluster.start("matching-4");
        venue.awaitEvent("snapshotter-1", "snapshot_damaged");
        venue.await("a new copy", () -> Files.exists(newest));
        assertThat(newest).hasBinaryContent(sound);
    }

    @Test
    void anOrderCanBeFollowedThroughItsLife() {
        long orderId;
        try (TraderClient alice = venue.trader(ALICE)) {
            Response.OrderAccepted order =
                    Venue.outcome(alice.place(Order.limit(BITCOIN, Side.Sell, 6_000_000, 300_000)));
            orderId = order.orderId();
            try (TraderClient bob = venue.trader(ALICE + 1)) {
                Venue.outcome(bob.place(Order.market(BITCOIN, Side.Buy, 100_000)));
            }
            Venue.outcome(alice.cancel(order.orderRef()));
        }

        assertThat(venue.meridian(0, "replay", "--order", orderId))
                .containsSubsequence(
                        "NewOrder",
                        "OrderAccepted",
                        "BookTrade",
                        "OrderFilled",
                        "openQuantity=200000",
                        "CancelOrder",
                        "OrderCancelled",
                        "finished")
                .doesNotContain("to session 12");
    }
}
