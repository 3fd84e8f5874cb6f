package meridian.operator.keys;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static meridian.operator.keys.Burglary.message;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import meridian.delivery.LoginClaim;
import meridian.delivery.Question;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalCluster;
import meridian.platform.Keys;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.admin.AdminClient;
import meridian.platform.config.ClusterLayout;
import meridian.protocol.RecordKind;
import meridian.protocol.links.AnswerDecoder;
import meridian.protocol.links.AttestationEncoder;
import meridian.protocol.links.Feed;
import meridian.protocol.links.GreetingEncoder;
import meridian.protocol.links.SnapshotsWantedEncoder;
import meridian.protocol.links.StreamDataDecoder;
import meridian.protocol.links.StreamFetchEncoder;
import meridian.protocol.links.StreamSubscriptionEncoder;
import meridian.protocol.sbe.DiskReportEncoder;
import meridian.protocol.sbe.FenceEncoder;
import meridian.protocol.sbe.GenesisEncoder;
import meridian.protocol.sbe.LiquidateEncoder;
import meridian.protocol.sbe.NodeActionEncoder;
import meridian.protocol.sbe.SnapshotMarkerEncoder;
import meridian.stream.ingress.Batch;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Tries each kind of key with each kind of message, at each port for nodes and operators, with every node in its own process. */
@Timeout(240)
class KeyRightsTest {
    /**
     * A key that is not named here opens nothing: one that is revoked, one from another authority, and none at all. The namesake
     * is an operator who is called as a replica is.
     */
    private static final String RIGHTS = """
            sequencer: subscribe to the stream          | sequencer relay witness risk
            sequencer: fetch an old block               | sequencer relay witness risk
            relay: subscribe to the stream              | sequencer relay witness risk
            relay: attest as the witness                | witness
            sequencer: greet Raft as the sequencer      | sequencer
            witness: list snapshots                     | witness risk
            snapshotter: list snapshots                 | witness risk
            snapshotter: open the archive of output     | witness risk
            gateway: ask as the front end's desk        | front-end
            marketdata: ask                             | front-end
            dropcopy: ask                               | front-end
            risk: ask                                   | front-end
            input: a note under its own ID              | sequencer relay witness risk front-end
            input: a note under the witness's ID        | witness
            input: a batch as the front end             | front-end
            input: a fence                              | witness risk
            input: a marker for a snapshot              | witness risk
            input: release history                      | witness risk
            input: a liquidation                        | risk
            input: a report on a disk                   | sequencer relay
            input: the genesis                          | witness
            input: a login                              | front-end
            input: a session's request                  | front-end
            input: end a login of its own               | witness front-end
            input: end anybody's login                  | witness
            admin: read what is confidential            | sequencer relay witness risk operator monitor namesake
            admin: hand a note back                     | sequencer relay witness risk
            admin: a view                               | operator namesake
            admin: an action                            | operator namesake
            """;

    private static final int UNUSED_SESSION = 999;
    private static final DirectBuffer NOTHING = new UnsafeBuffer(new byte[0]);

    /** @param id of the node that it claims to be */
    private record Key(KeyHolder holder, int id) {}

    private final Map<String, Key> keys = new LinkedHashMap<>();
    private final Map<String, Predicate<Key>> attempts = new LinkedHashMap<>();
    private LocalCluster cluster;
    private long batches;

    @Test
    void eachKeyOpensWhatItsRolesNeedAndNothingElse(@TempDir Path directory) throws Exception {
        Set<NodeRole> frontEnd = Set.of(NodeRole.ORDERS, NodeRole.FEEDS, NodeRole.QUERIES, NodeRole.CLEARING);
        ClusterLayout layout = new ClusterLayout(directory.resolve("venue"))
                .nodes(NodeRole.SEQUENCER, 1)
                .nodes(NodeRole.RELAY, 1)
                .nodes(Set.of(NodeRole.MATCHING, NodeRole.GATEWAY, NodeRole.MARKETDATA, NodeRole.DROPCOPY), 1)
                .nodes(Set.of(NodeRole.RISK, NodeRole.SNAPSHOTTER), 1)
                .nodes("lost-replica", Set.of(NodeRole.RISK), 1)
                .nodes("frontend", frontEnd, 2)
                .set(Setting.GATEWAY_DESKS, 1)
                .set(Setting.FEEDS_THREADS, 1)
                .withKeys();
        try (LocalCluster local =
                LocalCluster.create(layout, node -> Launch.supervised().withFlags("-XX:TieredStopAtLevel=1"))) {
            cluster = local;
            cluster.form(Set.of("lost-replica-1", "frontend-2"));
            gatherKeys(directory);
            listAttempts();
            cluster.awaitReady(Duration.ofSeconds(90));
            revoke("revoked-front-end", "frontend-2", "input: a note under its own ID");
            revoke("revoked-replica", "lost-replica-1", "relay: subscribe to the stream");
            revoke("revoked-operator", "eve", "admin: an action");
            int revoked = cluster.config().keys().orElseThrow().revoked().size();
            KeyedVenue.await(
                    "every node to have read the list",
                    () -> cluster.running().stream().allMatch(node -> status(node, "keys_revoked") == revoked));

            List<String> found = new ArrayList<>();
            attempts.forEach((name, attempt) -> found.add(name + " | "
                    + String.join(
                            " ",
                            keys.keySet().stream()
                                    .filter(key -> attempt.test(keys.get(key)))
                                    .toList())));

            assertThat(found)
                    .containsExactlyElementsOf(RIGHTS.lines()
                            .map(line -> line.replaceAll(" +", " "))
                            .toList());
            cluster.venue().query(client -> client.reference());
            assertThat(cluster.running()).hasSize(5);
        }
    }

