package meridian.stream.log;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.zip.CRC32C;

/** The header of a segment file, which is named after its first number. Whole blocks follow it. */
record Segment(long firstSequence, long previousDigest) {
    static final int HEADER_BYTES = 24;

    private static final int FORMAT = 0x3153_524D; // "MRS1"
    private static final int NAME_DIGITS = 19;
    private static final String SUFFIX = ".stream";

    static Path path(Path directory, long firstSequence) {
        return directory.resolve(String.format(Locale.ROOT, "%0" + NAME_DIGITS + "d%s", firstSequence, SUFFIX));
    }

    /** The first numbers of the directory's segments. */
    static NavigableSet<Long> list(Path directory) throws IOException {
        NavigableSet<Long> firsts = new TreeSet<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "[0-9]".repeat(NAME_DIGITS) + SUFFIX)) {
            files.forEach(file -> firsts.add(Long.parseLong(file.getFileName().toString(), 0, NAME_DIGITS, 10)));
        } catch (NoSuchFileException wiped) {
            firsts.clear();
        }
        return firsts;
    }

    /** Empty if the header is torn or damaged. */
    static Optional<Segment> read(Path directory, long firstSequence) throws IOException {
        return read(path(directory, firstSequence)).filter(segment -> segment.firstSequence == firstSequence);
    }

    /** The same for a file of any name. */
    static Optional<Segment> read(Path path) throws IOException {
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES).order(ByteOrder.LITTLE_ENDIAN);
        try (FileChannel file = FileChannel.open(path, READ)) {
            if (file.read(header) < HEADER_BYTES || header.getInt(HEADER_BYTES - 4) != checksum(header)) {
                return Optional.empty();
            }
        }
        if (header.getInt(0) != FORMAT) {
            throw new IOException(path + " is in a format that needs a newer binary");
        }
        return Optional.of(new Segment(header.getLong(4), header.getLong(12)));
    }

    /** Writes the header to a new file, and leaves that open for blocks. */
    FileChannel create(Path path) throws IOException {
        FileChannel file = FileChannel.open(path, CREATE, TRUNCATE_EXISTING, WRITE);
        writeFully(file, header());
        return file;
    }

    ByteBuffer header() {
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES).order(ByteOrder.LITTLE_ENDIAN);
        header.putInt(FORMAT).putLong(firstSequence).putLong(previousDigest);
        return header.putInt(checksum(header)).flip();
    }

    static void writeFully(FileChannel file, ByteBuffer... parts) throws IOException {
        for (ByteBuffer part : parts) {
            while (part.hasRemaining()) {
                file.write(part);
            }
        }
    }

    private static int checksum(ByteBuffer header) {
        CRC32C crc = new CRC32C();
        crc.update(header.array(), 0, HEADER_BYTES - 4);
        return (int) crc.getValue();
    }
}
