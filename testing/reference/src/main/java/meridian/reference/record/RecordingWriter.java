package meridian.reference.record;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.agrona.DirectBuffer;

/** Writes on a thread of its own, because a load thread that waited for the disk would report the wait as latency. */
final class RecordingWriter implements AutoCloseable {
    private static final int BLOCK_BYTES = 256 * 1024;
    private static final int BLOCKS = 64;

    private final EventCodec codec = new EventCodec();
    private final byte[][] blocks = new byte[BLOCKS][BLOCK_BYTES];
    private final CompletableFuture<?>[] writes = new CompletableFuture<?>[BLOCKS];
    private final OutputStream file;
    private final ExecutorService disk = Executors.newSingleThreadExecutor(task -> {
        Thread thread = new Thread(task, "recorder");
        thread.setDaemon(true);
        return thread;
    });
    private int current;
    private int position;

    RecordingWriter(Path path) throws IOException {
        file = Files.newOutputStream(path);
        Arrays.fill(writes, CompletableFuture.completedFuture(null));
    }

    void append(
            EventKind kind,
            int party,
            long timeNanos,
            long first,
            long second,
            DirectBuffer message,
            int offset,
            int length) {
        position =
                codec.encode(kind, party, timeNanos, first, second, message, offset, length, blocks[current], position);
        if (position > BLOCK_BYTES - EventCodec.MAX_ENCODED_BYTES) {
            handOver();
        }
    }

    @Override
    public void close() throws IOException {
        try (file) {
            handOver();
            CompletableFuture.allOf(writes).join();
        } finally {
            disk.shutdown();
        }
    }

    private void handOver() {
        byte[] block = blocks[current];
        int length = position;
        writes[current] = CompletableFuture.runAsync(() -> write(block, length), disk);
        current = (current + 1) % BLOCKS;
        position = 0;
        writes[current].join();
    }

    private void write(byte[] block, int length) {
        try {
            file.write(block, 0, length);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
