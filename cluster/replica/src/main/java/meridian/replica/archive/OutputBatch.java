package meridian.replica.archive;

import static meridian.replica.archive.PageEncoder.ORDER;

import java.io.IOException;
import java.util.Arrays;
import meridian.platform.Miniature;
import meridian.platform.memory.WordSum;
import org.agrona.DirectBuffer;

/** Output in the order it was made. Adding only appends; grouping by stream is left to whoever writes it out. */
final class OutputBatch implements ChunkWriter.Contents {
    private static final int OFFSET_BITS = Long.SIZE - 1 - StreamId.BITS;
    private static final long OFFSET_MASK = (1L << OFFSET_BITS) - 1;
    /** The first word has the number, and in its upper bits the length. Whole words of the message follow. */
    private static final int LENGTH_SHIFT = 54;

    /** A batch grows by slabs, and so makes no garbage. Arrays are read far more quickly than buffers are (journal/331). */
    private static final int SLAB_BITS = Miniature.size(15, 9);

    private static final int SLAB_WORDS = 1 << SLAB_BITS;
    private static final int WORDS_PER_LINE = 8;
    private static final int FETCHED_TOGETHER = 64;
    private static final int DIGIT_BITS = 11;
    private static final int DIGIT_MASK = (1 << DIGIT_BITS) - 1;

    private long[][] slabs = {};
    /** Stream, then offset: sorting these groups the messages and keeps each stream in order. */
    private long[] entries = new long[1024];

    private long[] spareEntries = new long[entries.length];
    private final int[] starts = new int[1 << DIGIT_BITS];
    private int count;
    private int end;
    private long sum;
    private long countedBytes;
    private long fetchedSum; // Only keeps the compiler from dropping the loads.

    void add(long stream, long number, DirectBuffer message, int offset, int length) {
        if (length > PageEncoder.MAX_MESSAGE_BYTES || number >>> LENGTH_SHIFT != 0) {
            throw new IllegalArgumentException("an output message of " + length + " bytes, with the number " + number);
        }
        long[] slab = slabWithRoom();
        entries[count++] = stream << OFFSET_BITS | end;
        int at = end % SLAB_WORDS;
        slab[at++] = number | (long) length << LENGTH_SHIFT;
        long messageSum = MessageSum.begin(stream, number, length);
        for (int word = 0; word < length - Long.BYTES; word += Long.BYTES) {
            long value = message.getLong(offset + word, ORDER);
            slab[at++] = value;
            messageSum = WordSum.mix(messageSum, value);
        }
        long last = MessageSum.lastWord(message, offset, length);
        slab[at++] = last;
        sum += WordSum.mix(messageSum, last);
        end += at - end % SLAB_WORDS;
    }

    private long[] slabWithRoom() {
        if (end % SLAB_WORDS + PageEncoder.WORDS_PER_KIND > SLAB_WORDS) {
            end += SLAB_WORDS - end % SLAB_WORDS;
        }
        if (end > OFFSET_MASK / Long.BYTES) {
            throw new IllegalStateException("one record made more output than a batch holds");
        }
        if (count == entries.length) {
            entries = Arrays.copyOf(entries, 2 * count);
            spareEntries = new long[entries.length];
        }
        if (end >>> SLAB_BITS == slabs.length) {
            slabs = Arrays.copyOf(slabs, slabs.length + 1);
            slabs[slabs.length - 1] = new long[SLAB_WORDS];
        }
        return slabs[end >>> SLAB_BITS];
    }

    /** The memory that it has taken since it was last asked. It keeps all that it takes. */
    long takeGrowth() {
        long before = countedBytes;
        countedBytes = ((long) slabs.length * SLAB_WORDS + 2L * entries.length) * Long.BYTES;
        return countedBytes - before;
    }

    int bytes() {
        return end * Long.BYTES;
    }

    @Override
    public long drainTo(ChunkWriter chunk) throws IOException {
        sortByStream();
        for (int i = 0; i < count; i++) {
            if (i % FETCHED_TOGETHER == 0) {
                fetch(i, Math.min(count, i + FETCHED_TOGETHER));
            }
            int place = (int) (entries[i] & OFFSET_MASK);
            long[] slab = slabs[place >>> SLAB_BITS];
            int at = place & (SLAB_WORDS - 1);
            long number = slab[at] & ((1L << LENGTH_SHIFT) - 1);
            chunk.add(entries[i] >>> OFFSET_BITS, number, slab, at + 1, (int) (slab[at] >>> LENGTH_SHIFT));
        }
        long total = sum;
        count = 0;
        end = 0;
        sum = 0;
        return total;
    }

    /** A radix sort, which keeps each stream in the order of its offsets. It skips the bits in which no two streams differ. */
    private void sortByStream() {
        long differing = 0;
        for (int i = 0; i < count; i++) {
            differing |= entries[i] ^ entries[0];
        }
        for (differing &= ~OFFSET_MASK; differing != 0; ) {
            int shift = Long.numberOfTrailingZeros(differing);
            sortByDigit(shift);
            differing &= ~((long) DIGIT_MASK << shift);
        }
    }

    private void sortByDigit(int shift) {
        long[] from = entries;
        long[] to = spareEntries;
        Arrays.fill(starts, 0);
        for (int i = 0; i < count; i++) {
            starts[(int) (from[i] >>> shift) & DIGIT_MASK]++;
        }
        for (int digit = 0, start = 0; digit < starts.length; digit++) {
            int those = starts[digit];
            starts[digit] = start;
            start += those;
        }
        for (int i = 0; i < count; i++) {
            to[starts[(int) (from[i] >>> shift) & DIGIT_MASK]++] = from[i];
        }
        entries = to;
        spareEntries = from;
    }

    /** In sorted order each message is a wait for memory. These waits overlap; those of a copy would not. */
    private void fetch(int from, int to) {
        long loaded = 0;
        for (int i = from; i < to; i++) {
            int place = (int) (entries[i] & OFFSET_MASK);
            long[] slab = slabs[place >>> SLAB_BITS];
            int at = place & (SLAB_WORDS - 1);
            loaded += slab[at] + slab[at + WORDS_PER_LINE] + slab[at + 2 * WORDS_PER_LINE];
        }
        fetchedSum = loaded;
    }
}
