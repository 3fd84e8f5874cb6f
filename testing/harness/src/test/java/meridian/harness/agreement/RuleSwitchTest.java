package meridian.harness.agreement;

import static meridian.harness.agreement.RunningVenue.QUIET_PRICE;
import static meridian.harness.agreement.RunningVenue.quietBid;
import static meridian.harness.agreement.RunningVenue.satoshis;
import static meridian.operator.venue.ExampleVenue.ALICE;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import meridian.client.OperatorClient;
import meridian.client.Response;
import meridian.client.TraderClient;
import meridian.operator.local.Layout;
import meridian.operator.venue.Venue;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Rules change at one number on a running cluster, whatever else goes wrong at that moment. */
@Tag("slow")
class RuleSwitchTest {
    private static RunningVenue venue;

    @BeforeAll
    static void start(@TempDir Path directory) {
        venue = new RunningVenue(Layout.SPREAD
                .withTwoFrontEnds(directory)
                .nodes(NodeRole.GATEWAY, 3)
                .nodes(NodeRole.RISK, 1)
                .nodes(NodeRole.MARKETDATA, 0)
                .nodes(NodeRole.DROPCOPY, 0)
                .nodes(NodeRole.SNAPSHOTTER, 1)
                .set(Setting.INITIAL_RULES, 1));
    }

    @AfterAll
    static void stop() {
        venue.close();
    }

    @AfterEach
    void backToTheOldRules() {
        venue.awaitReady();
        venue.cluster.venue().request(operator -> operator.activate(1));
    }

    @Test
    void replicasThatSwitchOneRecordEarlyOrLateAreFencedAtThatRecord() {
        List<Response.OrderReplaced> replaces = new CopyOnWriteArrayList<>();
        AtomicBoolean trading = new AtomicBoolean(true);
        CompletableFuture<Void> trader = CompletableFuture.runAsync(() -> {
            try (TraderClient alice = venue.trader(ALICE)) {
                long orderRef = Venue.outcome(alice.place(quietBid(100_000))).orderRef();
                for (long quantity = 99_999; trading.get(); quantity--) {
                    replaces.add((Response.OrderReplaced)
                            Venue.outcome(alice.replace(orderRef, QUIET_PRICE, satoshis(quantity))));
                }
            }
        });
        venue.await("some trading", () -> replaces.size() > 10);
        venue.fault("gateway-1", "switch_offset", Map.of("by", -1));
        venue.fault("gateway-2", "switch_offset", Map.of("by", 1));

        long switchedAt = venue.cluster.venue().request(operator -> operator.activate(2));

        assertThat(venue.awaitFenceAndRebuild("gateway-1")
                        .path("first_divergent_seq")
                        .asLong())
                .isEqualTo(switchedAt - 1);
        assertThat(venue.awaitFenceAndRebuild("gateway-2")
                        .path("first_divergent_seq")
                        .asLong())
                .isEqualTo(switchedAt);
        trading.set(false);
        trader.join();
        assertThat(replaces).allMatch(replace -> replace.keptPlace() == replace.sequence() > switchedAt);
        assertThat(replaces).anyMatch(Response.OrderReplaced::keptPlace);
    }

    @Test
    void aWrongWitnessThatNoMajorityCanOutvoteIsFencedByItsOwnReplay() {
        venue.cluster.process("matching-3").kill();
        venue.fault("matching-2", "switch_offset", Map.of("by", 1));

        long switchedAt = venue.cluster.venue().request(operator -> operator.activate(2));

        assertThat(venue.awaitFenceAndRebuild("matching-2")
                        .path("first_divergent_seq")
                        .asLong())
                .isLessThanOrEqualTo(switchedAt);
        venue.cluster.start("matching-3");
        venue.awaitReady();
        assertThat(venue.status("matching-1").number("times_fenced")).isZero();
    }

    @Test
    void anActivationInFlightWhenTheLeaderDiesSwitchesOnce() {
        long from = venue.status("relay-1").sequence();
        String leader =
                venue.cluster.cluster().awaitLeader(RunningVenue.PATIENCE).name();
        long switchedAt;
        try (OperatorClient operator = venue.cluster.venue().operator()) {
            CompletableFuture<Response.Done> activation = operator.activate(2);
            venue.cluster.process(leader).kill();
            switchedAt = Venue.outcome(activation).sequence();
        }
        venue.cluster.start(leader);
        venue.churn(10);

        assertThat(venue.meridian(0, "replay", "--from", from)
                        .lines()
                        .filter(line -> line.contains("Activate") && line.contains("rules=2")))
                .singleElement()
                .asString()
                .startsWith(switchedAt + " ");
    }

    @Test
    void aRehearsalShowsWhatWouldChangeAndChangesNothing() {
        try (TraderClient alice = venue.trader(ALICE)) {
            long first = Venue.outcome(alice.place(quietBid(100))).sequence();
            long orderRef = Venue.outcome(alice.place(quietBid(100))).orderRef();
            Venue.outcome(alice.replace(orderRef, QUIET_PRICE, satoshis(50)));
            alice.place(quietBid(100).displaying(satoshis(10)))
                    .exceptionally(rejection -> null)
                    .join();
            long records = venue.status("relay-1").sequence() - first + 100;

            assertThat(venue.meridian(0, "rehearse", 2, "--last", records))
                    .contains(
                            "OrderReplaced becomes OrderReplaced (kept its place)",
                            "Rejected (FeatureNotActive) becomes OrderAccepted");
            assertThat(((Response.OrderReplaced) Venue.outcome(alice.replace(orderRef, QUIET_PRICE, satoshis(40))))
                            .keptPlace())
                    .isFalse();
        }
    }
}
