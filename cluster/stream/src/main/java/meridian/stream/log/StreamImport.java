package meridian.stream.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import meridian.stream.block.Block;

/** Writes consecutive blocks as the log of a node that is not running, as in a restore. The caller forces the files to the disk. */
public final class StreamImport implements AutoCloseable {
    private final Path directory;
    private final long segmentBytes;
    private FileChannel file;

    public StreamImport(Path directory, long segmentBytes) {
        this.directory = directory;
        this.segmentBytes = segmentBytes;
    }

    public void append(Block block) throws IOException {
        if (file == null || file.position() >= segmentBytes) {
            close();
            file = new Segment(block.firstSequence(), block.previousDigest())
                    .create(Segment.path(Files.createDirectories(directory), block.firstSequence()));
        }
        Segment.writeFully(file, ByteBuffer.wrap(block.buffer().byteArray(), block.offset(), block.length()));
    }

    @Override
    public void close() throws IOException {
        if (file != null) {
            file.close();
        }
    }
}
