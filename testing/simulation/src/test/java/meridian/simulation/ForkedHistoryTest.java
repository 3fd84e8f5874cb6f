package meridian.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.config.ClusterLayout;
import meridian.platform.net.Network;
import meridian.protocol.RecordHandler;
import meridian.sequencer.consensus.SimulatedConsensus;
import meridian.sequencer.numbering.Numbering;
import meridian.sequencer.numbering.NumberingState;
import meridian.sequencer.raft.Committed;
import meridian.simulator.Fabric;
import meridian.simulator.Host;
import meridian.simulator.Scheduler;
import meridian.simulator.SimulatedAdmin;
import meridian.simulator.SimulatedNode;
import meridian.simulator.SimulatedProcess;
import meridian.simulator.Trace;
import meridian.stream.RelayTail;
import meridian.stream.block.Block;
import meridian.stream.log.SegmentReader;
import meridian.stream.log.StreamLog;
import meridian.stream.relay.Relay;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The sequencers are restored again and again from any of their backups, so that history becomes a tree. Relays meanwhile run on,
 * are cut off, or come back with the disk of any branch. Nobody who knows the venue's timeline may hold or hand over another's block.
 */
@Tag("slow")
class ForkedHistoryTest {
    private static final int FAULTS = 30;

    private final Path directory = Disks.newDirectory();
    private final Map<NodeConfig, Host> hosts = new HashMap<>();
    private final Map<NodeConfig, SimulatedNode> running = new HashMap<>();
    private final List<SimulatedNode> lives = new ArrayList<>();
    private final List<Runnable> backups = new ArrayList<>();
    private final Map<NodeConfig, List<Runnable>> oldDisks = new HashMap<>();
    private final List<Runnable> partitions = new ArrayList<>();

    /** Of the venue's present history, by each block's last number. */
    private final Map<Long, Long> digests = new HashMap<>();

    private Numbering venue = new Numbering(NumberingState.EMPTY);
    private Scheduler scheduler;
    private Trace trace;
    private Fabric fabric;
    private ClusterConfig cluster;
    private SimulatedLog log;
    private long lastRead;

