package meridian.replica.archive;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import meridian.replica.peer.ChunkName;
import net.jpountz.lz4.LZ4Factory;

/**
 * A file with the output of the records after one number and through another, sorted by stream and number. It has
 * packed pages, then an index with each page's first message, then a footer; {@code docs/formats.md} has the layout.
 * Its name has all of these fields, so that a start opens no file however many there are.
 *
 * @param timelineId that of its last record
 * @param second when its last record was made, in the venue's running time
 */
record Chunk(long afterSequence, long throughSequence, long timelineId, long second, long bytes) {
    static final int FORMAT = 0x4D52_4134;
    static final String FORMAT_NAME = "MRA4";
    static final int FOOTER_BYTES = 12;
    static final int INDEX_ENTRY_BYTES = 32;
    /** The last page is listed under this. It has the stamp of the last record, and a bit for each stream in the others. */
    static final long STREAM_LIST = Long.MAX_VALUE;

    static final String UNCERTIFIED_SUFFIX = ".uncertified";
    static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();

    private static final Pattern NAME =
            Pattern.compile("(0\\d{18})-(0\\d{18})-(\\p{XDigit}{16})-(\\d{1,18})-(\\d{1,18})\\.output");

    static Optional<Chunk> named(Path file) {
        Matcher name = NAME.matcher(file.getFileName().toString());
        return name.matches()
                ? Optional.of(new Chunk(
                        Long.parseLong(name.group(1)),
                        Long.parseLong(name.group(2)),
                        HexFormat.fromHexDigitsToLong(name.group(3)),
                        Long.parseLong(name.group(4)),
                        Long.parseLong(name.group(5))))
                : Optional.empty();
    }

    static Chunk named(ChunkName name) {
        return new Chunk(name.afterSequence(), name.throughSequence(), name.timelineId(), name.second(), name.bytes());
    }

    ChunkName name() {
        return new ChunkName(afterSequence, throughSequence, timelineId, second, bytes);
    }

    Span span() {
        return new Span(afterSequence, throughSequence);
    }

    Chunk withBytes(long newBytes) {
        return new Chunk(afterSequence, throughSequence, timelineId, second, newBytes);
    }

    Path path(Path directory) {
        return directory.resolve(String.format(
                Locale.ROOT,
                "%019d-%019d-%016x-%d-%d.output",
                afterSequence,
                throughSequence,
                timelineId,
                second,
                bytes));
    }

    Path uncertifiedPath(Path directory) {
        return directory.resolve(
                String.format(Locale.ROOT, "%019d-%019d.output", afterSequence, throughSequence) + UNCERTIFIED_SUFFIX);
    }

    static int checksum(ByteBuffer bytes, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes.array(), 0, length);
        return (int) crc.getValue();
    }
}
