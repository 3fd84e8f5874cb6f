package meridian.replica.archive;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import meridian.core.DamagedStateException;
import meridian.platform.ClusterConfig;
import meridian.platform.Duty;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.config.ClusterLayout;
import meridian.platform.net.Network;
import meridian.platform.net.Wire;
import meridian.protocol.Channel;
import meridian.replica.History;
import meridian.replica.lineage.Stamp;
import meridian.replica.peer.PeerClient;
import meridian.replica.peer.PeerServer;
import meridian.simulator.Fabric;
import meridian.simulator.Host;
import meridian.simulator.Scheduler;
import meridian.simulator.SimulatedNode;
import meridian.simulator.SimulatedProcess;
import meridian.simulator.Trace;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Two snapshotters' archives and a client of theirs, in simulated time. Each record makes one message. */
final class SimulatedArchives {
    static final int MESSAGE_BYTES = 64;

    private static final long CYCLE_NANOS = MILLISECONDS.toNanos(50);

    final Scheduler scheduler = new Scheduler(1);
    final ClusterConfig cluster;
    final Snapshotter[] snapshotters = new Snapshotter[2];

    /** Sees each frame between the client and a snapshotter. */
    UnaryOperator<byte[]> onAnswer = frame -> frame;

    UnaryOperator<byte[]> onQuestion = frame -> frame;
    ArchiveClient client;
    long head;
    long certifiedAtMost = Long.MAX_VALUE;
    long runningSeconds;
    long retentionSeconds = Setting.INITIAL_RETENTION_S.defaultValue();
    boolean mayServe = true;
    /** Of a disk that holds nothing else. */
    long diskBytes = Long.MAX_VALUE;

    private final Fabric fabric;
    private final long[][] lastNumbers = new long[Channel.values().length][16];
    private SimulatedNode gateway;

    SimulatedArchives(ClusterLayout layout) {
        cluster = layout.nodes(NodeRole.SNAPSHOTTER, 2)
                .nodes(NodeRole.GATEWAY, 1)
                .basePort(1_000)
                .build();
        List<?> archivePorts = cluster.nodes(NodeRole.SNAPSHOTTER).stream()
                .map(NodeConfig::extraAddress)
                .toList();
        fabric = new Fabric(
                scheduler,
                (wire, server, fromServer, frame) ->
                        archivePorts.contains(server) ? (fromServer ? onAnswer : onQuestion).apply(frame) : frame);
        start(0);
        start(1);
        restartClient();
    }

    void restartClient() {
        if (gateway != null) {
            gateway.process().kill();
        }
        gateway = node(cluster.nodes(NodeRole.GATEWAY).get(0));
        Network network = gateway.newNetwork();
        client = new ArchiveClient(gateway, network);
        gateway.run("client", network, slowly(client::poll));
        runMillis(500);
    }

    void start(int index) {
        snapshotters[index] =
                new Snapshotter(node(cluster.nodes(NodeRole.SNAPSHOTTER).get(index)));
    }

    void kill(int index) {
        snapshotters[index].node.process().kill();
    }

    void runMillis(long millis) {
        scheduler.runFor(MILLISECONDS.toNanos(millis));
    }

    void produce(Channel channel, int key, int messages) {
        UnsafeBuffer message = new UnsafeBuffer(new byte[MESSAGE_BYTES]);
        for (int i = 0; i < messages; i++) {
            long number = ++lastNumbers[channel.ordinal()][key];
            message.putLong(8, ++head);
            for (int at = 16; at < MESSAGE_BYTES; at += Long.BYTES) {
                message.putLong(at, word(key, number, at));
            }
            for (Snapshotter snapshotter : snapshotters) {
                if (snapshotter.node.process().isAlive()) {
                    snapshotter.writer.onOutput(channel, key, number, message, 0, MESSAGE_BYTES);
                }
            }
        }
    }

    /** Its stamps are as hard to compress as real ones. */
    static ArchiveWriter.LastRecord lastRecordAt(LongSupplier runningSeconds) {
        return new ArchiveWriter.LastRecord() {
            @Override
            public Stamp stampAt(long sequence) {
                Random bits = new Random(sequence);
                return new Stamp(sequence, bits.nextLong(), 1);
            }

            @Override
            public long runningSeconds() {
                return runningSeconds.getAsLong();
            }
        };
    }

