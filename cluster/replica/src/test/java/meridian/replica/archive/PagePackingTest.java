package meridian.replica.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import meridian.protocol.Channel;
import meridian.replica.lineage.Stamp;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PagePackingTest {
    private static final long[] EDGES = {
        0, 1, -1, 127, 128, 1L << 31, 1L << 32, -1L << 32, 1L << 55, Long.MIN_VALUE, Long.MAX_VALUE
    };

    private final OutputBatch batch = new OutputBatch();
    private final Map<Long, List<String>> added = new TreeMap<>();

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void messagesOfEveryLengthAndContentComeBackAsTheyWere(int seed) throws IOException {
        addAtRandom(seed, 30_000);
        Path file = directory.resolve("chunk");
        new ChunkWriter().write(file, Stamp.EMPTY, batch);

        for (long stream : added.keySet()) {
            assertThat(read(file, stream)).isEqualTo(added.get(stream));
        }
        assertThat(new ChunkReader().countMessages(file)).isEqualTo(30_000);
    }

    /** LZ4 has several ways to say the same list of streams. */
    @Test
    void damageToAnyByteOfAFileIsFoundOrChangesNothing() throws IOException {
        addAtRandom(4, 10);
        Path file = directory.resolve("chunk");
        new ChunkWriter().write(file, Stamp.EMPTY, batch);
        byte[] sound = Files.readAllBytes(file);
        List<Object> contents = contentsOf(file);

        for (int at = 0; at < sound.length; at++) {
            byte[] damaged = sound.clone();
            damaged[at] ^= 0x40;
            Files.write(file, damaged);
            if (catchThrowable(() -> new ChunkReader().verify(file)) instanceof IOException) {
                continue;
            }
            assertThat(contentsOf(file)).as("byte %d", at).isEqualTo(contents);
        }
    }

    private List<Object> contentsOf(Path file) throws IOException {
        List<Object> contents =
                new ArrayList<>(List.of(new ChunkReader().stampOf(file), new ChunkReader().streamsIn(file)));
        for (long stream : added.keySet()) {
            contents.add(read(file, stream));
        }
        return contents;
    }

    /** Otherwise its growth in a burst passes for garbage, and brings on a full collection. */
    @Test
    void aBatchReportsTheMemoryThatItKeepsOnce() throws IOException {
        addAtRandom(5, 30_000);
        assertThat(batch.takeGrowth()).isBetween((long) batch.bytes(), 2L * batch.bytes());

        new ChunkWriter().write(directory.resolve("chunk"), Stamp.EMPTY, batch);
        addAtRandom(5, 30_000);

        assertThat(batch.takeGrowth()).isZero();
    }

    /** Such a page has a true checksum, and the words that went into it were sound. */
    @Test
    void aPageThatWasPackedAgainstADamagedWordGivesNoMessage() throws Exception {
        ChunkWriter writer = new ChunkWriter();
        long[] previous = (long[]) field(field(writer, "page"), "previous");
        long[] words = {0, 5};
        UnsafeBuffer message = new UnsafeBuffer(new byte[16]);
        message.putLong(8, 5, PageEncoder.ORDER);
        Path file = directory.resolve("chunk");

        writer.write(file, Stamp.EMPTY, chunk -> {
            chunk.add(1, 1, words, 0, 16);
            previous[2] ^= 2;
            chunk.add(1, 2, words, 0, 16);
            return MessageSum.of(1, 1, message, 0, 16) + MessageSum.of(1, 2, message, 0, 16);
        });

        assertThatThrownBy(() -> new ChunkReader().visit(file, 1, 0, (number, bytes, offset, length) -> {
                    throw new AssertionError("message " + number + " was handed over");
                }))
                .isInstanceOf(ChunkReader.DamagedException.class);
    }

    private void addAtRandom(int seed, int count) {
        SplittableRandom random = new SplittableRandom(seed);
        Map<Long, Long> numbers = new TreeMap<>();
        UnsafeBuffer message = new UnsafeBuffer(new byte[PageEncoder.MAX_MESSAGE_BYTES + Long.BYTES]);
        for (int index = 0; index < count; index++) {
            int length = random.nextBoolean() ? 60 : random.nextInt(Long.BYTES, PageEncoder.MAX_MESSAGE_BYTES + 1);
            for (int change = random.nextInt(6); change > 0; change--) {
                long value = random.nextBoolean() ? random.nextLong() : EDGES[random.nextInt(EDGES.length)];
                message.putLong(random.nextInt(length) & -Integer.BYTES, value);
            }
            long stream =
                    StreamId.of(List.of(Channel.values()).get(random.nextInt(3)), random.nextInt(40) * 50_000_000);
            long number = numbers.merge(stream, random.nextInt(50) == 0 ? 1L << 33 : 1, Long::sum);
            batch.add(stream, number, message, 0, length);
            added.computeIfAbsent(stream, any -> new ArrayList<>())
                    .add(describe(number, message.byteArray(), 0, length));
        }
    }

    private static List<String> read(Path file, long stream) throws IOException {
        List<String> found = new ArrayList<>();
        new ChunkReader()
                .visit(
                        file,
                        stream,
                        0,
                        (number, bytes, offset, length) -> found.add(describe(number, bytes, offset, length)));
        return found;
    }

    private static String describe(long number, byte[] bytes, int offset, int length) {
        return number + " " + HexFormat.of().formatHex(Arrays.copyOfRange(bytes, offset, offset + length));
    }

    private static Object field(Object owner, String name) throws ReflectiveOperationException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field.get(owner);
    }
}
