package meridian.operator.keys;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import meridian.operator.cluster.ActionCopies;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.admin.AdminClient;
import meridian.platform.config.ClusterFile;
import meridian.platform.config.ClusterLayout;
import meridian.platform.node.LiveNode;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.NodeActionEncoder;
import org.agrona.IoUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No sequencer runs, so every action's note has to wait. */
class ActionCopiesTest {
    private final AtomicInteger drains = new AtomicInteger();
    private volatile ClusterConfig cluster;
    private LiveNode relay;
    private LiveNode frontEnd;

    @BeforeEach
    void start(@TempDir Path directory) {
        cluster = new ClusterLayout(directory)
                .nodes(NodeRole.SEQUENCER, 1)
                .nodes(NodeRole.RELAY, 1)
                .nodes(NodeRole.GATEWAY, 1)
                .nodes(NodeRole.ORDERS, 1)
                .withKeys()
                .build();
        KeyMaker.makeMissing(cluster, List.of(AdminClient.operatorName()));
        frontEnd = start("orders-1");
        frontEnd.admin().action("drain", parameters -> Map.of("drains", drains.incrementAndGet()));
        // A starved JVM's first TLS handshake can take longer than a port waits for any newcomer (K50).
        AdminClient operator = new AdminClient(cluster.keys());
        KeyedVenue.await(
                "a first handshake", () -> operator.status(frontEnd.config()).isPresent());
    }

    @AfterEach
    void stop() {
        Stream.of(relay, frontEnd).filter(Objects::nonNull).forEach(LiveNode::close);
    }

    @Test
    void aNodeThatWasDownGetsItsCopyLaterAndHandsItBackToAnEmptyDisk() {
        assertThatThrownBy(this::drain).hasMessageContaining("nothing was done");
        relay = start("relay-1");
        KeyedVenue.await("a copy", () -> !filesIn(relay, "action-copies").isEmpty());

        replaceTheFrontEndsDisk();

        KeyedVenue.await("the note to be back", () -> hasItsNote(frontEnd));
    }

    @Test
    void neitherAFrontEndNorAnOperatorCanHandANodeANote() {
        relay = start("relay-1");

        assertThatThrownBy(() -> handBack(frontEnd.newAdminClient()))
                .hasMessageContaining("a front end keeps no notes");
        assertThatThrownBy(() -> handBack(new AdminClient(cluster.keys())))
                .hasMessageContaining("for the cluster's nodes");
    }

    @Test
    void aFrontEndsKeyLeavesNotesOnlyUnderItsOwnName() throws IOException {
        relay = start("relay-1");

        frontEnd.newAdminClient().peerAction(sequencer(), relay.config(), "keep-action", aNote());

        assertThat(filesIn(relay, "action-copies"))
                .containsExactly(frontEnd.config().id() + "_0");
        assertThatThrownBy(
                        () -> relay.newAdminClient().peerAction(sequencer(), frontEnd.config(), "keep-action", aNote()))
                .hasMessageContaining("has nothing at");
    }

    @ParameterizedTest
    @ValueSource(strings = {"keep-action", "take-action-back"})
    void neitherAStrangerNorARevokedKeyIsHeard(String action) throws Exception {
        relay = start("relay-1");
        InetSocketAddress port = relay.config().adminAddress();
        HttpsURLConnection stranger = (HttpsURLConnection) URI.create("https://%s:%d/peer/%s?caller=sequencer-1&note=%s"
                        .formatted(port.getHostString(), port.getPort(), action, aNote().get("note")))
                .toURL()
                .openConnection();
        SSLContext noKey = SSLContext.getInstance("TLS");
        noKey.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
        stranger.setSSLSocketFactory(noKey.getSocketFactory());
        stranger.setRequestMethod("POST");
        stranger.setRequestProperty("Meridian-Operator", "anybody");
        assertThat(stranger.getResponseCode()).isEqualTo(403);

        AdminClient thief = frontEnd.newAdminClient();
        KeyMaker.revoke(cluster, "orders-1");
        assertThatThrownBy(() -> thief.peerAction(sequencer(), relay.config(), action, aNote()))
                .isInstanceOf(IOException.class);

        assertThat(filesIn(relay, "action-copies")).isEmpty();
        assertThat(filesIn(relay, "actions")).isEmpty();
    }

    @Test
    void aNodeThatReachesNobodyDoesNotAct() {
        assertThatThrownBy(this::drain).hasMessageContaining("nothing was done");
        assertThat(drains).hasValue(0);
    }

    @Test
    void theNoteOfAnActionThatWasPerformedOutlivesItsDisk() throws IOException {
        relay = start("relay-1");
        drain();

        replaceTheFrontEndsDisk();

        assertThat(drains).hasValue(1);
        assertThat(filesIn(relay, "action-copies")).hasSize(1);
        KeyedVenue.await("the note to be back", () -> hasItsNote(frontEnd));
    }

