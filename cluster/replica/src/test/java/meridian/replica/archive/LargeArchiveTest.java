package meridian.replica.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import meridian.protocol.Channel;
import meridian.replica.lineage.Stamp;
import meridian.stream.block.Timelines;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Days of output are many chunks. */
@Tag("slow")
class LargeArchiveTest {
    private static final long TIMELINE = 7;
    private static final long BUSY = StreamId.of(Channel.RESPONSE, 1);
    private static final long QUIET = StreamId.of(Channel.RESPONSE, 2);

    @TempDir
    Path home;

    private final List<Chunk> damaged = new ArrayList<>();

    /** The files are empty, so any that was opened would be found damaged. */
    @Test
    void aStartJudgesEveryChunkAndOpensNone() throws IOException {
        Path directory = Files.createDirectory(home.resolve("output"));
        for (long record = 0; record < 5_000; record++) {
            Files.createFile(chunk(record, record + 1).withBytes(1_000).path(directory));
        }

        ChunkStore store = open();
        Timelines history = Timelines.NONE.then(TIMELINE, 1, 0).then(TIMELINE + 1, 4_001, 0);
        assertThat(store.moveForeignOnes(history, home.resolve("aside")))
                .hasSize(1_000)
                .startsWith(4_001L);
        Holdings holdings = store.holdings();

        assertThat(damaged).isEmpty();
        assertThat(holdings.bytes()).isEqualTo(4_000_000);
        assertThat(holdings.gaps(0, 5_000)).containsExactly(new Span(4_000, 5_000));
        assertThat(holdings.madeBefore(1_235)).isEqualTo(1_234);
    }

    @Test
    void noChunkIsDeletedForOneOfAnotherHistoryThatCoversIt() throws IOException {
        Path directory = Files.createDirectory(home.resolve("output"));
        Files.createFile(new Chunk(0, 100, TIMELINE + 1, 0, 0).path(directory));
        Path ours = Files.createFile(chunk(10, 20).path(directory));

        ChunkStore store = open();
        store.moveForeignOnes(Timelines.NONE.then(TIMELINE, 1, 0), home.resolve("aside"));

        assertThat(store.holdings().all()).containsExactly(chunk(10, 20));
        assertThat(ours).exists();
    }

    @Test
    void outputThatMissesItsChunkIsNotTakenForAReplay() throws IOException {
        ChunkCutter cutter = new ChunkCutter(open(), 0, 1 << 20, (store, records, batch) -> new OutputBatch());
        cutter.cut(10);

        assertThatThrownBy(() -> cutter.add(10, BUSY, 1, new UnsafeBuffer(new byte[32]), 0, 32))
                .hasMessageContaining("after its chunk had ended");
    }

    @Test
    void findingRecentOutputOpensFewChunks() throws IOException {
        ChunkStore store = open();
        UnsafeBuffer message = new UnsafeBuffer(new byte[16]);
        for (long record = 1; record <= 1_000; record++) {
            OutputBatch batch = new OutputBatch();
            batch.add(BUSY, record, message, 0, message.capacity());
            Chunk chunk = chunk(record - 1, record);
            Path file = store.placeFor(chunk);
            store.publish(file, chunk.withBytes(new ChunkWriter().write(file, Stamp.EMPTY, batch)));
        }

        assertThat(chunksOpenedToFind(store, 999)).isLessThan(5);
        assertThat(chunksOpenedToFind(store, 1)).isLessThan(25);
    }

    @Test
    void theIndexIsBoundedAndNeverHidesAStream() {
        StreamIndex index = new StreamIndex();
        int chunks = 400_000;
        for (long record = chunks; record > 0; record--) {
            BitSet streams = new BitSet();
            streams.set(StreamId.bit(record % 50_000 == 0 ? QUIET : BUSY));
            index.add(chunk(record - 1, record), streams);
        }

        assertThat(index.size()).isLessThanOrEqualTo(StreamIndex.MOST_SETS);
        assertThat(LongStream.rangeClosed(1, chunks)
                        .filter(record -> index.absentThrough(chunk(record - 1, record), QUIET) == 0))
                .contains(50_000L, 100_000L, 150_000L, 200_000L, 250_000L, 300_000L, 350_000L, 400_000L)
                .hasSizeLessThan(chunks / 20);
    }

    @Test
    void inASmallArchiveASearchOpensOnlyTheChunksThatHaveItsStream() {
        StreamIndex index = new StreamIndex();
        for (long record = 1; record <= 300; record++) {
            BitSet streams = new BitSet();
            streams.set(StreamId.bit(record == 40 ? QUIET : BUSY));
            index.add(chunk(record - 1, record), streams);
        }

        assertThat(LongStream.rangeClosed(1, 300)
                        .filter(record -> index.absentThrough(chunk(record - 1, record), QUIET) == 0))
                .containsExactly(40L);
    }

    @Test
    void gapsAreTheRecordsThatNoSoundChunkHasHoweverChunksComeAndGo() {
        Random random = new Random(1);
        for (int run = 0; run < 200; run++) {
            Holdings holdings = new Holdings();
            Set<Chunk> files = new HashSet<>();
            for (int step = 0; step < 100; step++) {
                long record = random.nextInt(200);
                Chunk chunk = chunk(record, record + 1 + random.nextInt(12));
                int choice = random.nextInt(10);
                if (choice == 0) {
                    holdings.expireThrough(record / 4).forEach(files::remove);
                } else if (choice < 3 && holdings.after(record) != null) {
                    holdings.markDamaged(holdings.after(record));
                } else if (!holdings.covers(chunk)) {
                    files.add(chunk);
                    holdings.add(chunk).forEach(files::remove);
                }

                BitSet missing = new BitSet();
                missing.set((int) holdings.expiredThrough(), 220);
                files.stream()
                        .filter(file -> !holdings.damaged().contains(file))
                        .forEach(file -> missing.clear((int) file.afterSequence(), (int) file.throughSequence()));
                BitSet gaps = new BitSet();
                holdings.gaps(0, 220).forEach(gap -> gaps.set((int) gap.afterSequence(), (int) gap.throughSequence()));
                assertThat(gaps).isEqualTo(missing);
                assertThat(Set.copyOf(holdings.all())).isEqualTo(files);
            }
        }
    }

    private static int chunksOpenedToFind(ChunkStore store, long number) throws IOException {
        int[] opened = {0};
        ArchiveQuestion question = new ArchiveQuestion(BUSY, number, 1, number);
        ArchiveAnswer answer = new ArchiveSearch(
                        store,
                        new ChunkReader(),
                        question,
                        new ArchiveAnswer(ArchiveAnswer.MESSAGES, 0, question),
                        () -> ++opened[0] > 0)
                .answer(() -> false);
        assertThat(answer.kind()).isEqualTo(ArchiveAnswer.MESSAGES);
        return opened[0];
    }

    private ChunkStore open() throws IOException {
        return new ChunkStore(home.resolve("output"), (chunk, damage) -> damaged.add(chunk));
    }

    /** Each record takes a second. */
    private static Chunk chunk(long after, long through) {
        return new Chunk(after, through, TIMELINE, through, 0);
    }
}
