package meridian.reference.check;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Objects;
import org.agrona.collections.LongArrayList;

/** Many lists of longs that grow at once and need not fit in memory. Each has one writer; afterwards any may read. */
final class Spill implements AutoCloseable {
    private static final int CHUNK_VALUES = 128;
    private static final int CHUNK_BYTES = CHUNK_VALUES * Long.BYTES;

    private final FileChannel file;
    private final ByteBuffer unwritten = ByteBuffer.allocateDirect(1024 * CHUNK_BYTES);
    private long chunksStored;

    Spill(Path path) throws IOException {
        file = FileChannel.open(
                path,
                StandardOpenOption.CREATE_NEW,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
    }

    final class Column {
        private final LongArrayList chunks = new LongArrayList();
        private long[] tail = new long[8];
        private long size;

        void append(long value) {
            int place = (int) (size++ % CHUNK_VALUES);
            if (place == tail.length) {
                tail = Arrays.copyOf(tail, 2 * place);
            }
            tail[place] = value;
            if (place == CHUNK_VALUES - 1) {
                chunks.addLong(store(tail));
            }
        }

        long size() {
            return size;
        }

        long last() {
            return tail[(int) ((size - 1) % CHUNK_VALUES)];
        }

        Cursor cursor() {
            return new Cursor(this);
        }
    }

    /** One thread's view of a column. It is fastest when read in order. */
    final class Cursor {
        private final Column column;
        private ByteBuffer loaded;
        private int loadedChunk = -1;

        private Cursor(Column column) {
            this.column = column;
        }

        long size() {
            return column.size;
        }

        /** Numbers run from 1, like those of a stream. */
        long get(long number) {
            Objects.checkIndex(number - 1, column.size);
            int chunk = (int) ((number - 1) / CHUNK_VALUES);
            int place = (int) ((number - 1) % CHUNK_VALUES);
            if (chunk == column.chunks.size()) {
                return column.tail[place];
            }
            if (chunk != loadedChunk) {
                loaded = load(column.chunks.getLong(chunk), loaded == null ? ByteBuffer.allocate(CHUNK_BYTES) : loaded);
                loadedChunk = chunk;
            }
            return loaded.getLong(place * Long.BYTES);
        }
    }

    /** Must come between the last append and the first read. */
    void flush() {
        try {
            for (unwritten.flip(); unwritten.hasRemaining(); ) {
                file.write(unwritten);
            }
            unwritten.clear();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private synchronized long store(long[] values) {
        for (long value : values) {
            unwritten.putLong(value);
        }
        if (!unwritten.hasRemaining()) {
            flush();
        }
        return chunksStored++;
    }

    private ByteBuffer load(long chunk, ByteBuffer target) {
        try {
            for (target.clear(); target.hasRemaining(); ) {
                if (file.read(target, chunk * CHUNK_BYTES + target.position()) < 0) {
                    throw new IOException("the checker's scratch file is too short");
                }
            }
            return target;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