    private void gatherKeys(Path directory) throws Exception {
        Keys files = cluster.config().keys().orElseThrow();
        KeyMaker.makeMissing(cluster.config(), List.of("monitor", "eve"));
        Keys foreign = new Keys(directory.resolve("foreign"));
        Authority.loadOrCreate(foreign.nodeAuthority(), "local nodes", Instant.now())
                .issue(foreign.node("matching-1"), "matching-1", "127.0.0.1");

        hold("sequencer", files.node("sequencer-1"), "sequencer-1");
        hold("relay", files.node("relay-1"), "relay-1");
        hold("witness", files.node("matching-1"), "matching-1");
        hold("risk", files.node("risk-1"), "risk-1");
        hold("front-end", files.node("frontend-1"), "frontend-1");
        hold("operator", files.operator(AdminClient.operatorName()), "matching-1");
        hold("monitor", files.operator("monitor"), "matching-1");
        hold("revoked-front-end", files.node("frontend-2"), "frontend-2");
        hold("revoked-replica", files.node("lost-replica-1"), "lost-replica-1");
        hold("revoked-operator", files.operator("eve"), "matching-1");
        hold("foreign", foreign.node("matching-1"), "matching-1");
        hold("none", null, "matching-1");

        // The operators' authority signs any name, also a node's.
        Authority.loadOrCreate(files.operatorAuthority(), "", Instant.now()).issue(foreign.operator("x"), "risk-1");
        hold("namesake", foreign.operator("x"), "risk-1");
    }

    private void listAttempts() {
        NodeConfig sequencer = node("sequencer-1");
        NodeConfig witness = node("matching-1");
        NodeConfig risk = node("risk-1");
        int frontEndId = node("frontend-1").id();
        InetSocketAddress relay = node("relay-1").peerAddress();
        DirectBuffer note = message(new NodeActionEncoder(), any -> {});

        stream("sequencer: subscribe to the stream", sequencer.peerAddress(), subscription());
        stream(
                "sequencer: fetch an old block",
                sequencer.peerAddress(),
                Burglary.linkMessage(new StreamFetchEncoder(), fetch -> fetch.sequence(1)));
        stream("relay: subscribe to the stream", relay, subscription());
        stream(
                "relay: attest as the witness",
                relay,
                Burglary.linkMessage(new AttestationEncoder(), said -> said.witnessId(witness.id())),
                subscription());
        ask(
                "sequencer: greet Raft as the sequencer",
                sequencer.extraAddress(),
                Burglary.linkMessage(
                        new GreetingEncoder(), greeting -> greeting.call(1).sequencerId(sequencer.id())));
        ask(
                "witness: list snapshots",
                witness.peerAddress(),
                Burglary.linkMessage(new SnapshotsWantedEncoder(), noFields -> {}));
        ask(
                "snapshotter: list snapshots",
                risk.peerAddress(),
                Burglary.linkMessage(new SnapshotsWantedEncoder(), noFields -> {}));
        ask("snapshotter: open the archive of output", risk.extraAddress());
        role("gateway: ask as the front end's desk", witness.serviceAddress(NodeRole.GATEWAY), frontEndId);
        role("marketdata: ask", witness.serviceAddress(NodeRole.MARKETDATA), 0);
        role("dropcopy: ask", witness.serviceAddress(NodeRole.DROPCOPY), 0);
        role("risk: ask", risk.serviceAddress(NodeRole.RISK), 0);

        service("input: a note under its own ID", note);
        input("input: a note under the witness's ID", (batch, id) -> Burglary.service(batch, witness.id(), note));
        attempts.put("input: a batch as the front end", key -> submit(key, frontEndId, (batch, id) -> {}));
        service("input: a fence", message(new FenceEncoder(), any -> {}));
        service("input: a marker for a snapshot", message(new SnapshotMarkerEncoder(), any -> {}));
        input("input: release history", (batch, id) -> batch.releaseHistoryBefore(1));
        service("input: a liquidation", message(new LiquidateEncoder(), any -> {}));
        service("input: a report on a disk", message(new DiskReportEncoder(), any -> {}));
        service("input: the genesis", message(new GenesisEncoder(), any -> {}));
        input("input: a login", (batch, id) -> add(batch, RecordKind.LOGIN, 1, Burglary.loginAt(id, id, 0)));
        input("input: a session's request", (batch, id) -> add(batch, RecordKind.REQUEST, 1, note));
        input(
                "input: end a login of its own",
                (batch, id) -> add(batch, RecordKind.LOGOUT, Batch.ONLY_IF_HELD, NOTHING));
        input("input: end anybody's login", (batch, id) -> add(batch, RecordKind.LOGOUT, 0, NOTHING));

        admin("admin: read what is confidential", "GET /status", "keys_revoked");
        String copy = HexFormat.of().formatHex(note.byteArray());
        admin("admin: hand a note back", "POST /peer/take-action-back?note=" + copy, "HTTP/1.1 200");
        admin("admin: a view", "GET /view/processor-time", "HTTP/1.1 200");
        admin("admin: an action", "POST /admin/drain?on=false", "HTTP/1.1 200");
    }

