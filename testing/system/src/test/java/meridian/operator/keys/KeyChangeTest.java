package meridian.operator.keys;

import static meridian.operator.keys.KeyedVenue.STOLEN;
import static meridian.operator.keys.KeyedVenue.await;
import static meridian.operator.venue.ExampleVenue.ALICE;
import static meridian.operator.venue.ExampleVenue.BOB;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import meridian.client.OperatorClient;
import meridian.client.Order;
import meridian.client.Response;
import meridian.client.TraderClient;
import meridian.operator.OperatorException;
import meridian.operator.cluster.Cluster;
import meridian.operator.cluster.NodeStatus;
import meridian.operator.venue.Venue;
import meridian.platform.ClusterConfig;
import meridian.platform.Keys;
import meridian.platform.NodeRole;
import meridian.platform.admin.AdminClient;
import meridian.platform.config.ClusterLayout;
import meridian.platform.config.ConfigException;
import meridian.platform.node.LiveNode;
import meridian.protocol.sbe.Side;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Keys are renewed and revoked, and authorities replaced, with no restart. */
@Timeout(180)
class KeyChangeTest {
    private static final String ME = AdminClient.operatorName();

    @TempDir
    Path directory;

    @Test
    void tradingGoesOnWhileANodesKeysAreRevokedAndTheAuthoritiesAreReplaced() throws Exception {
        List<Response> heard = new CopyOnWriteArrayList<>();
        // This trader trusts only the old authority, so from the second step on it could not connect again.
        try (KeyedVenue venue = new KeyedVenue(directory, 1);
                TraderClient bob = venue.as(BOB).trader(heard::add)) {
            List<Long> orders = new ArrayList<>();
            Runnable order = () -> orders.add(Venue.outcome(bob.place(Order.limit(1, Side.Buy, 59_000_00, 100_000)))
                    .sequence());
            var input = venue.config("sequencer-1").serviceAddress();
            try (Thief thief = new Thief(venue.config, STOLEN, input)) {
                assertThat(thief.nextFrame()).isNotNull();
                // A renewal must not hide the earlier certificate from the revocation.
                Authority.loadOrCreate(venue.keys.nodeAuthority(), "", Instant.now())
                        .issue(venue.keys.node(STOLEN), STOLEN, "127.0.0.1");
                KeyMaker.revoke(venue.config, STOLEN);
                assertThat(thief.isHungUpOnDuring(order)).isTrue();
            }
            assertThat(KeyMaker.makeMissing(venue.config, List.of())).isOne();

            try (Thief ofTheOldAuthority = new Thief(venue.config, STOLEN, input)) {
                assertThat(ofTheOldAuthority.nextFrame()).isNotNull();
                AdminClient oldOperator = new AdminClient(venue.config.keys());

                step(venue, order, () -> KeyMaker.addAuthorities(venue.config));
                assertThatThrownBy(() -> KeyMaker.retireOldAuthorities(venue.config))
                        .isInstanceOf(OperatorException.class);
                step(venue, order, () -> KeyMaker.makeMissing(venue.config, List.of()));
                step(venue, order, () -> KeyMaker.retireOldAuthorities(venue.config));

                assertThat(ofTheOldAuthority.isHungUpOnDuring(order)).isTrue();
                trade(venue);
                order.run();
                assertThat(orders).isSorted().doesNotHaveDuplicates();
                await(
                        "each order once",
                        () -> heard.stream()
                                        .filter(Response.OrderAccepted.class::isInstance)
                                        .count()
                                == orders.size());
                assertThat(heard)
                        .filteredOn(Response.LoggedIn.class::isInstance)
                        .hasSize(1);
                assertThatThrownBy(() -> oldOperator.action(venue.config("frontend-1"), "drain", Map.of()))
                        .isInstanceOf(IOException.class);
            }
            venue.assertNobodyHaltedOrWasFenced();
        }
    }

    /** The nodes take each step at different times, as when keys are copied by hand. */
    @Test
    void aSessionsRequestsAreCarriedOutOnceAndInOrderWhileTheAuthoritiesAreReplaced() throws Exception {
        try (KeyedVenue venue = new KeyedVenue(directory)) {
            step(venue, () -> {}, () -> KeyMaker.addAuthorities(venue.config));
            List<CompletableFuture<Response.Done>> requests = new ArrayList<>();
            try (OperatorClient operator = venue.as(1).operator();
                    Thief ofTheOldAuthority = new Thief(
                            venue.config, STOLEN, venue.config("sequencer-1").serviceAddress())) {
                Runnable request = () -> requests.add(operator.blockAccount(ALICE, false));
                for (Runnable change : List.<Runnable>of(
                        () -> KeyMaker.makeMissing(venue.config, List.of()),
                        () -> KeyMaker.retireOldAuthorities(venue.config))) {
                    change.run();
                    for (LiveNode node : venue.nodes()) {
                        request.run();
                        node.readKeysAgain();
                        request.run();
                    }
                }
                assertThat(ofTheOldAuthority.isHungUpOnDuring(request)).isTrue();
                request.run();

                assertThat(requests.stream()
                                .map(each -> Venue.outcome(each).sequence())
                                .toList())
                        .isSorted()
                        .doesNotHaveDuplicates();
            }
            venue.assertNobodyHaltedOrWasFenced();
        }
    }

