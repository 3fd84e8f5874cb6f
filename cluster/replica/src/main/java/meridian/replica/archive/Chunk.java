package meridian.replica.archive;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import net.jpountz.lz4.LZ4Factory;

/**
 * A file with the output of the records after one number and through another, sorted by stream and number. It has
 * compressed pages, then an index with each page's first message, then a footer; {@code docs/stream.md} has the layout.
 *
 * @param thinnedAtSecond the venue time at which all but the undelivered messages were taken out, or {@link #WHOLE} or {@link #UNDATED}
 */
record Chunk(long afterSequence, long throughSequence, long bytes, long thinnedAtSecond) {
    static final long WHOLE = -1;
    /** For a chunk that was thinned while the core was behind. It is far in the future, so nothing ages from it. */
    static final long UNDATED = 999_999_999_999L;

    static final int FORMAT = 0x4D52_4133;
    static final String FORMAT_NAME = "MRA3";
    static final int FOOTER_BYTES = 12;
    static final int INDEX_ENTRY_BYTES = 32;
    static final int RUN_HEADER_BYTES = 20;
    /** The last page is listed under this. It has the stamp of the last record, and a bit for each stream in the others. */
    static final long STREAM_LIST = Long.MAX_VALUE;

    static final String UNCERTIFIED_SUFFIX = ".uncertified";
    static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();

    private static final Pattern NAME = Pattern.compile("(\\d{19})-(\\d{19})(?:\\.output|-(\\d{1,18})\\.undelivered)");

    Chunk(long afterSequence, long throughSequence, long bytes) {
        this(afterSequence, throughSequence, bytes, WHOLE);
    }

    static Optional<Chunk> named(Path file) {
        Matcher name = NAME.matcher(file.getFileName().toString());
        return name.matches()
                ? Optional.of(new Chunk(
                        Long.parseLong(name.group(1)),
                        Long.parseLong(name.group(2)),
                        file.toFile().length(),
                        name.group(3) == null ? WHOLE : Long.parseLong(name.group(3))))
                : Optional.empty();
    }

    boolean isWhole() {
        return thinnedAtSecond == WHOLE;
    }

    /** An empty chunk lists no page but {@link #STREAM_LIST}. It still shows that its records need not be fetched again. */
    boolean isEmpty() {
        return bytes < 2 * INDEX_ENTRY_BYTES + FOOTER_BYTES + RUN_HEADER_BYTES;
    }

    /** What other snapshotters ask for it by. A whole chunk and a thinned one may end at the same record. */
    long id() {
        return isWhole() ? throughSequence : -throughSequence;
    }

    boolean covers(Chunk other) {
        return afterSequence <= other.afterSequence && throughSequence >= other.throughSequence;
    }

    Chunk withBytes(long newBytes) {
        return new Chunk(afterSequence, throughSequence, newBytes, thinnedAtSecond);
    }

    Path path(Path directory) {
        String ending = isWhole() ? ".output" : "-" + thinnedAtSecond + ".undelivered";
        return directory.resolve(String.format(Locale.ROOT, "%019d-%019d%s", afterSequence, throughSequence, ending));
    }

    Path uncertifiedPath(Path directory) {
        return directory.resolve(path(directory).getFileName() + UNCERTIFIED_SUFFIX);
    }

    static int checksum(ByteBuffer bytes, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes.array(), 0, length);
        return (int) crc.getValue();
    }
}
