package meridian.replica.archive;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.BitSet;
import meridian.core.DamagedStateException;
import meridian.platform.Miniature;
import meridian.platform.disk.SharedDisk;
import meridian.replica.lineage.Stamp;
import net.jpountz.lz4.LZ4Compressor;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Writes one {@link Chunk} after another, from the same buffers. Blocks on the disk. */
final class ChunkWriter {
    private static final int PAGE_BYTES = Miniature.size(32 << 10, 1 << 10);
    private static final int MAX_MESSAGE_BYTES = Miniature.size(0xFFFF, 512);
    private static final int MOST_UNUSED_PERCENT = 12;

    interface Contents {
        /** Adds the messages, and returns the total of the {@link MessageSum}s that they had when they were known to be sound. */
        long drainTo(ChunkWriter chunk) throws IOException;
    }

    private final LZ4Compressor compressor = Chunk.LZ4.fastCompressor();
    private final ByteBuffer page =
            ByteBuffer.allocate(PAGE_BYTES + Chunk.RUN_HEADER_BYTES + Short.BYTES + MAX_MESSAGE_BYTES);
    private final ByteBuffer unwritten =
            ByteBuffer.allocate(SharedDisk.BURST_BYTES + compressor.maxCompressedLength(page.capacity()));
    private final UnsafeBuffer pageBytes = new UnsafeBuffer(page.array());
    private final BitSet streams = new BitSet();
    private ByteBuffer index = ByteBuffer.allocate(Chunk.FOOTER_BYTES);
    private FileChannel file;
    private int fileBytes;
    private long writtenSum;
    private int runStart;
    private long runStream;
    private long runNextNumber;

    /**
     * Writes a file, over whatever is in it. Returns the size of that, which is then durable.
     *
     * @throws DamagedStateException if a message has changed in memory
     */
    long write(Path path, Stamp stamp, Contents contents) throws IOException {
        try (FileChannel opened = FileChannel.open(path, CREATE, WRITE)) {
            file = opened;
            fileBytes = 0;
            page.clear();
            unwritten.clear();
            index.clear();
            streams.clear();
            writtenSum = 0;
            long soundSum = contents.drainTo(this);
            endPage();
            if (writtenSum != soundSum) {
                throw new DamagedStateException("output for the archive fails its checksum");
            }
            return finish(stamp);
        }
    }

    /** Messages must come sorted. */
    void add(long stream, long number, DirectBuffer message, int offset, int length) throws IOException {
        if (length > MAX_MESSAGE_BYTES) {
            throw new IllegalArgumentException("an output message of " + length + " bytes");
        }
        if (page.position() == 0 || stream != runStream || number != runNextNumber) {
            runStart = page.position();
            runStream = stream;
            streams.set(StreamId.bit(stream));
            page.putLong(stream).putLong(number).putInt(0);
        }
        runNextNumber = number + 1;
        page.putChar((char) length);
        message.getBytes(offset, page.array(), page.position(), length);
        page.position(page.position() + length);
        page.putInt(runStart + 2 * Long.BYTES, page.position() - runStart - Chunk.RUN_HEADER_BYTES);
        if (page.position() >= PAGE_BYTES) {
            endPage();
        }
    }

    private long finish(Stamp stamp) throws IOException {
        write(unwritten.flip());
        byte[] bits = streams.toByteArray();
        ByteBuffer list =
                stamp.writeTo(ByteBuffer.allocate(Stamp.BYTES + bits.length)).put(bits);
        byte[] stored = compressor.compress(list.array());
        write(ByteBuffer.wrap(stored));
        listPage(Chunk.STREAM_LIST, 0, stored.length, list, list.limit());
        index.putInt(index.position()).putInt(Chunk.FORMAT);
        index.putInt(Chunk.checksum(index, index.position()));
        // The index says where the pages are, so what is left of a slightly larger file can lie unused before it.
        long neededBytes = (long) fileBytes + index.flip().limit();
        long unusedBytes = Math.max(0, file.size() - neededBytes);
        if (unusedBytes > neededBytes * MOST_UNUSED_PERCENT / 100) {
            SharedDisk.shrink(file, neededBytes);
        } else {
            file.position(fileBytes + unusedBytes);
        }
        write(index);
        file.force(false);
        return file.size();
    }

    private void endPage() throws IOException {
        if (page.position() == 0) {
            return;
        }
        int stored = compressor.compress(page.array(), 0, page.position(), unwritten.array(), unwritten.position());
        unwritten.position(unwritten.position() + stored);
        listPage(page.getLong(0), page.getLong(Long.BYTES), stored, page, page.position());
        // Only now, so that no damage can fall between this check and the page's own checksum.
        writtenSum += sumOfPage();
        page.clear();
        if (unwritten.position() >= SharedDisk.BURST_BYTES) {
            write(unwritten.flip());
            unwritten.clear();
            file.force(false);
        }
    }

    private void listPage(long firstStream, long firstNumber, int storedBytes, ByteBuffer bytes, int length) {
        if (index.remaining() < Chunk.INDEX_ENTRY_BYTES + Chunk.FOOTER_BYTES) {
            index = ByteBuffer.allocate(2 * index.capacity() + Chunk.INDEX_ENTRY_BYTES)
                    .put(index.flip());
        }
        index.putLong(firstStream).putLong(firstNumber);
        index.putInt(fileBytes).putInt(storedBytes).putInt(length).putInt(Chunk.checksum(bytes, length));
        fileBytes += storedBytes;
    }

    private long sumOfPage() {
        long total = 0;
        for (page.flip(); page.hasRemaining(); ) {
            long stream = page.getLong();
            long number = page.getLong();
            for (int runEnd = page.getInt() + page.position(); page.position() < runEnd; number++) {
                int length = page.getChar();
                total += MessageSum.of(stream, number, pageBytes, page.position(), length);
                page.position(page.position() + length);
            }
        }
        return total;
    }

    private void write(ByteBuffer bytes) throws IOException {
        while (bytes.hasRemaining()) {
            file.write(bytes);
        }
    }
}