    /** New connections trade too, before and after the nodes take the step. */
    private static void step(KeyedVenue venue, Runnable order, Runnable change) {
        change.run();
        trade(venue);
        for (LiveNode node : venue.nodes()) {
            order.run();
            node.readKeysAgain();
        }
        trade(venue);
    }

    private static void trade(KeyedVenue venue) {
        venue.as(1).request(operator -> operator.blockAccount(ALICE, false));
        try (TraderClient alice = venue.as(ALICE).trader(response -> {})) {
            Venue.outcome(alice.place(Order.limit(1, Side.Buy, 60_030_00, 100_000)));
        }
    }

    @Test
    void aNewAuthorityMakesEveryKeyAgain() throws IOException {
        ClusterConfig cluster = twoRelays(Instant.now());
        Keys keys = cluster.keys().orElseThrow();
        Files.delete(keys.nodeAuthority().certificate());
        Files.delete(keys.operatorAuthority().certificate());

        assertThat(KeyMaker.makeMissing(cluster, List.of())).isEqualTo(3);

        try (LiveNode node = LiveNode.embedded(cluster, "relay-1")) {
            node.admin().action("drain", parameters -> "drained");
            new AdminClient(cluster.keys()).action(node.config(), "drain", Map.of());
        }
    }

    @Test
    void keysNearTheirEndAreWarnedOfAndRenewed() {
        ClusterConfig cluster =
                twoRelays(Instant.now().minus(Authority.LIFETIME).plus(Duration.ofHours(40 * 24 + 1)));
        try (LiveNode node = LiveNode.embedded(cluster, "relay-1")) {
            assertThat(warnings(cluster))
                    .hasSize(2)
                    .first()
                    .asString()
                    .startsWith("Warning: keys expire at relay-1, the first in 40 days.");

            assertThat(KeyMaker.makeMissing(cluster, List.of())).isEqualTo(3);

            await("the node to take its new key", () -> warnings(cluster).isEmpty());
            assertThat(node.haltReason()).isNotDone();
            assertThat(KeyMaker.makeMissing(cluster, List.of())).isZero();
        }
    }

    @Test
    void aKeyThatIsHalfCopiedLeavesTheOldOneInUse() throws IOException {
        ClusterConfig cluster = twoRelays(Instant.now());
        Keys keys = cluster.keys().orElseThrow();
        try (LiveNode node = LiveNode.embedded(cluster, "relay-1")) {
            Files.write(
                    keys.node("relay-1").privateKey(),
                    Files.readAllBytes(keys.node("relay-2").privateKey()));
            node.readKeysAgain();

            assertThat(new AdminClient(cluster.keys())
                            .status(node.config())
                            .orElseThrow()
                            .toString())
                    .contains("the earlier keys stay in use");
        }
    }

    @Test
    void withoutTheListOfRevokedKeysANodeNeitherObeysNorStarts() throws IOException {
        ClusterConfig cluster = twoRelays(Instant.now());
        AdminClient revoked = new AdminClient(cluster.keys());
        KeyMaker.revoke(cluster, ME);
        try (LiveNode node = LiveNode.embedded(cluster, "relay-1")) {
            node.admin().action("drain", parameters -> "drained");

            Files.delete(cluster.keys().orElseThrow().revocations());

            assertThatThrownBy(() -> revoked.action(node.config(), "drain", Map.of()))
                    .hasMessageContaining("operator's certificate");
        }
        assertThatThrownBy(() -> LiveNode.embedded(cluster, "relay-2").close())
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining("revoked");
    }

    /** An empty one would be copied to every machine with the next keys, and let the revoked back in at each restart. */
    @Test
    void aLostListOfRevokedKeysIsNotReplacedByAnEmptyOne() throws IOException {
        ClusterConfig cluster = twoRelays(Instant.now());
        Path list = KeyMaker.revoke(cluster, ME);
        Files.delete(list);

        assertThatThrownBy(() -> KeyMaker.makeMissing(cluster, List.of())).hasMessageContaining("copy it back");
        assertThatThrownBy(() -> KeyMaker.revoke(cluster, "relay-1")).hasMessageContaining("copy it back");
        assertThat(list).doesNotExist();
    }

    /** No node can know that it lacks a list that none of them has been given. */
    @Test
    void aRevocationThatHasReachedNoMachineIsWarnedOf() {
        ClusterConfig cluster = twoRelays(Instant.now());
        var json = JsonNodeFactory.instance
                .objectNode()
                .put("keys_expire_in_seconds", Integer.MAX_VALUE)
                .put("keys_revoked", 0);
        List<NodeStatus> statuses =
                cluster.nodes().stream().map(node -> new NodeStatus(node, json)).toList();
        assertThat(KeyWarnings.of(cluster, statuses)).isEmpty();

        KeyMaker.revoke(cluster, "relay-1");

        assertThat(KeyWarnings.of(cluster, statuses))
                .singleElement()
                .asString()
                .contains("out of date at relay-1, relay-2");
    }

    private static List<String> warnings(ClusterConfig config) {
        return KeyWarnings.of(config, new Cluster(config).statuses(config.nodes()));
    }

    private ClusterConfig twoRelays(Instant madeAt) {
        ClusterConfig cluster =
                new ClusterLayout(directory).nodes(NodeRole.RELAY, 2).withKeys().build();
        KeyMaker.makeMissing(cluster, List.of(ME), madeAt);
        return cluster;
    }
}
