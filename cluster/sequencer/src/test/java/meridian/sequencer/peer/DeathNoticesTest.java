package meridian.sequencer.peer;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.platform.config.FreePorts;
import meridian.platform.net.Link;
import meridian.platform.net.Network;
import meridian.platform.node.LiveNode;
import meridian.protocol.links.RaftAppendDecoder;
import meridian.protocol.links.RaftAppendEncoder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
@SuppressWarnings("AddressSelection") // The hosts are numbers, as the child is given them.
class DeathNoticesTest {
    private static final long SECRET = 4711;
    private static final long CATCHES_USR1 = 1 << 9;

    /** The process that is killed. */
    public static void main(String[] arguments) throws IOException {
        var peer = new InetSocketAddress("127.0.0.1", Integer.parseInt(arguments[0]));
        try (var notices = new DeathNotices(new InetSocketAddress("127.0.0.1", 0), List.of(peer), secret -> {})) {
            System.out.println(notices.secret());
            System.in.read();
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aKilledProcessHasItsSecretSentAndLeavesNoChild() throws Exception {
        var address = new InetSocketAddress("127.0.0.1", FreePorts.next());
        Set<Long> heard = ConcurrentHashMap.newKeySet();
        Process victim = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        getClass().getName(),
                        "" + address.getPort())
                .start();
        var notices = new DeathNotices(address, List.of(), heard::add);
        try (notices;
                DatagramChannel stranger = DatagramChannel.open()) {
            long secret = Long.parseLong(victim.inputReader().readLine());
            while (heard.isEmpty()
                    || victim.children()
                                    .filter(DeathNoticesTest::awaitsTheSignal)
                                    .count()
                            < 2) {
                for (String datagram : List.of("", "not a hexadecimal number", "0000000000000001")) {
                    stranger.send(ByteBuffer.wrap(datagram.getBytes(US_ASCII)), address);
                }
                Thread.sleep(20);
            }
            List<ProcessHandle> children = victim.children().toList();
            assertThat(heard).containsExactly(1L);

            victim.toHandle().destroyForcibly();

            while (!heard.contains(secret)
                    || children.stream()
                            .anyMatch(child -> child.info().command().isPresent())) {
                Thread.sleep(5);
            }
        } finally {
            victim.destroyForcibly();
        }
    }

    private static boolean awaitsTheSignal(ProcessHandle child) {
        try {
            return Files.readAllLines(Path.of("/proc/" + child.pid() + "/status")).stream()
                    .anyMatch(line -> line.startsWith("SigCgt:")
                            && (Long.parseUnsignedLong(line.split("\t", -1)[1], 16) & CATCHES_USR1) != 0);
        } catch (IOException gone) {
            return false;
        }
    }

    @Test
    void onlyThePeersOwnSecretClosesItsLink(@TempDir Path directory) {
        ClusterConfig cluster =
                new ClusterLayout(directory).nodes(NodeRole.SEQUENCER, 3).build();
        try (LiveNode one = LiveNode.embedded(cluster, "sequencer-1");
                LiveNode other = LiveNode.embedded(cluster, "sequencer-2");
                Network network = one.newNetwork()) {
            Peers leader = new Peers(one, network);
            Peers follower = new Peers(other, network);
            leader.roll().deathNoticeIs(SECRET);
            List<Link> fromLeader = new ArrayList<>();
            follower.handle(RaftAppendDecoder.TEMPLATE_ID, (link, frame) -> fromLeader.add(link));
            Peer toFollower = leader.find(other.config().id()).orElseThrow();
            run(network, leader, () -> toFollower.link() != null);
            toFollower.tell(PeerFrame.of(new RaftAppendEncoder(), new byte[0]));
            run(network, leader, () -> !fromLeader.isEmpty());

            follower.onDeathNotice(SECRET + 1);
            follower.onDeathNotice(DeathNotices.NO_SECRET);
            assertThat(follower.runTasks())
                    .as("a stranger's datagrams cost this thread nothing")
                    .isZero();
            assertThat(fromLeader.get(0).isOpen()).isTrue();

            follower.onDeathNotice(SECRET);
            follower.runTasks();
            assertThat(fromLeader.get(0).isOpen()).isFalse();
        }
    }

    private static void run(Network network, Peers peers, BooleanSupplier done) {
        while (!done.getAsBoolean()) {
            assertThat(Thread.currentThread().isInterrupted()).isFalse();
            peers.maintain(System.nanoTime());
            network.poll(1_000_000);
        }
    }
}