    /** From a restore until its timeline has begun, nobody can know where the old one ends. */
    private boolean restoring;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("forks", 40));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyNodeEndsOnTheVenuesBranch(long seed) {
        open(seed);
        for (int fault = 0; fault < FAULTS; fault++) {
            strike();
            runFor(scheduler.between(1, 30));
        }
        heal();
        long end = venue.sequence();
        await(() -> lastRead >= end && keepers().allMatch(keeper -> isLevel(keeper, end)));
        keepers().forEach(this::checkStream);
    }

    private void open(long seed) {
        scheduler = new Scheduler(seed);
        trace = new Trace(scheduler);
        fabric = new Fabric(scheduler, Fabric.Tap.NONE);
        cluster = new ClusterLayout(directory)
                .basePort(1_000)
                .nodes(NodeRole.SEQUENCER, 3)
                .nodes(NodeRole.RELAY, scheduler.oneIn(3) ? 6 : 3)
                .nodes(NodeRole.MATCHING, 1)
                .set(Setting.SEGMENT_MB, 1)
                .set(Setting.ARCHIVE_STREAM, 1)
                .build();
        log = new SimulatedLog(seed, scheduler, trace, sequencers(), this::onCommit);
        for (NodeConfig node : cluster.nodes()) {
            hosts.put(node, new Host("10.0.0." + node.id()));
            hosts.get(node).setLatency(() -> scheduler.upTo(MILLISECONDS.toNanos(5)));
            oldDisks.put(node, new ArrayList<>(List.of(() -> {})));
            start(node);
        }
        backUpSequencers();
    }

    private void strike() {
        NodeConfig relay = scheduler.oneOf(cluster.nodes(NodeRole.RELAY));
        switch (scheduler.between(1, 8)) {
            case 1 -> backUpSequencers();
            case 2, 3 -> restoreSequencers();
            case 4 -> emptyASequencer();
            case 5 -> partitions.add(hosts.get(relay).isolate());
            case 6 ->
                sequencers().forEach(from -> partitions.add(hosts.get(relay).cutWayTo(hosts.get(from))));
            case 7 -> swapDisk(relay);
            default -> heal();
        }
    }

    private void backUpSequencers() {
        awaitSequencers();
        sequencers().forEach(this::kill);
        List<Runnable> parts = new ArrayList<>(List.of(log.backUp()));
        sequencers().forEach(node -> parts.add(Disks.backUp(node.directory())));
        backups.add(() -> parts.forEach(Runnable::run));
        sequencers().forEach(this::start);
    }

    private void restoreSequencers() {
        sequencers().forEach(this::kill);
        sequencers().forEach(node -> Disks.wipe(node.directory()));
        scheduler.oneOf(backups).run();
        venue = new Numbering(NumberingState.EMPTY);
        digests.clear();
        LongStream.rangeClosed(0, log.committedIndex()).mapToObj(log::entry).forEach(this::onCommit);
        restoring = true;
        sequencers().forEach(this::start);
    }

    /** It fetches its stream from the relays first, whichever branch they are on. */
    private void emptyASequencer() {
        awaitSequencers();
        NodeConfig victim = scheduler.oneOf(sequencers());
        kill(victim);
        Disks.wipe(victim.directory());
        log.wipe(victim.id());
        start(victim);
        scheduler.runFor(scheduler.upTo(MILLISECONDS.toNanos(500)));
        kill(victim);
        checkStream(victim);
        start(victim);
    }

    private void swapDisk(NodeConfig relay) {
        kill(relay);
        oldDisks.get(relay).add(Disks.backUp(relay.directory()));
        Disks.wipe(relay.directory());
        scheduler.oneOf(oldDisks.get(relay)).run();
        start(relay);
    }

    private void heal() {
        partitions.forEach(Runnable::run);
        partitions.clear();
    }

    private void onCommit(Committed entry) {
        long before = venue.timelines().currentId();
        Block block = entry.input() == null ? null : venue.apply(new UnsafeBuffer(entry.input()));
        if (block != null) {
            digests.put(block.lastSequence(), block.digest());
            restoring &= block.timelineId() == before;
        }
    }

    private void start(NodeConfig config) {
        var process = new SimulatedProcess(scheduler, fabric, hosts.get(config), MILLISECONDS.toNanos(15), failure -> {
            Violation.unless(
                    config.isReplica() && failure.toString().contains("given up"),
                    () -> config.name() + " stopped: " + failure);
            scheduler.after(MILLISECONDS.toNanos(200), () -> start(config));
        });
        var node = new SimulatedNode(cluster, config, process, trace, scheduler.between(1, Integer.MAX_VALUE - 1));
        running.put(config, node);
        lives.add(node);
        try {
            Files.createDirectories(config.directory());
            switch (config.role()) {
                case SEQUENCER -> SimulatedConsensus.start(node, log);
                case RELAY -> Relay.start(node);
                default -> startReader(node);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Reads from the first record, as a replica would. Each block has one record here. */
    private void startReader(SimulatedNode node) {
        Network network = node.newNetwork();
        RelayTail tail = new RelayTail(node, network);
        node.onStop(tail);
        lastRead = 0;
        RecordHandler handler = (sequence, time, kind, writerId, payload, offset, length) -> {
            boolean isTrue = Long.valueOf(tail.digestAt(sequence)).equals(digests.get(sequence));
            Violation.unless(
                    isTrue || !isVenues(tail.timelineAt(Long.MAX_VALUE)),
                    () -> "a replica was handed an abandoned " + sequence);
            lastRead = isTrue ? sequence : 0;
        };
        node.run("reader", network, nowNanos -> tail.poll(handler, 20));
    }

    private void kill(NodeConfig node) {
        running.get(node).process().kill();
    }

    private void awaitSequencers() {
        long next = venue.sequence() + 1;
        await(() -> !restoring && sequencers().stream().allMatch(node -> isLevel(node, next)));
    }

    private boolean isLevel(NodeConfig node, long sequence) {
        SimulatedAdmin admin = running.get(node).admin();
        return admin.whyNotReady().isEmpty()
                && admin.number("sequence") >= sequence
                && (node.has(NodeRole.SEQUENCER) || knowsTheTimeline(node));
    }

    private boolean knowsTheTimeline(NodeConfig relay) {
        SimulatedAdmin admin = running.get(relay).admin();
        return isVenues(HexFormat.fromHexDigitsToLong((String) admin.value("timeline")));
    }

    private boolean isVenues(long timelineId) {
        return !restoring && timelineId == venue.timelines().currentId();
    }

    private void await(BooleanSupplier condition) {
        for (int tenths = 0; !condition.getAsBoolean(); tenths++) {
            Violation.unless(
                    tenths < 200,
                    () -> "stuck at " + venue.sequence() + ", with the reader at " + lastRead + ": "
                            + keepers()
                                    .map(node -> running.get(node).admin().whyNotReady())
                                    .toList());
            runFor(1);
        }
    }

    private void runFor(int tenthsOfASecond) {
        for (int tenth = 0; tenth < tenthsOfASecond; tenth++) {
            scheduler.runFor(MILLISECONDS.toNanos(100));
            cluster.nodes(NodeRole.RELAY).stream()
                    .filter(this::knowsTheTimeline)
                    .forEach(this::checkStream);
        }
    }

    private void checkStream(NodeConfig node) {
        Path files = StreamLog.directoryIn(node.directory());
        Block block = new Block();
        try (SegmentReader reader = new SegmentReader(files)) {
            for (long next = SegmentReader.oldestSequence(files);
                    reader.read(next, block) == SegmentReader.Result.FOUND;
                    next = block.lastSequence() + 1) {
                Violation.unless(
                        Long.valueOf(block.digest()).equals(digests.get(block.lastSequence())),
                        () -> node.name() + " holds an abandoned " + block.lastSequence());
            }
        }
    }

    private List<NodeConfig> sequencers() {
        return cluster.nodes(NodeRole.SEQUENCER);
    }

    private Stream<NodeConfig> keepers() {
        return cluster.nodes().stream().filter(node -> !node.isReplica());
    }

    @AfterEach
    void close() {
        lives.forEach(SimulatedNode::close);
        Disks.wipe(directory);
    }
}
