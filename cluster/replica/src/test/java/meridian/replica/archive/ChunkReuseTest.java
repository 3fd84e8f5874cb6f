package meridian.replica.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import meridian.replica.lineage.Stamp;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The store has room for one chunk, so each is written over the one before last. Record N makes message N. */
class ChunkReuseTest {
    private static final long STREAM = 1;

    @TempDir
    Path home;

    private final ChunkWriter writer = new ChunkWriter();
    private final ChunkReader reader = new ChunkReader();
    private ChunkStore store;

    @BeforeEach
    void open() throws IOException {
        store = new ChunkStore(home.resolve("output"), (chunk, damage) -> {});
    }

    @Test
    void aChunkHoldsItsOwnMessagesOnlyWhateverTheSizeOfTheSpare() throws IOException {
        for (int messages : new int[] {5_000, 5_000, 4_800, 9_000, 10, 0, 5_000, 5_000}) {
            Chunk chunk = publish(messages);

            reader.verify(pathOf(chunk));
            assertThat(numbersIn(chunk))
                    .isEqualTo(LongStream.rangeClosed(chunk.afterSequence() + 1, chunk.afterSequence() + messages)
                            .boxed()
                            .toList());
            assertThat(chunk.bytes()).isEqualTo(Files.size(pathOf(chunk))).isLessThan(100 + 80L * messages);
        }
    }

    @Test
    void aSlightlySmallerChunkFreesNothing() throws IOException {
        Chunk first = publish(5_000);
        publish(5_000);

        assertThat(publish(4_600).bytes()).isEqualTo(first.bytes());
    }

    @Test
    void aFileThatIsReusedAsSoonAsAReaderHasOpenedItIsGone() throws IOException {
        Path first = pathOf(publish(5_000));
        try (FileChannel opened = FileChannel.open(first)) {
            publish(5_000);
            write(5_000);

            assertThatThrownBy(() -> reader.visit(first, opened, STREAM, 0, (number, bytes, offset, length) -> true))
                    .isInstanceOf(NoSuchFileException.class);
        }
    }

    @Test
    void aFileThatIsReusedUnderAReaderGivesNoneOfItsNewMessages() throws IOException {
        Path first = pathOf(publish(5_000));

        assertThatThrownBy(() -> reader.visit(first, STREAM, 0, (number, bytes, offset, length) -> {
                    assertThat(number).isLessThanOrEqualTo(5_000);
                    try {
                        while (store.holdings().after(0).afterSequence() < 10_000) {
                            publish(5_000);
                        }
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                    return true;
                }))
                .isInstanceOf(ChunkReader.DamagedException.class);
        assertThat(first).as("which tells a search that it was not damage").doesNotExist();
    }

    @Test
    void aCrashBeforeAReusedFileIsPublishedLeavesNoChunkOfIt() throws IOException {
        publish(5_000);
        Chunk published = publish(5_000);
        write(5_000);

        open();

        assertThat(store.holdings().all()).containsExactly(published);
    }

    private Chunk publish(int messages) throws IOException {
        Chunk chunk = write(messages);
        store.publish(chunk.uncertifiedPath(store.directory()), chunk);
        store.expireOldest(Long.MAX_VALUE, 0);
        return chunk;
    }

    private Chunk write(int messages) throws IOException {
        long after = store.throughSequence();
        Random random = new Random(after);
        OutputBatch batch = new OutputBatch();
        UnsafeBuffer message = new UnsafeBuffer(new byte[64]);
        for (long number = after + 1; number <= after + messages; number++) {
            random.nextBytes(message.byteArray());
            message.putLong(0, number, ByteOrder.BIG_ENDIAN);
            batch.add(STREAM, number, message, 0, message.capacity());
        }
        long through = after + Math.max(1, messages);
        Chunk chunk = new Chunk(after, through, 0, 0, 0);
        return chunk.withBytes(writer.write(store.placeFor(chunk), Stamp.EMPTY, batch));
    }

    private List<Long> numbersIn(Chunk chunk) throws IOException {
        List<Long> numbers = new ArrayList<>();
        reader.visit(pathOf(chunk), STREAM, 0, (number, bytes, offset, length) -> {
            assertThat(ByteBuffer.wrap(bytes).getLong(offset)).isEqualTo(number);
            return numbers.add(number);
        });
        return numbers;
    }

    private Path pathOf(Chunk chunk) {
        return chunk.path(store.directory());
    }
}
