package meridian.stream.log;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import meridian.platform.disk.SharedDisk;

/**
 * The file that blocks are being added to. If it was made from a spare, an end mark stands between its last block and the
 * stale bytes, and both are cut off when it is closed. Every method blocks on the disk.
 */
final class OpenSegment {
    /** As a block's length, its first half would be far too great, so any binary stops here. */
    private static final long END_MARK = 0x4D52_5320_454E_4421L; // "MRS END!"

    private final FileChannel file;
    private final ByteBuffer mark = ByteBuffer.allocate(Long.BYTES).putLong(END_MARK);
    private final ByteBuffer inPlaceOfMark = ByteBuffer.allocate(Long.BYTES);
    private long bytes;
    private long fileBytes;

    private OpenSegment(FileChannel file, long bytes) throws IOException {
        this.file = file;
        this.bytes = bytes;
        this.fileBytes = file.size();
    }

    /** A new file, whose header is durable. */
    static OpenSegment create(Segment segment, Path path) throws IOException {
        OpenSegment created = new OpenSegment(segment.create(path), Segment.HEADER_BYTES);
        created.force();
        return created;
    }

    /** Makes the spare durably into a segment without blocks. Only then may it be given the segment's name. */
    static OpenSegment overwrite(Segment segment, Path spare) throws IOException {
        OpenSegment reused = new OpenSegment(FileChannel.open(spare, WRITE), Segment.HEADER_BYTES);
        Segment.writeFully(reused.file, segment.header());
        reused.markEnd();
        reused.force();
        return reused;
    }

    /** Goes on after this many bytes. The rest is cut off, since it may hide blocks that have been taken back. */
    static OpenSegment resume(Path path, long bytes) throws IOException {
        FileChannel file = FileChannel.open(path, WRITE);
        SharedDisk.shrink(file, bytes);
        file.force(false);
        return new OpenSegment(file, bytes);
    }

    /** How much follows this position in the file; nothing if the end is marked there. */
    static long unmarkedBytesAfter(Path path, long position) throws IOException {
        try (FileChannel file = FileChannel.open(path, READ)) {
            ByteBuffer next = ByteBuffer.allocate(Long.BYTES);
            file.read(next, position);
            return startsWithEndMark(next.flip()) ? 0 : file.size() - position;
        }
    }

    static boolean startsWithEndMark(ByteBuffer bytes) {
        return bytes.remaining() >= Long.BYTES && bytes.getLong(bytes.position()) == END_MARK;
    }

    /** The old mark is overwritten last, so neither a reader nor a killed process meets half a block or stale bytes. */
    void append(ByteBuffer[] blocks, int length) throws IOException {
        long start = bytes;
        inPlaceOfMark.clear().limit(start < fileBytes ? Long.BYTES : 0);
        for (ByteBuffer part : blocks) {
            while (inPlaceOfMark.hasRemaining() && part.hasRemaining()) {
                inPlaceOfMark.put(part.get());
            }
        }
        Segment.writeFully(file.position(start + inPlaceOfMark.limit()), blocks);
        bytes += length;
        markEnd();
        writeAt(start, inPlaceOfMark.flip());
    }

    /** Of the header and the blocks. */
    long bytes() {
        return bytes;
    }

    void force() throws IOException {
        file.force(false);
    }

    /** Leaves a file that ends with its last block. */
    void close() throws IOException {
        if (file.isOpen()) {
            try (file) {
                SharedDisk.shrink(file, bytes);
            }
        }
    }

    private void markEnd() throws IOException {
        if (bytes < fileBytes) {
            writeAt(bytes, mark.clear());
            fileBytes = Math.max(fileBytes, bytes + Long.BYTES);
        }
    }

    private void writeAt(long position, ByteBuffer from) throws IOException {
        while (from.hasRemaining()) {
            file.write(from, position + from.position());
        }
    }
}