    private void hold(String name, Keys.Identity files, String claims) throws Exception {
        keys.put(
                name,
                new Key(
                        new KeyHolder(cluster.config().keys().orElseThrow(), files),
                        node(claims).id()));
    }

    private void revoke(String key, String holder, String whatItCouldDo) {
        assertThat(attempts.get(whatItCouldDo)).accepts(keys.get(key));
        KeyMaker.revoke(cluster.config(), holder);
    }

    /** It counts if blocks come. */
    private void stream(String name, InetSocketAddress port, DirectBuffer... frames) {
        talk(name, port, frames, answer -> Burglary.templateOf(answer) == StreamDataDecoder.TEMPLATE_ID);
    }

    private void ask(String name, InetSocketAddress port, DirectBuffer... frames) {
        talk(name, port, frames, answer -> true);
    }

    private void role(String name, InetSocketAddress port, int audience) {
        DirectBuffer[] frames = {
            Burglary.frame(Burglary.HELLO, audience, 0, 0, NOTHING),
            Burglary.frame(Burglary.QUESTION, 1, 0, Question.LOGIN, new LoginClaim(UNUSED_SESSION, "").encode())
        };
        talk(name, port, frames, answer -> Burglary.templateOf(answer) == AnswerDecoder.TEMPLATE_ID);
    }

    private void talk(String name, InetSocketAddress port, DirectBuffer[] frames, Predicate<DirectBuffer> isAnswer) {
        attempts.put(
                name,
                key -> key.holder().call(port, call -> {
                    call.exchangeHellos();
                    for (DirectBuffer frame : frames) {
                        call.send(frame);
                    }
                    return await(call, isAnswer);
                }));
    }

    private void service(String name, DirectBuffer message) {
        input(name, (batch, id) -> Burglary.service(batch, id, message));
    }

    /** It counts if the batch is committed. Whether a session's input is then numbered is for {@link StolenKeyTest}. */
    private void input(String name, BiConsumer<Batch, Integer> inputs) {
        attempts.put(name, key -> submit(key, key.id(), inputs));
    }

    private boolean submit(Key key, long asNode, BiConsumer<Batch, Integer> inputs) {
        Batch batch = new Batch();
        batch.begin(asNode << 54 | ++batches, 1);
        inputs.accept(batch, key.id());
        return key.holder().call(node("sequencer-1").serviceAddress(), call -> {
            call.exchangeHellos();
            for (DirectBuffer frame : Burglary.submission(call.next(), batch)) {
                call.send(frame);
            }
            return await(call, Burglary::commitsFirstBatch);
        });
    }

    private void admin(String name, String request, String expected) {
        InetSocketAddress port = node("frontend-1").adminAddress();
        String text = request + " HTTP/1.1\r\nHost: 127.0.0.1:" + port.getPort()
                + "\r\nMeridian-Operator: anybody\r\nContent-Length: 0\r\nConnection: close\r\n\r\n";
        attempts.put(
                name,
                key -> key.holder().call(port, call -> {
                    call.socket().getOutputStream().write(text.getBytes(US_ASCII));
                    return new String(call.socket().getInputStream().readAllBytes(), US_ASCII).contains(expected);
                }));
    }

    private static boolean await(KeyHolder.Call call, Predicate<DirectBuffer> isAnswer) throws IOException {
        long startNanos = System.nanoTime();
        while (!isAnswer.test(call.next())) {
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                    .as("neither served nor hung up on")
                    .isLessThan(Duration.ofSeconds(30));
        }
        return true;
    }

    private static void add(Batch batch, RecordKind kind, long orderId, DirectBuffer payload) {
        batch.add(kind, UNUSED_SESSION, 0, orderId, payload, 0, payload.capacity());
    }

    private static DirectBuffer subscription() {
        return Burglary.linkMessage(
                new StreamSubscriptionEncoder(),
                wanted -> wanted.fromSequence(1).feed(Feed.BLOCKS));
    }

    /** A type, and zeros but for one number. */
    private long status(NodeConfig node, String figure) {
        return new AdminClient(cluster.config().keys())
                .status(node)
                .map(status -> status.path(figure).asLong())
                .orElse(-1L);
    }

    private NodeConfig node(String name) {
        return cluster.config().node(name).orElseThrow();
    }
}
