package meridian.stream.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import meridian.protocol.RecordKind;
import meridian.stream.Disks;
import meridian.stream.History;
import meridian.stream.block.Block;
import meridian.stream.block.BlockBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StreamLogTest {
    private static final long SEGMENT_BYTES = 1 << 20;
    private static final Executor STALLED_DISK = task -> {};

    @TempDir
    Path directory;

    @Test
    void anyRangeReadsBackAfterARestart() {
        write(100_000);
        try (StreamLog log = open()) {
            History.extend(log, 120_000, 0);
        }

        assertThat(replay(1, Long.MAX_VALUE)).isEqualTo(120_000);
        assertThat(replay(54_321, 101_234)).isEqualTo(101_234);
        assertThat(replay(120_001, Long.MAX_VALUE)).isEqualTo(120_000);
    }

    @Test
    void aCrashKeepsWhatWasForced() {
        StreamLog crashed = open(null, STALLED_DISK);
        History.extend(crashed, 1_000, 0);
        crashed.force();
        History.extend(crashed, 2_000, 0);

        try (StreamLog log = open()) {
            assertThat(log.lastSequence()).isEqualTo(1_000);
        }
    }

    @Test
    void aStalledDiskSlowsTheWriterAndLosesNothing() {
        try (StreamLog log = open(null, STALLED_DISK)) {
            History.extend(log, 60_000, 0);
            assertThat(log.hasRoom()).isFalse();
            History.extend(log, 300_000, 0);
        }
        assertThat(replay(1, Long.MAX_VALUE)).isEqualTo(300_000);
    }

    /** Small blocks use up the ring's slots before its bytes, so each append overwrites the oldest slot. */
    @Test
    void aReplayOfSmallBlocksBesideTheWriterIsNotTakenForDamage() {
        ExecutorService disk = Executors.newSingleThreadExecutor();
        BlockRing ring = new BlockRing(ByteBuffer.allocateDirect(BlockRing.bytesFor(64 * SEGMENT_BYTES)));
        try (StreamLog log = new StreamLog(directory, 64 * SEGMENT_BYTES, 0, null, ring, disk)) {
            BlockBuilder builder = new BlockBuilder();
            for (long sequence = 1; sequence <= 3_000_000; sequence++) {
                log.append(builder.begin(sequence, log.lastDigest())
                        .add(RecordKind.TICK, 0, null, 0, 0)
                        .finish(sequence, 0));
            }
            log.force();
        } finally {
            disk.shutdown();
        }
    }

    @Test
    void aTornOrDamagedTailIsDroppedAndWrittenAgain() throws IOException {
        write(300);
        Path segment = Disks.segmentsIn(directory).get(0);
        long size = Files.size(segment);
        int lastBlockBytes = History.block(201, 0, 0, 0).length();

        for (int back : new int[] {1, 1_000, lastBlockBytes - 3, lastBlockBytes - 20, lastBlockBytes}) {
            Disks.cutTo(segment, size - back);
            expectRecoveryAt(200, 300);
            Disks.flipBit(segment, size - back);
            expectRecoveryAt(200, 300);
        }
    }

    @Test
    void aSegmentWhoseHeaderNeverReachedTheDiskIsDropped() throws IOException {
        write(30_000);
        Disks.cutTo(Disks.segmentsIn(directory).get(1), 5);

        expectRecoveryAt(Segment.list(directory).last() - 1, 30_000);
    }

    @Test
    void damageOrAMissingSegmentIsNeverReadPast() throws IOException {
        write(100_000);
        List<Path> segments = Disks.segmentsIn(directory);

        Files.delete(segments.get(2));
        assertThatThrownBy(() -> replay(30_000, Long.MAX_VALUE)).hasMessageContaining("damaged at");
        Disks.flipBit(segments.get(0), 100);
        assertThatThrownBy(() -> replay(1, 10)).hasMessageContaining("damaged at 1");
    }

    @Test
    void aBlockOfAnotherHistoryOrNumberIsRefused() {
        try (StreamLog log = open()) {
            History.extend(log, 100, 0);
            assertThatThrownBy(() -> log.append(History.block(101, log.lastDigest() + 1, 0, 0)))
                    .hasMessageContaining("does not continue");
            assertThatThrownBy(() -> log.append(History.block(102, log.lastDigest(), 0, 0)))
                    .hasMessageContaining("does not continue");
        }
    }

    @Test
    void truncationGoesBackToAWholeBlockAndItsDigest() {
        try (StreamLog log = open()) {
            History.extend(log, 30_000, 0);
            long digest = log.lastDigest();
            History.extend(log, 90_000, 0);

            log.truncateAfter(30_050);

            assertThat(log.lastSequence()).isEqualTo(30_000);
            assertThat(log.lastDigest()).isEqualTo(digest);
            assertThat(log.ring().read(89_000, new Block())).isFalse();
            History.extend(log, 40_000, 0);
        }
        assertThat(replay(1, Long.MAX_VALUE)).isEqualTo(40_000);
    }

    @Test
    void anEmptyLogRemembersWhereItStarts() {
        try (StreamLog log = open()) {
            History.extend(log, 1_000, 0);
            log.restartAfter(5_000, 77);
        }
        try (StreamLog log = open()) {
            assertThat(List.of(log.oldestSequence(), log.lastSequence(), log.lastDigest()))
                    .containsExactly(5_001L, 5_000L, 77L);
        }
        assertThatThrownBy(() -> replay(1, 10)).hasMessageContaining("the oldest in");
    }

    @Test
    void retentionArchivesOnlySegmentsWhollyBeforeRetainFrom(@TempDir Path archive) {
        long oldest;
        try (StreamLog log = open(archive, Runnable::run)) {
            History.extend(log, 100_000, 0);
            assertThat(log.oldestSequence()).isEqualTo(1);
            History.extend(log, 200_000, 70_000);
            oldest = log.oldestSequence();
        }

        assertThat(oldest).isBetween(40_000L, 70_000L);
        assertThat(replay(oldest, Long.MAX_VALUE)).isEqualTo(200_000);
        assertThat(SegmentReader.replay(archive, 1, Long.MAX_VALUE, new History.Checker(1)))
                .isEqualTo(oldest - 1);
    }

    @Test
    void aReaderAtTheEdgeOfTheRingGetsTheRightBlockOrNone() {
        try (StreamLog log = open()) {
            var writing = CompletableFuture.runAsync(() -> History.extend(log, 1_000_000, 0));
            Block block = new Block();
            long edge = 1;
            while (!writing.isDone()) {
                if (log.ring().read(edge, block)) {
                    assertThat(block.contains(edge) && block.isAuthentic()).isTrue();
                } else if (edge < log.lastSequence()) {
                    edge += History.BLOCK_RECORDS;
                }
            }
            writing.join();
            assertThat(log.ring().read(1, block)).isFalse();
            assertThat(log.ring().read(950_000, block)).isTrue();
        }
    }

    private void expectRecoveryAt(long sequence, long refillTo) {
        try (StreamLog log = open()) {
            assertThat(log.lastSequence()).isEqualTo(sequence);
            History.extend(log, refillTo, 0);
        }
        assertThat(replay(1, Long.MAX_VALUE)).isEqualTo(refillTo);
    }

    private void write(long lastSequence) {
        try (StreamLog log = open()) {
            History.extend(log, lastSequence, 0);
        }
    }

    private long replay(long from, long to) {
        History.Checker checker = new History.Checker(from);
        assertThat(SegmentReader.replay(directory, from, to, checker)).isEqualTo(checker.last());
        return checker.last();
    }

    private StreamLog open() {
        return open(null, Runnable::run);
    }

    private StreamLog open(Path archive, Executor background) {
        BlockRing ring = new BlockRing(ByteBuffer.allocateDirect(BlockRing.bytesFor(SEGMENT_BYTES)));
        return new StreamLog(directory, SEGMENT_BYTES, 2, archive, ring, background);
    }
}
