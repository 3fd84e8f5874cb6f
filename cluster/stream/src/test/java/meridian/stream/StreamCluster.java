package meridian.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.config.ClusterLayout;
import meridian.platform.net.Network;
import meridian.platform.node.LiveNode;
import meridian.stream.block.Timelines;
import meridian.stream.log.StreamLog;
import meridian.stream.net.Standing;
import meridian.stream.net.StreamServer;
import meridian.stream.relay.Relay;
import org.agrona.IoUtil;

/** Real relays and stream servers on loopback, and one replica. The test plays Raft; sequencer-1 leads. */
public final class StreamCluster implements AutoCloseable {
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);
    private static final long QUIET_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    private static final int NOBODYS_PORT = 1;

    private final ClusterConfig config;
    private final Map<String, LiveNode> nodes = new LinkedHashMap<>();
    private final Map<String, StreamLog> logs = new HashMap<>();
    private final Map<String, Standing> standings = new HashMap<>();
    private final Network network;
    private final StreamTail tail;
    private History.Checker checker = new History.Checker(1);
    private Timelines timelines = History.TIMELINES;
    private long committed;
    private long retainFrom;

    public StreamCluster(Path directory, int sequencers, int relays) {
        this(layout(directory, sequencers, relays).build());
    }

    public StreamCluster(ClusterConfig config) {
        this.config = config;
        config.nodes().forEach(node -> start(node.name()));
        network = node("matching-1").newNetwork();
        tail = new RelayTail(node("matching-1"), network);
    }

    public static ClusterLayout layout(Path directory, int sequencers, int relays) {
        return new ClusterLayout(directory)
                .nodes(NodeRole.SEQUENCER, sequencers)
                .nodes(NodeRole.RELAY, relays)
                .nodes(NodeRole.MATCHING, 1)
                .set(Setting.SEGMENT_MB, 1);
    }

    public void start(String name) {
        start(name, config);
    }

    /** Restarts relays so that they look for the sequencers where nobody listens. */
    public void partFromSequencers(String... names) {
        List<NodeConfig> misplaced = config.nodes().stream()
                .map(node -> node.has(NodeRole.SEQUENCER)
                        ? new NodeConfig(
                                node.id(), node.name(), node.roles(), node.host(), NOBODYS_PORT, node.directory())
                        : node)
                .toList();
        stop(names);
        for (String name : names) {
            start(name, new ClusterConfig(config.name(), config.operatorCredential(), misplaced, config.settings()));
        }
    }

    private void start(String name, ClusterConfig config) {
        LiveNode node = LiveNode.embedded(config, name);
        nodes.put(name, node);
        if (node.config().has(NodeRole.RELAY)) {
            Relay.start(node);
        } else if (node.config().has(NodeRole.SEQUENCER)) {
            StreamLog log = StreamLog.open(node);
            node.onStop(log);
            logs.put(name, log);
            Network serving = node.newNetwork();
            List<Integer> everybody = config.nodes(NodeRole.SEQUENCER).stream()
                    .map(NodeConfig::id)
                    .toList();
            Standing standing = standings.getOrDefault(
                    name, new Standing.Fixed(everybody, 0, name.equals("sequencer-1"), timelines));
            node.run("stream", serving, new StreamServer(node, serving, log, standing));
        }
    }

    /** Restarts sequencers, which then report these voters as of a Raft entry. */
    public void report(List<Integer> voters, long index, String... names) {
        for (String name : names) {
            stop(name);
            standings.put(name, new Standing.Fixed(voters, index, false, timelines));
            start(name);
        }
    }

    /** Restarts a sequencer, which then reports timelines of its own. */
    public void report(Timelines own, String name) {
        stop(name);
        standings.put(name, new Standing.Fixed(List.of(1, 2, 3), 0, false, own));
        start(name);
    }

    public void stop(String... names) {
        for (String name : names) {
            logs.remove(name);
            nodes.remove(name).close();
        }
    }

    /** Restarts a relay with a disk that holds these numbers of another history. */
    public void giveForeignDisk(String relay, long afterSequence, long lastSequence) {
        stop(relay);
        IoUtil.delete(config(relay).directory().toFile(), false);
        try (var node = LiveNode.embedded(config, relay);
                StreamLog foreign = StreamLog.open(node)) {
            if (afterSequence > 0) {
                foreign.restartAfter(afterSequence, 7);
            }
            History.extendAsForeign(foreign, lastSequence);
        }
        start(relay);
    }

    /** Restarts every sequencer in a new timeline, whose parent ends at this number. Whatever lay beyond is given up. */
    public void beginTimelineAfter(long sequence) {
        List<String> sequencers =
                config.nodes(NodeRole.SEQUENCER).stream().map(NodeConfig::name).toList();
        sequencers.forEach(this::stop);
        timelines = timelines.then(timelines.currentId() + 1, sequence + 1, sequence / History.BLOCK_RECORDS);
        committed = sequence;
        for (String name : sequencers) {
            try (var node = LiveNode.embedded(config, name);
                    StreamLog log = StreamLog.open(node)) {
                log.truncateAfter(sequence);
            }
            start(name);
        }
    }

    /** Every running sequencer applies this many more records. */
    public void commit(long records) {
        committed += records;
        logs.values().forEach(log -> History.extend(log, committed, retainFrom, timelines));
    }

    /** The sequencer gets its next block wrong, and so every digest after it. */
    public void corrupt(String sequencer) {
        StreamLog log = logs.get(sequencer);
        log.append(History.block(log.lastSequence() + 1, log.lastDigest(), retainFrom, sequencer.hashCode()));
    }

    public void releaseHistoryBefore(long sequence) {
        retainFrom = sequence;
    }

    public void seek(long sequence) {
        tail.seek(sequence);
        checker = new History.Checker(sequence);
    }

    public void awaitReplica() {
        await("the replica reads up to " + committed, () -> checker.last() == committed);
    }

    public void awaitRelay(String name) {
        await(name + " stores up to " + committed, () -> number(name, "sequence") == committed);
    }

    public void awaitEvent(String name, String kind) {
        await(name + " reports " + kind, () -> events(name).contains(kind));
    }

    public void awaitRelayComplaint(String name, String words) {
        await(
                name + " says " + words,
                () -> node(name).admin().reasonsNotReady().toString().contains(words));
    }

    public void expectReplicaStaysAt(long sequence) {
        long start = System.nanoTime();
        await("time passes", () -> System.nanoTime() - start > QUIET_NANOS);
        assertThat(checker.last()).isEqualTo(sequence);
    }

    /** The replica reads meanwhile, and checks every record. */
    public void await(String what, BooleanSupplier condition) {
        long start = System.nanoTime();
        while (!condition.getAsBoolean()) {
            assertThat(System.nanoTime() - start).as("the wait until %s", what).isLessThan(TIMEOUT_NANOS);
            network.poll(tail.poll(checker, 10_000) > 0 ? 0 : TimeUnit.MILLISECONDS.toNanos(1));
        }
    }

    public long number(String name, String key) {
        return (Long) node(name).admin().status().get(key);
    }

    public String events(String name) {
        return node(name).admin().status().get("events").toString();
    }

    public LiveNode node(String name) {
        return nodes.get(name);
    }

    public StreamLog log(String sequencer) {
        return logs.get(sequencer);
    }

    public NodeConfig config(String name) {
        return config.node(name).orElseThrow();
    }

    public Network network() {
        return network;
    }

    public StreamTail tail() {
        return tail;
    }

    @Override
    public void close() {
        tail.close();
        network.close();
        nodes.values().forEach(LiveNode::close);
    }
}
