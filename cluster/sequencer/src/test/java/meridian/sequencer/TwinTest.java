package meridian.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.node.LiveNode;
import meridian.protocol.links.GreetingEncoder;
import meridian.protocol.links.OneShortEncoder;
import meridian.sequencer.peer.PeerFrame;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The leader's machine falls silent and is replaced. But it was never switched off, and it comes back. */
@Timeout(180)
@Tag("slow")
class TwinTest {
    private static final String A = "sequencer-1";
    private static final String B = "sequencer-2";
    private static final String REPLACED = "sequencer-3";

    /** Longer than a link outlasts silence. */
    private static final long LINKS_GIVEN_UP_MILLIS = 1_200;

    private Cluster cluster;
    private NodeConfig nowhere;
    private ClusterConfig oldFile;
    private ClusterConfig newFile;
    private LiveNode old;

    @BeforeEach
    void replaceTheLeader(@TempDir Path directory) throws Exception {
        cluster = new Cluster(directory, 3, 5); // The two spares lend their addresses.
        ClusterConfig all = cluster.file();
        nowhere = all.node("sequencer-5").orElseThrow();
        oldFile = new ClusterConfig(
                all.name(),
                "",
                List.of(A, B, REPLACED).stream()
                        .map(name -> all.node(name).orElseThrow())
                        .toList(),
                all.settings());
        newFile = moving(REPLACED, all.node("sequencer-4").orElseThrow(), oldFile);
        giveTheLeadTo(REPLACED);
        cluster.trade(500);
        old = cluster.disown(REPLACED);
        old.isolate(true);
        cluster.readdress(A, newFile);
        cluster.readdress(B, newFile);
        cluster.useFile(newFile);
        cluster.start(REPLACED);
        cluster.awaitAllReady();
        cluster.trade(500);
    }

    @AfterEach
    void stop() {
        if (old != null) {
            old.isolate(true);
            old.close();
        }
        cluster.close();
    }

    @Test
    void itTakesNoPartAndSaysWhy() throws Exception {
        old.isolate(false);

        cluster.await(
                "it to say why", () -> old.admin().reasonsNotReady().toString().contains("been replaced"));
        assertThat(old.admin().status().get("events").toString()).contains("twin");
        assertThat(cluster.status(REPLACED).get("events").toString()).doesNotContain("twin");
        assertThat(hangsUpOnAnEarlierLife(cluster.raftAddress(A))).isTrue();
        cluster.crash(cluster.leader());
        cluster.trade(500);
        cluster.stopAndCheckStreams();
    }

    @Test
    void aPeerWithTheOldClusterFileCannotMakeASecondMajorityWithIt() throws Exception {
        giveTheLeadTo(B);
        cluster.crash(A);
        cluster.useFile(oldFile);
        cluster.start(A);
        old.isolate(false);
        cluster.await(
                "it to rejoin, or the twins to be noticed",
                () -> cluster.whyNotReady(A).isEmpty()
                        || old.admin().status().get("events").toString().contains("twin"));

        // A and the old machine are parted from B and the new one.
        cluster.readdress(A, moving(B, nowhere, oldFile));
        old.readdress(moving(B, nowhere, oldFile));
        cluster.readdress(B, moving(A, nowhere, newFile));
        cluster.readdress(REPLACED, moving(A, nowhere, newFile));
        cluster.isolate(A, true);
        old.isolate(true);
        Cluster.pause(LINKS_GIVEN_UP_MILLIS);
        cluster.isolate(A, false);
        old.isolate(false);
        Cluster.pause(1_500);

        long committedAtA = cluster.gauge(A, "raft_committed");
        long committedAtB = cluster.gauge(B, "raft_committed");
        Cluster.pause(1_000);
        assertThat(List.of(
                        cluster.gauge(A, "raft_committed") > committedAtA,
                        cluster.gauge(B, "raft_committed") > committedAtB))
                .as("whether each side goes on committing")
                .contains(false);

        old.close();
        cluster.useFile(newFile);
        cluster.names().forEach(name -> cluster.readdress(name, newFile));
        cluster.trade(500);
        cluster.stopAndCheckStreams();
    }

    /** The new machine runs throughout, and must not be taken back as if nothing had been done in its name. */
    @Test
    void peersRememberTheReplacementThroughARestart() throws Exception {
        cluster.isolate(REPLACED, true);
        cluster.crash(A);
        cluster.crash(B);
        cluster.useFile(oldFile);
        cluster.start(A);
        cluster.start(B);
        old.isolate(false);
        cluster.await(
                "them to rejoin",
                () -> cluster.whyNotReady(A).isEmpty() && cluster.whyNotReady(B).isEmpty());
        cluster.trade(500);

        old.isolate(true);
        cluster.useFile(newFile);
        cluster.names().forEach(name -> cluster.readdress(name, newFile));
        cluster.isolate(REPLACED, false);
        cluster.trade(500);
        cluster.awaitAllReady();
        cluster.awaitAllApplied();

        assertThat(cluster.status(REPLACED).get("events").toString()).contains("twin");
        cluster.stopAndCheckStreams();
    }

    private void giveTheLeadTo(String name) {
        cluster.await("it to lead", () -> {
            try {
                if (!cluster.leader().equals(name)) {
                    cluster.post(cluster.leader(), "/admin/transfer", Map.of("to", name));
                }
                return cluster.leader().equals(name);
            } catch (Exception notReadyYet) {
                return false;
            }
        });
    }

    private boolean hangsUpOnAnEarlierLife(InetSocketAddress address) throws IOException {
        try (Socket socket = new Socket(address.getAddress(), address.getPort())) {
            socket.setSoTimeout(30_000);
            send(
                    socket,
                    PeerFrame.of(
                            new GreetingEncoder(),
                            greeting -> greeting.sequencerId(old.config().id()).life(1)));
            send(
                    socket,
                    PeerFrame.of(new OneShortEncoder(), entry -> entry.term(1).index(1)));
            return socket.getInputStream().readAllBytes().length > 0;
        }
    }

    private static void send(Socket socket, PeerFrame request) throws IOException {
        int length = request.bytes().length;
        ByteBuffer frame = ByteBuffer.allocate(Integer.BYTES + length).order(ByteOrder.LITTLE_ENDIAN);
        frame.putInt(length).put(request.numbered(1).bytes());
        socket.getOutputStream().write(frame.array());
    }

    private static ClusterConfig moving(String name, NodeConfig to, ClusterConfig file) {
        List<NodeConfig> nodes = file.nodes().stream()
                .map(node -> node.name().equals(name)
                        ? new NodeConfig(node.id(), name, node.roles(), to.host(), to.port(), to.directory())
                        : node)
                .toList();
        return new ClusterConfig(file.name(), "", nodes, file.settings());
    }
}