    /** Ends the chunk, and lets it be written. */
    void cut() {
        for (Snapshotter snapshotter : snapshotters) {
            snapshotter.writer.cut(head);
        }
        runMillis(500);
    }

    Reading read(Channel channel, int key, long from, int limit) {
        Reading reading = new Reading(from);
        client.read(channel, key, from, limit, head, lastNumbers[channel.ordinal()][key] + 1, reading);
        for (int waited = 0; !reading.ended && waited < 600; waited++) {
            runMillis(50);
        }
        assertThat(reading.ended).isTrue();
        return reading;
    }

    void expectMessages(Channel channel, int key, long from, long through) {
        for (long next = from; next <= through; ) {
            Reading reading = read(channel, key, next, (int) (through - next + 1));
            assertThat(reading.next)
                    .as("reading %s %d from %d", channel, key, next)
                    .isGreaterThan(next);
            assertThat(reading.wrong).isEmpty();
            next = reading.next;
        }
    }

    static void flipBit(Path file, double where) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[(int) (bytes.length * where)] ^= 0x10;
        Files.write(file, bytes);
    }

    private static long word(int key, long number, int at) {
        long mixed = (number * 1_021 + key * 64 + at) * 0x9E37_79B9_7F4A_7C15L;
        return (mixed ^ mixed >>> 31) * 0xBF58_476D_1CE4_E5B9L;
    }

    private SimulatedNode node(NodeConfig config) {
        var process = new SimulatedProcess(scheduler, fabric, new Host(config.host()), 0, failure -> {
            throw new AssertionError(failure);
        });
        return new SimulatedNode(cluster, config, process, new Trace(scheduler), 1);
    }

    private static Duty slowly(Duty duty) {
        return new Duty() {
            @Override
            public int doWork(long nowNanos) {
                return duty.doWork(nowNanos);
            }

            @Override
            public long idleNanos() {
                return CYCLE_NANOS;
            }
        };
    }

    final class Snapshotter {
        final SimulatedNode node;
        final OutputArchive archive;
        final ArchiveWriter writer;
        DamagedStateException fencedFor;

        Snapshotter(SimulatedNode node) {
            this.node = node;
            archive = OutputArchive.start(
                    node, () -> mayServe, () -> diskBytes == Long.MAX_VALUE ? diskBytes : diskBytes - usedBytes());
            long coreStart = head;
            writer = archive.writerAfter(coreStart, lastRecordAt(() -> runningSeconds));
            Network network = node.newNetwork();
            Queue<Runnable> tasks = new ArrayDeque<>();
            network.listen(
                    node.config().peerAddress(),
                    Wire.PEER,
                    new PeerServer(null, null, () -> Optional.of(archive.files()), node.background(), tasks::add));
            PeerClient peers = new PeerClient(network, node.clock());
            ArchiveRefill refill = archive.newRefill(peers, tasks::add, stamp -> false);
            node.run("replica", network, slowly(nowNanos -> {
                archive.keepFrom(runningSeconds - retentionSeconds);
                try {
                    writer.advance(head, Math.min(head, certifiedAtMost));
                } catch (DamagedStateException e) {
                    fencedFor = e;
                }
                peers.expire(nowNanos);
                refill.poll(nowNanos, coreStart);
                for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
                    task.run();
                }
                return 0;
            }));
        }

        long gauge(String name) {
            return node.admin().number(name);
        }

        long usedBytes() {
            try (Stream<Path> files = Files.walk(node.config().directory())) {
                return files.filter(Files::isRegularFile)
                        .mapToLong(file -> file.toFile().length())
                        .sum();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        List<Path> files() throws IOException {
            try (Stream<Path> files = Files.list(node.config().directory().resolve("output"))) {
                return files.sorted().toList();
            }
        }
    }

    static final class Reading implements History.Reader {
        final List<Long> wrong = new ArrayList<>();
        long next;
        long oldestRetained;
        boolean ended;

        Reading(long from) {
            next = from;
        }

        @Override
        public void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
            assertThat(number).isEqualTo(next++);
            for (int at = 16; at < MESSAGE_BYTES; at += Long.BYTES) {
                if (message.getLong(offset + at) != word(key, number, at)) {
                    wrong.add(number);
                }
            }
        }

        @Override
        public void onEnd() {
            ended = true;
        }

        @Override
        public void onGone(long oldest) {
            oldestRetained = oldest;
            ended = true;
        }
    }
}
