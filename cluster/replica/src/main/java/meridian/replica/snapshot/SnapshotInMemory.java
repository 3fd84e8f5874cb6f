package meridian.replica.snapshot;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.agrona.BufferUtil;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.io.DirectBufferInputStream;

/** A snapshot's file on its way from a peer into a core. It lies outside the heap, where it would stay as old garbage, and must be closed. */
final class SnapshotInMemory implements AutoCloseable {
    private final List<ByteBuffer> parts = new ArrayList<>();

    void append(ByteBuffer part) {
        parts.add(ByteBuffer.allocateDirect(part.remaining()).put(part));
    }

    long size() {
        return parts.stream().mapToLong(ByteBuffer::capacity).sum();
    }

    /** Good until this is closed. */
    InputStream newReader() {
        return new SequenceInputStream(Collections.enumeration(parts.stream()
                .map(part -> new DirectBufferInputStream(new UnsafeBuffer(part)))
                .toList()));
    }

    void writeTo(OutputStream out) throws IOException {
        for (ByteBuffer part : parts) {
            byte[] bytes = new byte[part.capacity()];
            part.get(0, bytes);
            out.write(bytes);
        }
    }

    @Override
    public void close() {
        parts.forEach(BufferUtil::free);
        parts.clear();
    }
}
