package meridian.replica.archive;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import meridian.platform.Miniature;
import meridian.platform.disk.SharedDisk;
import net.jpountz.lz4.LZ4Compressor;
import org.agrona.DirectBuffer;

/** Writes one {@link Chunk} from messages that come sorted. Blocks on the disk. */
final class ChunkWriter implements AutoCloseable {
    private static final int PAGE_BYTES = Miniature.size(32 << 10, 1 << 10);
    private static final int MAX_MESSAGE_BYTES = Miniature.size(0xFFFF, 512);

    private final LZ4Compressor compressor = Chunk.LZ4.fastCompressor();
    private final FileChannel file;
    private final ByteBuffer page =
            ByteBuffer.allocate(PAGE_BYTES + Chunk.RUN_HEADER_BYTES + Short.BYTES + MAX_MESSAGE_BYTES);
    private final ByteBuffer unwritten =
            ByteBuffer.allocate(SharedDisk.BURST_BYTES + compressor.maxCompressedLength(page.capacity()));
    private final ByteArrayOutputStream indexBytes = new ByteArrayOutputStream();
    private final DataOutputStream index = new DataOutputStream(indexBytes);
    private int fileBytes;
    private int runStart;
    private long runStream;
    private long runNextNumber;

    ChunkWriter(Path path) throws IOException {
        file = FileChannel.open(path, CREATE, TRUNCATE_EXISTING, WRITE);
    }

    void add(long stream, long number, DirectBuffer message, int offset, int length) throws IOException {
        if (length > MAX_MESSAGE_BYTES) {
            throw new IllegalArgumentException("an output message of " + length + " bytes");
        }
        if (page.position() == 0 || stream != runStream || number != runNextNumber) {
            runStart = page.position();
            runStream = stream;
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

    /** Returns the size of the file, which is then durable. */
    long finish() throws IOException {
        if (page.position() > 0) {
            endPage();
        }
        int entriesBytes = index.size();
        index.writeInt(entriesBytes);
        index.writeInt(Chunk.FORMAT);
        index.writeInt(Chunk.checksum(ByteBuffer.wrap(indexBytes.toByteArray()), index.size()));
        write(unwritten.flip());
        write(ByteBuffer.wrap(indexBytes.toByteArray()));
        file.force(false);
        return file.size();
    }

    private void endPage() throws IOException {
        int stored = compressor.compress(page.array(), 0, page.position(), unwritten.array(), unwritten.position());
        unwritten.position(unwritten.position() + stored);
        index.write(page.array(), 0, 2 * Long.BYTES);
        index.writeInt(fileBytes);
        index.writeInt(stored);
        index.writeInt(page.position());
        index.writeInt(Chunk.checksum(page, page.position()));
        fileBytes += stored;
        page.clear();
        if (unwritten.position() >= SharedDisk.BURST_BYTES) {
            write(unwritten.flip());
            unwritten.clear();
            file.force(false);
        }
    }

    private void write(ByteBuffer bytes) throws IOException {
        while (bytes.hasRemaining()) {
            file.write(bytes);
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
