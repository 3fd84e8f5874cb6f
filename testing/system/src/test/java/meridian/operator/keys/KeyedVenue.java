package meridian.operator.keys;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import meridian.operator.Roles;
import meridian.operator.cluster.Await;
import meridian.operator.cluster.Cluster;
import meridian.operator.venue.ExampleVenue;
import meridian.operator.venue.Passwords;
import meridian.operator.venue.Venue;
import meridian.platform.ClusterConfig;
import meridian.platform.Keys;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.admin.AdminClient;
import meridian.platform.config.ClusterLayout;
import meridian.platform.node.LiveNode;
import meridian.protocol.Credential;

/** The example venue with keys, inside the test's JVM. {@code stolen-1} is a front end of its cluster file that does not run. */
final class KeyedVenue implements AutoCloseable {
    static final String STOLEN = "stolen-1";

    private static final Set<NodeRole> FRONT_END =
            Set.of(NodeRole.ORDERS, NodeRole.FEEDS, NodeRole.QUERIES, NodeRole.CLEARING);

    final ClusterConfig config;
    final Keys keys;
    final Passwords passwords;
    private final Map<String, LiveNode> nodes = new LinkedHashMap<>();

    KeyedVenue(Path directory) throws IOException {
        this(directory, 0);
    }

    /** With one replica for orders, a front end that dials it again can miss output, and then sends its clients away. */
    KeyedVenue(Path directory, int spareGateways) throws IOException {
        String password = Credential.newPassword();
        config = new ClusterLayout(directory)
                .nodes(NodeRole.SEQUENCER, 1)
                .nodes(NodeRole.RELAY, 1)
                .nodes(Set.of(NodeRole.MATCHING, NodeRole.GATEWAY, NodeRole.MARKETDATA, NodeRole.DROPCOPY), 1)
                .nodes(Set.of(NodeRole.RISK, NodeRole.SNAPSHOTTER), 1)
                .nodes(NodeRole.GATEWAY, spareGateways)
                .nodes("frontend", FRONT_END, 1)
                .nodes("stolen", FRONT_END, 1)
                .set(Setting.GATEWAY_DESKS, 1)
                .set(Setting.FEEDS_THREADS, 1)
                .set(Setting.RECENT_OUTPUT_MB, Setting.RECENT_OUTPUT_MB.min())
                .operatorCredential(HexFormat.of().formatHex(Credential.slowOf(password)))
                .withKeys()
                .build();
        keys = config.keys().orElseThrow();
        KeyMaker.makeMissing(config, List.of(AdminClient.operatorName()));
        passwords = new Passwords(directory.resolve("passwords"));
        passwords.put(Passwords.FIRST_OPERATOR, password);
        for (NodeConfig node : config.nodes()) {
            if (!node.name().equals(STOLEN)) {
                nodes.put(node.name(), LiveNode.embedded(config, node.name()));
                Roles.start(node(node.name()), node.has(NodeRole.SEQUENCER));
            }
        }
        await(
                "the nodes to be ready",
                () -> nodes().stream()
                        .allMatch(node -> node.admin().reasonsNotReady().isEmpty()));
        ExampleVenue.seed(as(Passwords.FIRST_OPERATOR));
    }

    static void await(String what, BooleanSupplier condition) {
        Await.until(what, Duration.ofSeconds(60), () -> Await.unless(condition.getAsBoolean(), "not yet"));
    }

    Venue as(int sessionId) {
        return new Venue(new Cluster(config), passwords, sessionId);
    }

    LiveNode node(String name) {
        return nodes.get(name);
    }

    List<LiveNode> nodes() {
        return List.copyOf(nodes.values());
    }

    NodeConfig config(String name) {
        return config.node(name).orElseThrow();
    }

    void assertNobodyHaltedOrWasFenced() {
        for (LiveNode node : nodes()) {
            assertThat(node.haltReason()).as(node.config().name()).isNotDone();
            assertThat(node.admin().status().getOrDefault("times_fenced", 0L)).isEqualTo(0L);
        }
    }

    @Override
    public void close() {
        nodes().forEach(node -> node.isolate(true));
        nodes().parallelStream().forEach(LiveNode::close);
    }
}
