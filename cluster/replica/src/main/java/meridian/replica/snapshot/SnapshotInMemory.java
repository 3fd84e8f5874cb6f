package meridian.replica.snapshot;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import meridian.core.Core;
import meridian.platform.Miniature;
import org.agrona.BufferUtil;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.io.DirectBufferInputStream;

/**
 * A snapshot on its way to the disk, or from a peer into a core. It lies outside the heap, where it
 * would stay as old garbage, and must be closed.
 */
final class SnapshotInMemory extends OutputStream {
    private static final int PIECE_BYTES = Miniature.size(1 << 20, 4 << 10);
    private static final int COPIED_BYTES = 8 << 10;

    private final List<ByteBuffer> pieces = new ArrayList<>();

    /** Throws if the core turns out to be damaged. */
    static SnapshotInMemory of(Core core) {
        SnapshotInMemory snapshot = new SnapshotInMemory();
        try {
            core.writeSnapshot(snapshot);
            return snapshot;
        } catch (IOException | RuntimeException e) {
            snapshot.close();
            throw e instanceof IOException io ? new UncheckedIOException(io) : (RuntimeException) e;
        }
    }

    @Override
    public void write(int oneByte) {
        pieceWithRoom().put((byte) oneByte);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        for (int done = 0; done < length; ) {
            ByteBuffer piece = pieceWithRoom();
            int part = Math.min(piece.remaining(), length - done);
            piece.put(bytes, offset + done, part);
            done += part;
        }
    }

    private ByteBuffer pieceWithRoom() {
        if (pieces.isEmpty() || !pieces.get(pieces.size() - 1).hasRemaining()) {
            pieces.add(ByteBuffer.allocateDirect(PIECE_BYTES));
        }
        return pieces.get(pieces.size() - 1);
    }

    void copyTo(OutputStream out) throws IOException {
        byte[] bytes = new byte[COPIED_BYTES];
        for (ByteBuffer piece : pieces) {
            for (int done = 0; done < piece.position(); done += bytes.length) {
                int part = Math.min(bytes.length, piece.position() - done);
                piece.get(done, bytes, 0, part);
                out.write(bytes, 0, part);
            }
        }
    }

    long size() {
        return pieces.stream().mapToLong(ByteBuffer::position).sum();
    }

    /** Good until this is closed. */
    InputStream newReader() {
        return new SequenceInputStream(Collections.enumeration(pieces.stream()
                .map(piece -> new DirectBufferInputStream(new UnsafeBuffer(piece), 0, piece.position()))
                .toList()));
    }

    @Override
    public void close() {
        pieces.forEach(BufferUtil::free);
        pieces.clear();
    }
}
