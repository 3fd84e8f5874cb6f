package meridian.replica.archive;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.zip.CRC32C;
import meridian.core.DamagedStateException;
import meridian.platform.Miniature;
import meridian.platform.disk.SharedDisk;
import meridian.replica.lineage.Stamp;

/** Writes one {@link Chunk} after another, from the same buffers. Blocks on the disk. */
final class ChunkWriter {
    private static final int PAGE_BYTES = Miniature.size(8 << 10, 1 << 9);
    private static final int MOST_UNUSED_PERCENT = 12;

    interface Contents {
        /** Adds the messages, and returns the total of the {@link MessageSum}s that they had when they were known to be sound. */
        long drainTo(ChunkWriter chunk) throws IOException;
    }

    private final ByteBuffer unwritten =
            ByteBuffer.allocate(SharedDisk.BURST_BYTES + PAGE_BYTES + PageEncoder.MAX_PACKED_BYTES);
    private final PageEncoder page = new PageEncoder(unwritten.array());
    private final CRC32C crc = new CRC32C();
    private final BitSet streams = new BitSet();
    private ByteBuffer index = ByteBuffer.allocate(Chunk.FOOTER_BYTES);
    private FileChannel file;
    private int fileBytes;
    private long writtenSum;
    private int pageStart;
    private long firstStream;
    private long firstNumber;
    private long lastStream;

    /**
     * Writes a file, over whatever is in it. Returns the size of that, which is then durable.
     *
     * @throws DamagedStateException if a message has changed in memory
     */
    long write(Path path, Stamp stamp, Contents contents) throws IOException {
        try (FileChannel opened = FileChannel.open(path, CREATE, WRITE)) {
            file = opened;
            fileBytes = 0;
            beginPageAt(0);
            lastStream = -1;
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

    /** Messages must come sorted, with their last words filled up with zeros. */
    void add(long stream, long number, long[] words, int offset, int length) throws IOException {
        if (page.position() == pageStart) {
            firstStream = stream;
            firstNumber = number;
        }
        if (stream != lastStream) {
            lastStream = stream;
            streams.set(StreamId.bit(stream));
        }
        page.add(stream, number, words, offset, length);
        if (page.position() - pageStart >= PAGE_BYTES) {
            endPage();
        }
    }

    private long finish(Stamp stamp) throws IOException {
        writePages();
        byte[] bits = streams.toByteArray();
        ByteBuffer list =
                stamp.writeTo(ByteBuffer.allocate(Stamp.BYTES + bits.length)).put(bits);
        byte[] stored = Chunk.LZ4.fastCompressor().compress(list.array());
        write(ByteBuffer.wrap(stored));
        listPage(Chunk.STREAM_LIST, 0, stored.length, list.limit(), Chunk.checksum(list, list.limit()));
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

    /** The page's sum goes into the index, so a reader finds damage that was done to it even before its checksum was taken. */
    private void endPage() throws IOException {
        if (page.position() == pageStart) {
            return;
        }
        crc.reset();
        crc.update(unwritten.limit(page.position()).position(pageStart));
        listPage(
                firstStream, firstNumber, page.position() - pageStart, Long.hashCode(page.sum()), (int) crc.getValue());
        writtenSum += page.sum();
        if (page.position() >= SharedDisk.BURST_BYTES) {
            writePages();
            file.force(false);
        } else {
            beginPageAt(page.position());
        }
    }

    private void writePages() throws IOException {
        write(unwritten.limit(page.position()).position(0));
        beginPageAt(0);
    }

    private void beginPageAt(int start) {
        pageStart = start;
        page.beginPageAt(start);
    }

    private void listPage(long stream, long number, int storedBytes, int contents, int checksum) {
        if (index.remaining() < Chunk.INDEX_ENTRY_BYTES + Chunk.FOOTER_BYTES) {
            index = ByteBuffer.allocate(2 * index.capacity() + Chunk.INDEX_ENTRY_BYTES)
                    .put(index.flip());
        }
        index.putLong(stream).putLong(number);
        index.putInt(fileBytes).putInt(storedBytes).putInt(contents).putInt(checksum);
        fileBytes += storedBytes;
    }

    private void write(ByteBuffer bytes) throws IOException {
        while (bytes.hasRemaining()) {
            file.write(bytes);
        }
    }
}
