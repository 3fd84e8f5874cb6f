package meridian.stream.log;

import static meridian.stream.log.SegmentReader.Result.ABSENT;
import static meridian.stream.log.SegmentReader.Result.DAMAGED;
import static meridian.stream.log.SegmentReader.Result.FOUND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import meridian.stream.Disks;
import meridian.stream.History;
import meridian.stream.block.Block;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each test begins with a log whose newest segment has just been made from a spare, and so is all stale blocks. */
@Tag("slow")
class SegmentReuseTest {
    private static final int SEGMENT_BYTES = 1 << 20;
    private static final int MOST_SPARES = 3;
    private static final int PAGE_BYTES = 4096;

    @TempDir
    Path home;

    private Path directory;
    private StreamLog log;
    private int copies;

    @BeforeEach
    void reuseASegment() throws IOException {
        directory = home.resolve("stream");
        log = open(directory);
        History.extend(log, 150_000, 0);
        retireBefore(150_000);
        roll();
        assertThat(Files.size(newest(directory))).isGreaterThanOrEqualTo(SEGMENT_BYTES);
    }

    @Test
    void sparesAreBoundedAndASteadyLogNeedsNoOtherFiles() throws IOException {
        assertThat(spares()).hasSize(MOST_SPARES - 1);
        int files = spares().size() + Disks.segmentsIn(directory).size();

        for (int round = 0; round < 10; round++) {
            retireBefore(log.lastSequence());
            roll();
            assertThat(Files.size(newest(directory))).isGreaterThanOrEqualTo(SEGMENT_BYTES);
            assertThat(spares().size() + Disks.segmentsIn(directory).size()).isEqualTo(files);
        }
        assertThat(replay(directory, log.oldestSequence())).isEqualTo(log.lastSequence());
    }

