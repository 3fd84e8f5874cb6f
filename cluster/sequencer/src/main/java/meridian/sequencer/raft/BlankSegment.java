package meridian.sequencer.raft;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import org.agrona.BitUtil;

/**
 * A segment file that was filled with zeros beforehand, so that an entry's fsync has nothing to write but the entry. It is
 * written in whole blocks, past the page cache where the file system allows. On disk it is what Ratis would have made, with
 * more zeros at the end. See {@code journal/038}.
 */
final class BlankSegment extends WriteOnlyChannel {
    /** A multiple of any usual disk's sector. */
    private static final int BLOCK_BYTES = 4096;

    /** The most that one write keeps the disk busy with. */
    private static final int BUFFER_BYTES = 256 << 10;

    private static final ByteBuffer ZEROS = alignedBuffer();

    private final Path preparedAt;
    private final FileChannel file;
    /** Between writes, the start of the block in which the next one begins. */
    private final ByteBuffer blocks = alignedBuffer();

    private long position;

    private BlankSegment(Path preparedAt, FileChannel file) {
        this.preparedAt = preparedAt;
        this.file = file;
    }

    /** Makes the file durably a segment without entries, whatever it held. Blocks for as long as that takes. */
    static BlankSegment prepare(Path path, long bytes) throws IOException {
        BlankSegment segment = new BlankSegment(path, openUncached(path));
        try {
            long length = BitUtil.align(bytes, BLOCK_BYTES);
            segment.file.truncate(length);
            for (long at = 0; at < length; at += BUFFER_BYTES) {
                segment.writeAt(ZEROS.slice(0, (int) Math.min(BUFFER_BYTES, length - at)), at);
            }
            segment.write(ByteBuffer.wrap(SegmentScan.HEADER));
            segment.force(true);
            return segment;
        } catch (IOException | RuntimeException e) {
            segment.close();
            throw e;
        }
    }

    private static FileChannel openUncached(Path path) throws IOException {
        try {
            if (BLOCK_BYTES % Files.getFileStore(path.getParent()).getBlockSize() == 0) {
                return FileChannel.open(path, CREATE, WRITE, direct());
            }
        } catch (IOException | ReflectiveOperationException | UnsupportedOperationException notOnThisFileSystem) {
            // Any other cause is met again below.
        }
        return FileChannel.open(path, CREATE, WRITE);
    }

    /** Looked up by name, because newer compilers warn of {@code jdk.unsupported} in a way that cannot be suppressed. */
    private static OpenOption direct() throws ReflectiveOperationException {
        return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                .getField("DIRECT")
                .get(null);
    }

    private static ByteBuffer alignedBuffer() {
        return ByteBuffer.allocateDirect(BUFFER_BYTES + BLOCK_BYTES)
                .alignedSlice(BLOCK_BYTES)
                .slice(0, BUFFER_BYTES);
    }

    Path preparedAt() {
        return preparedAt;
    }

    /** Takes as much as its buffer holds. The start of the first block is written again as it was, which no crash can harm. */
    @Override
    public int write(ByteBuffer bytes) throws IOException {
        int kept = (int) (position % BLOCK_BYTES);
        int taken = Math.min(bytes.remaining(), BUFFER_BYTES - kept);
        int end = kept + taken;
        int padded = BitUtil.align(end, BLOCK_BYTES);
        blocks.clear().put(kept, bytes, bytes.position(), taken).put(end, ZEROS, 0, padded - end);
        writeAt(blocks.limit(padded), position - kept);
        blocks.put(0, blocks, end - end % BLOCK_BYTES, end % BLOCK_BYTES);
        bytes.position(bytes.position() + taken);
        position += taken;
        return taken;
    }

    private void writeAt(ByteBuffer wholeBlocks, long at) throws IOException {
        while (wholeBlocks.hasRemaining()) {
            file.write(wholeBlocks, at + wholeBlocks.position());
        }
    }

    @Override
    public long position() {
        return position;
    }

    /** Ratis asks only in order to write zeros ahead. An entry that outgrows the file simply extends it. */
    @Override
    public long size() {
        return Long.MAX_VALUE;
    }

    /** The zeros stay. Freeing them would hold up the disk, and a segment is closed early just when a new leader begins. */
    @Override
    public FileChannel truncate(long newSize) {
        if (newSize < position) {
            throw new UnsupportedOperationException();
        }
        return this;
    }

    @Override
    public void force(boolean metadata) throws IOException {
        file.force(metadata);
    }

    @Override
    protected void implCloseChannel() throws IOException {
        file.close();
    }

    @Override
    public FileChannel position(long newPosition) {
        throw new UnsupportedOperationException();
    }

    @Override
    public int write(ByteBuffer bytes, long at) {
        throw new UnsupportedOperationException();
    }
}
