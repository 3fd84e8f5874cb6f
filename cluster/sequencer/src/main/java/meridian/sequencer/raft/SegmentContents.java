package meridian.sequencer.raft;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** Reads whole segments into one buffer for all, since a new process pays more for fresh memory than for reading. */
final class SegmentContents {
    private ByteBuffer contents = ByteBuffer.allocate(0);

    /** Blocks on the disk. The result is valid until the next call. */
    ByteBuffer read(SegmentName segment) throws IOException {
        try (FileChannel file = FileChannel.open(segment.path())) {
            int size = Math.toIntExact(file.size());
            if (contents.capacity() < size) {
                contents = ByteBuffer.allocateDirect(size + size / 8);
            }
            contents.clear().limit(size);
            while (contents.hasRemaining()) {
                if (file.read(contents) < 0) {
                    throw new EOFException(segment.path() + " shrank while it was read");
                }
            }
            return contents.flip();
        }
    }
}
