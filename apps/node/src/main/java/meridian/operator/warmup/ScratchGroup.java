package meridian.operator.warmup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import meridian.operator.local.Directories;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.disk.OwnerOnly;
import meridian.platform.net.Network;
import meridian.platform.node.LiveNode;
import meridian.sequencer.Sequencer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Three real sequencers and their {@link ScratchSubmitters}, inside this process. They share nothing with the rest of it but
 * their classes, and their files are in memory, since an fsync would queue with the real log's.
 */
final class ScratchGroup implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ScratchGroup.class);
    private static final Path MEMORY = Path.of("/dev/shm");

    /** Far more than the group writes, because relays need room there too. */
    private static final long SPARE_MEMORY_BYTES = 512 << 20;

    private static final int MEMBERS = 3;

    /** They log under these, so they are unlike a real member's. */
    private static final int FIRST_ID = 901;

    private static final long SEGMENT_MB = 2;

    private final Path directory;
    private final ClusterConfig cluster;
    private final Map<String, LiveNode> members = new HashMap<>();
    private final List<LiveNode> outside = new ArrayList<>();
    private ScratchReader reader;

    static boolean hasRoom() {
        return Files.isWritable(MEMORY) && MEMORY.toFile().getUsableSpace() >= SPARE_MEMORY_BYTES;
    }

    /** Always the same for one node, so that its next start removes what a killed process left behind. */
    static Path directoryOf(Path owner) {
        return MEMORY.resolve(
                "meridian-scratch-" + Integer.toHexString(owner.toAbsolutePath().hashCode()));
    }

    /** @param owner the real node's directory, which is not touched */
    ScratchGroup(Path owner, boolean withKeys, Duration batchPeriod) throws IOException {
        directory = directoryOf(owner);
        Directories.delete(directory);
        OwnerOnly.directory(directory);
        cluster = withKeys ? ScratchKeys.addTo(layOut(directory), directory) : layOut(directory);
        try {
            for (NodeConfig member : cluster.nodes(NodeRole.SEQUENCER)) {
                start(member.name(), true);
            }
            LiveNode gateway = startOutside("scratch-gateway");
            Network forReading = gateway.newNetwork();
            reader = new ScratchReader(gateway, forReading, batchPeriod);
            gateway.run("reader", forReading, reader);
            LiveNode frontEnd = startOutside("scratch-orders");
            Network forWriting = frontEnd.newNetwork();
            frontEnd.run(
                    "submitters",
                    forWriting,
                    new ScratchSubmitters(frontEnd, forWriting, gateway.tickets(), batchPeriod));
        } catch (IOException | RuntimeException e) {
            close();
            throw e;
        }
    }

    private LiveNode startOutside(String name) {
        LiveNode node = LiveNode.scratch(cluster, name);
        outside.add(node);
        return node;
    }

    private void start(String name, boolean newCluster) throws IOException {
        LiveNode member = LiveNode.scratch(cluster, name);
        members.put(name, member);
        Sequencer.start(member, newCluster);
    }

    /** The leader's name, if every member that runs is ready. */
    Optional<String> settledLeader() {
        List<Map<String, Object>> statuses =
                members.values().stream().map(member -> member.admin().status()).toList();
        return statuses.stream()
                .filter(status -> status.get("leader").equals(1L))
                .filter(leader ->
                        statuses.stream().allMatch(status -> status.get("ready").equals(true)))
                .map(leader -> (String) leader.get("name"))
                .findFirst();
    }

    /** To its peers this is a death: its links close, and it hands nothing over. */
    void kill(String name) {
        LiveNode member = members.remove(name);
        member.isolate(true);
        member.close();
    }

    /** On a busy machine it may find nobody ready, and then stays. */
    void handOver(String leader) {
        try {
            members.get(leader).admin().actionAt("/admin/transfer").perform(Map.of());
        } catch (Exception e) {
            LOG.info("the scratch leader has not handed over: {}", e.toString());
        }
    }

    void restart(String name) throws IOException {
        start(name, false);
    }

    ClusterConfig cluster() {
        return cluster;
    }

    long sequence() {
        return reader.sequence();
    }

    @Override
    public void close() {
        outside.forEach(LiveNode::close);
        members.values().forEach(member -> member.isolate(true));
        // Together, since each takes up to a second, and the others would meanwhile complain of it.
        CompletableFuture.allOf(members.values().stream()
                        .map(member -> CompletableFuture.runAsync(member::close, task -> new Thread(task).start()))
                        .toArray(CompletableFuture<?>[]::new))
                .join();
        Directories.delete(directory);
    }

    private static ClusterConfig layOut(Path directory) throws IOException {
        SpareAddress spare = SpareAddress.find();
        List<NodeConfig> nodes = new ArrayList<>();
        for (int i = 0; i < MEMBERS + 2; i++) {
            NodeRole role = i < MEMBERS ? NodeRole.SEQUENCER : i == MEMBERS ? NodeRole.GATEWAY : NodeRole.ORDERS;
            String name = "scratch-" + (i < MEMBERS ? FIRST_ID + i : role.label());
            int port = spare.port() - i * NodeConfig.PORTS;
            nodes.add(new NodeConfig(FIRST_ID + i, name, role, spare.host(), port, directory.resolve(name)));
        }
        return new ClusterConfig("scratch", "", nodes, Map.of(Setting.SEGMENT_MB, SEGMENT_MB));
    }
}