    @Test
    void aFullKeeperDropsNoCopyAndTakesMoreOnceTheyAreMovedAside() throws IOException {
        relay = start("relay-1");
        drain();
        drain();
        Path copies = relay.config().directory().resolve("action-copies");
        Path performed = copies.resolve(filesIn(relay, "action-copies").get(0));
        for (int repeat = 2; repeat < 1_024; repeat++) {
            Files.copy(performed, copies.resolve(frontEnd.config().id() + "_" + repeat));
        }
        List<String> kept = filesIn(relay, "action-copies");

        Throwable refusal = catchThrowable(this::drain);

        assertThat(filesIn(relay, "action-copies")).containsAll(kept);
        assertThat(refusal).hasMessageContaining("nothing was done");
        assertThat(drains).hasValue(2);

        Files.move(copies, copies.resolveSibling("action-copies-1"));
        drain();
        assertThat(drains).hasValue(3);
    }

    @Test
    void aCommandThatWasTriedOverAndOverLeavesRoomForAnother() throws IOException {
        List<String> kept = fillWithRepeatsOfADrain(1_024);

        undrain();

        assertThat(drains).hasValue(2);
        assertThat(filesIn(relay, "action-copies")).hasSize(1_025).containsAll(kept);
    }

    @Test
    void whichCannotUseUpTheRestEither() throws IOException {
        fillWithRepeatsOfADrain(1_024);
        for (int repeat = 0; repeat < 16; repeat++) {
            undrain();
        }

        assertThatThrownBy(this::undrain).hasMessageContaining("nothing was done");
        assertThat(filesIn(relay, "action-copies")).hasSize(1_024 + 16);
    }

    @Test
    void newWordsDoNotFillAKeepersDisk() throws IOException {
        List<String> kept = fillWithRepeatsOfADrain(2_048);

        assertThatThrownBy(this::undrain).hasMessageContaining("nothing was done");
        assertThat(filesIn(relay, "action-copies")).hasSameElementsAs(kept);
    }

    @Test
    void aKeeperThatRefusesIsNotOfferedTheWholeBacklogInEachRound() throws IOException {
        relay = start("relay-1");
        List<String> offers = new CopyOnWriteArrayList<>();
        try (LiveNode full = LiveNode.embedded(cluster, "gateway-1")) {
            full.admin().peerAction("keep-action", (owner, parameters) -> {
                offers.add(parameters.get("note"));
                throw new IOException("no room");
            });
            for (int action = 0; action < 4; action++) {
                drain();
            }
            offers.clear();

            KeyedVenue.await("some rounds", () -> offers.size() >= 12);
        }

        assertThat(List.copyOf(offers).subList(8, 12).stream().distinct()).hasSize(1);
    }

    private List<String> fillWithRepeatsOfADrain(int count) throws IOException {
        relay = start("relay-1");
        drain();
        Path copies = relay.config().directory().resolve("action-copies");
        Path first = copies.resolve(filesIn(relay, "action-copies").get(0));
        for (int repeat = 1; repeat < count; repeat++) {
            Files.copy(first, copies.resolve(frontEnd.config().id() + "_" + repeat));
        }
        return filesIn(relay, "action-copies");
    }

    /** The other machine is known only from the file on the disk, as it is before {@code readdress}. */
    @Test
    void aCopyOnItsOwnMachineIsNotEnoughWhereThereIsAnother() throws IOException {
        relay = start("relay-1");
        Path file = cluster.node("relay-1").orElseThrow().directory().resolveSibling("moved.toml");
        ClusterFile.write(cluster, file);
        Files.writeString(
                file,
                Files.readString(file).replaceFirst("(?s)(?<before>\"gateway-1\".*?)127.0.0.1", "${before}127.0.0.2"));
        cluster = ClusterFile.read(file);
        KeyMaker.makeMissing(cluster, List.of(AdminClient.operatorName()));

        assertThatThrownBy(this::drain).hasMessageContaining("nothing was done");
        assertThat(drains).hasValue(0);

        try (LiveNode elsewhere = start("gateway-1")) {
            drain();
            assertThat(filesIn(elsewhere, "action-copies")).isNotEmpty();
        }
    }

    private NodeConfig sequencer() {
        return cluster.node("sequencer-1").orElseThrow();
    }

    private static Map<String, String> aNote() {
        return Map.of("note", "00".repeat(Envelope.HEADER_BYTES + NodeActionEncoder.BLOCK_LENGTH));
    }

    /** It gives the sequencer's name as its own. */
    private void handBack(AdminClient client) throws IOException {
        client.peerAction(sequencer(), relay.config(), "take-action-back", Map.of());
    }

    private void drain() throws IOException {
        new AdminClient(cluster.keys()).action(frontEnd.config(), "drain", Map.of());
    }

    private void undrain() throws IOException {
        new AdminClient(cluster.keys()).action(frontEnd.config(), "drain", Map.of("on", false));
    }

    private void replaceTheFrontEndsDisk() {
        frontEnd.close();
        IoUtil.delete(frontEnd.config().directory().toFile(), false);
        frontEnd = start("orders-1");
    }

    private LiveNode start(String name) {
        LiveNode node = LiveNode.embedded(cluster, name);
        ActionCopies.start(node, () -> cluster);
        return node;
    }

    private static boolean hasItsNote(LiveNode node) {
        return !filesIn(node, "actions").isEmpty();
    }

    private static List<String> filesIn(LiveNode node, String directory) {
        String[] names = node.config().directory().resolve(directory).toFile().list();
        return names == null ? List.of() : List.of(names);
    }
}