    /** Which is all that a binary from before the reuse of files expects. */
    @Test
    void aClosedSegmentEndsWithItsLastBlock() throws IOException {
        add(1);
        log.withFiles(log.files()::roll);
        roll();
        add(1);
        log.close();

        for (long first : Segment.list(directory)) {
            ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(Segment.path(directory, first)));
            long next = first;
            for (bytes.position(Segment.HEADER_BYTES); bytes.hasRemaining(); next += History.BLOCK_RECORDS) {
                Block block = new Block().wrap(bytes.array(), bytes.position());
                assertThat(block.isAuthentic() && block.firstSequence() == next).isTrue();
                bytes.position(bytes.position() + block.length());
            }
        }
    }

    @Test
    void aStaleTailIsNotTakenForDamageAfterAKill() throws IOException {
        for (int blocks : new int[] {0, 1, 70}) {
            add(blocks);
            Path killed = copy();
            assertThat(replay(killed, log.oldestSequence())).isEqualTo(log.lastSequence());
            try (StreamLog restarted = open(killed)) {
                assertThat(restarted.lastSequence()).isEqualTo(log.lastSequence());
                assertThat(restarted.droppedBytes()).isZero();
            }
        }
    }

    @Test
    void damageBeforeAStaleTailIsReported() throws IOException {
        long first = log.lastSequence() + 1;
        add(1);
        for (int offset : new int[] {0, 3, 5, 25, 1_000}) {
            Path damaged = copy();
            Disks.flipBit(newest(damaged), Segment.HEADER_BYTES + offset);
            assertThatThrownBy(() -> replay(damaged, first)).hasMessageContaining("damaged at " + first);
            try (StreamLog restarted = open(damaged)) {
                assertThat(restarted.lastSequence()).isEqualTo(first - 1);
                assertThat(restarted.droppedBytes()).isPositive();
            }
        }
    }

    @Test
    void aPowerCutThatKeepsAnyOfTheUnforcedPagesLosesNothingForced() throws IOException {
        add(2);
        long forced = log.lastSequence();
        byte[] before = Files.readAllBytes(newest(directory));
        add(2);
        add(2);
        byte[] after = Files.readAllBytes(newest(directory));

        Random random = new Random(1);
        for (int cut = 0; cut < 20; cut++) {
            byte[] onDisk = before.clone();
            for (int page = 0; page < 16 * PAGE_BYTES; page += PAGE_BYTES) {
                System.arraycopy(random.nextInt(4) == 0 ? before : after, page, onDisk, page, PAGE_BYTES);
            }
            Path survivor = copy();
            Files.write(newest(survivor), onDisk);
            try (StreamLog restarted = open(survivor)) {
                assertThat(restarted.lastSequence()).isBetween(forced, log.lastSequence());
                History.extend(restarted, log.lastSequence() + 1_000, 0);
            }
            assertThat(replay(survivor, log.oldestSequence())).isEqualTo(log.lastSequence() + 1_000);
        }
    }

    @Test
    void aSpareThatWasPreparedButNeverNamedOrIsRubbishDoesNoHarm() throws IOException {
        Path crashed = copy();
        Files.move(newest(crashed), crashed.resolve("spare/0.spare"));
        Files.write(crashed.resolve("spare/00.spare"), new byte[5]);

        try (StreamLog restarted = open(crashed)) {
            assertThat(restarted.lastSequence()).isEqualTo(log.lastSequence());
            History.extend(restarted, 300_000, 0);
        }
        assertThat(replay(crashed, log.oldestSequence())).isEqualTo(300_000);
        assertThat(crashed.resolve("spare")).isEmptyDirectory();
    }

    /** If they were, a power cut that lost the end mark would bring them back. */
    @Test
    void blocksThatWereTakenBackAreNeverWhereTheNextOnesWouldBe() throws IOException {
        Path other = home.resolve("other");
        try (StreamLog diverged = open(other)) {
            diverged.append(History.block(1, Block.INITIAL_DIGEST, 0, 7));
            diverged.force();
            diverged.restartAfter(0, Block.INITIAL_DIGEST);
            assertThat(Files.size(newest(other))).isEqualTo(Segment.HEADER_BYTES);
        }

        add(1);
        long kept = log.lastSequence();
        add(5);
        log.truncateAfter(kept);
        assertThat(Files.size(newest(directory)))
                .isEqualTo(
                        Segment.HEADER_BYTES + History.block(kept - 99, 0, 0, 0).length());
    }

    @Test
    void aBlockOfAnotherHistoryWithTheNextNumberIsNotRead() throws IOException {
        add(1);
        log.close();
        long next = log.lastSequence() + 1;
        Block stale = History.block(next, log.lastDigest() + 1, 0, 7);
        byte[] bytes = new byte[stale.length()];
        stale.buffer().getBytes(stale.offset(), bytes);
        Files.write(newest(directory), bytes, StandardOpenOption.APPEND);

        try (SegmentReader reader = new SegmentReader(directory)) {
            assertThat(reader.read(next, new Block())).isEqualTo(DAMAGED);
        }
    }

    @Test
    void aReplayWhoseFileIsReusedUnderItSaysThatTheRestIsGone() {
        long first = log.oldestSequence();
        History.Checker checker = new History.Checker(first);

        assertThatThrownBy(() -> SegmentReader.replay(
                        directory, first, Long.MAX_VALUE, (sequence, time, kind, writer, payload, offset, length) -> {
                            checker.onRecord(sequence, time, kind, writer, payload, offset, length);
                            while (log.lastSequence() < 400_000) {
                                retireBefore(log.lastSequence());
                            }
                        }))
                .hasMessageContaining("is gone");
    }

    /** A link to nothing is listed but cannot be opened, like a file that is retired between the two. */
    @Test
    void aFileThatLosesItsNameDuringAReadIsNotDamaged() throws IOException {
        Files.createSymbolicLink(Segment.path(directory, 1), home.resolve("retired"));

        try (SegmentReader reader = new SegmentReader(directory)) {
            assertThat(reader.read(1, new Block())).isEqualTo(ABSENT);
        }
    }

    @Test
    void readersAtBothEndsOfABusyLogGetTheRightBlockOrNone() {
        var writing = CompletableFuture.runAsync(() -> {
            while (log.lastSequence() < 2_000_000) {
                History.extend(log, log.lastSequence() + History.BLOCK_RECORDS, log.lastSequence() - 30_000);
            }
        });
        Block block = new Block();
        try (SegmentReader oldest = new SegmentReader(directory);
                SegmentReader newest = new SegmentReader(directory)) {
            long next = log.oldestSequence();
            while (!writing.isDone()) {
                assertThat(oldest.read(log.oldestSequence(), block)).isIn(FOUND, ABSENT);
                next = Math.max(next, log.oldestSequence());
                SegmentReader.Result result;
                for (; (result = newest.read(next, block)) == FOUND; next += History.BLOCK_RECORDS) {
                    assertThat(block.contains(next) && block.isAuthentic()).isTrue();
                }
                assertThat(result).isEqualTo(ABSENT);
            }
        } finally {
            writing.join();
        }
    }

    @Test
    void aBackupOfHardLinksKeepsItsBytes() throws IOException {
        Path backup = Files.createDirectory(home.resolve("backup"));
        long first = log.oldestSequence();
        long last = log.lastSequence();
        List<Path> files = new ArrayList<>(spares());
        files.addAll(Disks.segmentsIn(directory));
        for (Path file : files) {
            Files.createLink(backup.resolve(file.getFileName()), file);
        }
        while (log.lastSequence() < 400_000) {
            retireBefore(log.lastSequence());
        }

        assertThat(replay(backup, first)).isGreaterThan(last);
    }

    /** One segment is retired with each write, and these are small. */
    private void retireBefore(long sequence) {
        for (int write = 1; write <= 10; write++) {
            History.extend(log, log.lastSequence() + History.BLOCK_RECORDS, sequence);
            log.upkeep(log.lastSequence() * 1_000_000_000L);
        }
    }

    private void roll() throws IOException {
        Path full = newest(directory);
        while (newest(directory).equals(full)) {
            add(1);
        }
    }

    private void add(int blocks) {
        History.extend(log, log.lastSequence() + (long) blocks * History.BLOCK_RECORDS, 0);
        log.force();
    }

    /** The files as a kill would leave them. */
    private Path copy() throws IOException {
        Path copy = home.resolve("copy-" + copies++);
        Disks.copy(directory, copy);
        return copy;
    }

    private List<Path> spares() throws IOException {
        try (Stream<Path> files = Files.list(directory.resolve("spare"))) {
            return files.toList();
        }
    }

    private static Path newest(Path directory) throws IOException {
        return Segment.path(directory, Segment.list(directory).last());
    }

    private static long replay(Path directory, long from) {
        return SegmentReader.replay(directory, from, Long.MAX_VALUE, new History.Checker(from));
    }

    private static StreamLog open(Path directory) {
        BlockRing ring = new BlockRing(ByteBuffer.allocateDirect(BlockRing.bytesFor(SEGMENT_BYTES)));
        return new StreamLog(directory, SEGMENT_BYTES, MOST_SPARES, null, ring, Runnable::run);
    }
}
