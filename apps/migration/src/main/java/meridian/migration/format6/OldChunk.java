package meridian.migration.format6;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import meridian.protocol.Channel;
import meridian.protocol.OutputHandler;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A file of the old output archive, with the output of the records after one number and through another. Big-endian: LZ4 pages
 * of runs of messages, a page with the stamp, an index of the pages, and a footer.
 *
 * @param whole false if it was thinned to what had not been delivered
 */
record OldChunk(Path file, long afterSequence, long throughSequence, boolean whole) {
    static final List<Channel> CHANNELS = List.of(Channel.RESPONSE, Channel.FEED, Channel.CLEARING);

    private static final Pattern NAME = Pattern.compile("(0\\d{18})-(0\\d{18})(\\.output|-\\d{1,18}\\.undelivered)");
    private static final int FORMAT = 0x4D52_4133;
    private static final int FOOTER_BYTES = 12;

    /** First stream (8) and number (8), position (4), stored size (4), full size (4) and checksum (4). */
    private static final int INDEX_ENTRY_BYTES = 32;

    /** @param stamp empty if it cannot be read */
    record Inspection(Optional<OldStamp> stamp, boolean sound) {}

    static Optional<OldChunk> named(Path file) {
        Matcher name = NAME.matcher(file.getFileName().toString());
        return name.matches()
                ? Optional.of(new OldChunk(
                        file,
                        Long.parseLong(name.group(1)),
                        Long.parseLong(name.group(2)),
                        name.group(3).equals(".output")))
                : Optional.empty();
    }

    Inspection inspect() throws IOException {
        List<Optional<ByteBuffer>> pages = pages();
        return pages.isEmpty()
                ? new Inspection(Optional.empty(), false)
                : new Inspection(
                        pages.get(pages.size() - 1).map(OldStamp::readFrom),
                        pages.stream().allMatch(Optional::isPresent));
    }

    /** Hands over the messages of every sound page, stream by stream. */
    void read(OutputHandler handler) throws IOException {
        List<Optional<ByteBuffer>> pages = pages();
        pages.stream()
                .limit(Math.max(0, pages.size() - 1))
                .flatMap(Optional::stream)
                .forEach(page -> read(page, handler));
    }

    /** A run is a stream (8), its first number (8), its size (4), and each message's length (2) and bytes. */
    private static void read(ByteBuffer page, OutputHandler handler) {
        UnsafeBuffer messages = new UnsafeBuffer(page);
        while (page.hasRemaining()) {
            long stream = page.getLong();
            Channel channel = CHANNELS.get((int) (stream >>> Integer.SIZE));
            long number = page.getLong();
            int runEnd = page.getInt() + page.position();
            while (page.position() < runEnd) {
                int length = page.getChar();
                handler.onOutput(channel, (int) stream, number++, messages, page.position(), length);
                page.position(page.position() + length);
            }
        }
    }

    /** A damaged page is empty. There are none if the index is damaged. */
    private List<Optional<ByteBuffer>> pages() throws IOException {
        byte[] contents = Files.readAllBytes(file);
        ByteBuffer bytes = ByteBuffer.wrap(contents);
        int footer = contents.length - FOOTER_BYTES;
        int indexBytes = footer < 0 ? -1 : bytes.getInt(footer);
        if (indexBytes < 0
                || indexBytes > footer
                || bytes.getInt(footer + 4) != FORMAT
                || bytes.getInt(footer + 8) != Checksums.of(bytes.slice(footer - indexBytes, indexBytes + 8))) {
            return List.of();
        }
        return IntStream.iterate(footer - indexBytes, at -> at < footer, at -> at + INDEX_ENTRY_BYTES)
                .mapToObj(at -> page(contents, bytes.slice(at, INDEX_ENTRY_BYTES)))
                .toList();
    }

    private static Optional<ByteBuffer> page(byte[] file, ByteBuffer entry) {
        try {
            byte[] page = LZ4Factory.fastestInstance()
                    .safeDecompressor()
                    .decompress(file, entry.getInt(16), entry.getInt(20), entry.getInt(24));
            return Optional.of(ByteBuffer.wrap(page)).filter(bytes -> Checksums.of(bytes) == entry.getInt(28));
        } catch (LZ4Exception damaged) {
            return Optional.empty();
        }
    }
}
