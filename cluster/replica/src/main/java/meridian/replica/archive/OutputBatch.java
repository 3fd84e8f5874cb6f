package meridian.replica.archive;

import java.io.IOException;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/** Output in the order it was made. Adding only appends; grouping by stream is left to whoever writes it out. */
final class OutputBatch implements ChunkWriter.Contents {
    private static final int OFFSET_BITS = Long.SIZE - 1 - StreamId.BITS;
    private static final long OFFSET_MASK = (1L << OFFSET_BITS) - 1;
    private static final int LENGTH = 8;
    private static final int MESSAGE = 12;
    private static final int USUAL_BYTES = 64;
    private static final int FETCHED_TOGETHER = 64;

    private final ExpandableArrayBuffer messages = new ExpandableArrayBuffer();
    /** Stream, then offset: sorting these groups the messages and keeps each stream in order. */
    private long[] entries = new long[1024];

    private int count;
    private int bytes;
    private long sum;
    private int fetchedSum; // Only keeps the compiler from dropping the loads.

    void add(long stream, long number, DirectBuffer message, int offset, int length) {
        if (bytes > OFFSET_MASK) {
            throw new IllegalStateException("one record made more output than a batch holds");
        }
        if (count == entries.length) {
            entries = Arrays.copyOf(entries, 2 * count);
        }
        sum += MessageSum.of(stream, number, message, offset, length);
        entries[count++] = stream << OFFSET_BITS | bytes;
        messages.putLong(bytes, number);
        messages.putInt(bytes + LENGTH, length);
        messages.putBytes(bytes + MESSAGE, message, offset, length);
        bytes += MESSAGE + length;
    }

    int bytes() {
        return bytes;
    }

    @Override
    public long drainTo(ChunkWriter chunk) throws IOException {
        Arrays.sort(entries, 0, count);
        for (int i = 0; i < count; i++) {
            if (i % FETCHED_TOGETHER == 0) {
                fetch(i, Math.min(count, i + FETCHED_TOGETHER));
            }
            int at = (int) (entries[i] & OFFSET_MASK);
            chunk.add(
                    entries[i] >>> OFFSET_BITS,
                    messages.getLong(at),
                    messages,
                    at + MESSAGE,
                    messages.getInt(at + LENGTH));
        }
        long total = sum;
        count = 0;
        bytes = 0;
        sum = 0;
        return total;
    }

    /** In sorted order each message is a wait for memory. These waits overlap; those of a copy would not. */
    private void fetch(int from, int to) {
        byte[] all = messages.byteArray();
        int loaded = 0;
        for (int i = from; i < to; i++) {
            int at = (int) (entries[i] & OFFSET_MASK);
            loaded += all[at] + all[Math.min(at + USUAL_BYTES, bytes - 1)];
        }
        fetchedSum = loaded;
    }
}
