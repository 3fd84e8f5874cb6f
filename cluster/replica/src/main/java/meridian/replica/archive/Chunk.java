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
 * A file with all the output of the records after one number and through another, sorted by stream and number. It has
 * compressed pages, then an index with each page's first message, then a footer; {@code docs/stream.md} has the layout.
 */
record Chunk(long afterSequence, long throughSequence, long bytes) {
    static final int FORMAT = 0x4D52_4131; // "MRA1"
    static final int FOOTER_BYTES = 12;
    static final int INDEX_ENTRY_BYTES = 32;
    static final int RUN_HEADER_BYTES = 20;
    static final String UNCERTIFIED_SUFFIX = ".uncertified";
    static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();

    private static final Pattern NAME = Pattern.compile("(\\d{19})-(\\d{19})\\.output");

    static Optional<Chunk> named(Path file) {
        Matcher name = NAME.matcher(file.getFileName().toString());
        return name.matches()
                ? Optional.of(new Chunk(
                        Long.parseLong(name.group(1)),
                        Long.parseLong(name.group(2)),
                        file.toFile().length()))
                : Optional.empty();
    }

    boolean covers(Chunk other) {
        return afterSequence <= other.afterSequence && throughSequence >= other.throughSequence;
    }

    Path path(Path directory) {
        return directory.resolve(String.format(Locale.ROOT, "%019d-%019d.output", afterSequence, throughSequence));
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
