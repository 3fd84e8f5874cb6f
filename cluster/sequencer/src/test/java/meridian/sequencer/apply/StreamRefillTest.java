package meridian.sequencer.apply;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.config.ClusterLayout;
import meridian.platform.net.Network;
import meridian.platform.node.LiveNode;
import meridian.protocol.RecordKind;
import meridian.sequencer.numbering.NumberingState;
import meridian.stream.block.Block;
import meridian.stream.block.BlockBuilder;
import meridian.stream.block.Timelines;
import meridian.stream.log.BlockRing;
import meridian.stream.log.SegmentReader;
import meridian.stream.log.StreamLog;
import meridian.stream.net.Standing;
import meridian.stream.net.StreamServer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class StreamRefillTest {
    private static final long FOREIGN_END = 60_000;
    private static final long SOUND_START = 80_000;
    private static final long CHECKPOINT = 81_000;
    private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The foreign stream's last block releases its history, and the sound one begins beyond its end. Either would archive it. */
    @Test
    void whatItFetchedOfAnotherHistoryIsNotArchivedAsOurs(@TempDir Path directory) throws IOException {
        ClusterConfig cluster = new ClusterLayout(directory)
                .nodes(NodeRole.SEQUENCER, 3)
                .set(Setting.SEGMENT_MB, 1)
                .set(Setting.ARCHIVE_STREAM, 1)
                .build();
        try (LiveNode empty = LiveNode.embedded(cluster, "sequencer-1");
                LiveNode foreign = LiveNode.embedded(cluster, "sequencer-2");
                LiveNode sound = LiveNode.embedded(cluster, "sequencer-3");
                Network network = empty.newNetwork();
                StreamLog log = StreamLog.open(empty)) {
            try (StreamLog files = StreamLog.open(foreign)) {
                extend(files, FOREIGN_END - 100, 0);
                files.force();
                extend(files, FOREIGN_END, FOREIGN_END - 100);
            }
            StreamLog soundLog = StreamLog.open(sound);
            soundLog.restartAfter(SOUND_START, 7);
            extend(soundLog, CHECKPOINT, 0);
            var target = new NumberingState(
                    CHECKPOINT, soundLog.lastDigest(), 0, 0, 0, 0, new long[0], new long[0], Timelines.NONE, 0);

            try (StreamRefill refill = new StreamRefill(empty, network, log, target)) {
                serve(foreign, StreamLog.open(foreign));
                run(refill, network, log, () -> refill.lastSequence() == FOREIGN_END);
                long endNanos = System.nanoTime() + RETENTION_NANOS;
                run(refill, network, log, () -> System.nanoTime() - endNanos > 0);
                serve(sound, soundLog);
                run(refill, network, log, refill::isProved);
                refill.install();
            }
        }

        try (Stream<Path> files =
                Files.walk(cluster.node("sequencer-1").orElseThrow().directory())) {
            assertThat(files.filter(file -> file.getParent().endsWith("stream-archive")
                            || file.getParent().endsWith("unarchived")))
                    .allMatch(file -> file.getFileName().toString().contains(".aside-"));
        }
    }

    @Test
    void evenIfItIsRestartedMeanwhile(@TempDir Path directory) throws IOException {
        ClusterConfig cluster = new ClusterLayout(directory)
                .nodes(NodeRole.SEQUENCER, 3)
                .set(Setting.SEGMENT_MB, 1)
                .build();
        Path archive = directory.resolve("stream-archive");
        try (LiveNode empty = LiveNode.embedded(cluster, "sequencer-1");
                LiveNode foreign = LiveNode.embedded(cluster, "sequencer-2");
                LiveNode sound = LiveNode.embedded(cluster, "sequencer-3");
                Network network = empty.newNetwork()) {
            StreamLog foreignLog = StreamLog.open(foreign);
            extend(foreignLog, FOREIGN_END, 0);
            serve(foreign, foreignLog);
            StreamLog soundLog = StreamLog.open(sound);
            soundLog.restartAfter(SOUND_START, 7);
            extend(soundLog, CHECKPOINT, 0);
            var target = new NumberingState(
                    CHECKPOINT, soundLog.lastDigest(), 0, 0, 0, 0, new long[0], new long[0], Timelines.NONE, 0);
            try (StreamLog log = openWithNoBackground(empty, archive);
                    StreamRefill refill = new StreamRefill(empty, network, log, target)) {
                run(refill, network, log, () -> refill.lastSequence() == FOREIGN_END);
                assertThat(log.lastSequence()).as("what has entered stream/").isZero();
                // If only a further block had them written, a fetch that has filled its ring would wait for ever.
                try (var files = new SegmentReader(empty.config().directory().resolve("incoming"))) {
                    run(refill, network, log, () -> files.read(FOREIGN_END, new Block()) == SegmentReader.Result.FOUND);
                }
            }
            serve(sound, soundLog);
            try (StreamLog log = openWithNoBackground(empty, archive);
                    StreamRefill refill = new StreamRefill(empty, network, log, target)) {
                run(refill, network, log, refill::isProved);
                refill.install();
                log.upkeep(System.nanoTime() + RETENTION_NANOS);
            }
        }

        try (Stream<Path> files = Files.list(archive)) {
            assertThat(files).allMatch(file -> file.getFileName().toString().contains(".aside-"));
        }
    }

    /** So that no file is on its way to the archive when the test looks there. */
    private static StreamLog openWithNoBackground(LiveNode node, Path archive) {
        return new StreamLog(
                StreamLog.directoryIn(node.config().directory()),
                StreamLog.segmentBytes(node),
                0,
                archive,
                new BlockRing(ByteBuffer.allocateDirect(StreamLog.ringBytes(node))),
                Runnable::run);
    }

    private static void run(StreamRefill refill, Network network, StreamLog log, BooleanSupplier done) {
        while (!done.getAsBoolean()) {
            assertThat(Thread.currentThread().isInterrupted()).isFalse();
            refill.doWork(System.nanoTime());
            log.upkeep(System.nanoTime());
            network.poll(TimeUnit.MILLISECONDS.toNanos(1));
        }
    }

    private static void serve(LiveNode node, StreamLog log) {
        node.onStop(log);
        Network network = node.newNetwork();
        node.run("stream", network, new StreamServer(node, network, log, Standing.NONE));
    }

    private static void extend(StreamLog log, long lastSequence, long retainFrom) {
        UnsafeBuffer payload = new UnsafeBuffer(new byte[64]);
        while (log.lastSequence() < lastSequence) {
            BlockBuilder block = new BlockBuilder().begin(log.lastSequence() + 1, log.lastDigest());
            while (block.count() < 100) {
                block.add(RecordKind.SERVICE, 1, payload, 0, payload.capacity());
            }
            log.append(block.finish(1, retainFrom));
        }
    }
}
