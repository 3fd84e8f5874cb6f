package meridian.core.store;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.agrona.BufferUtil;

/** Row numbers, each with a rank that is not negative. They lie outside the heap, where millions would stay as old garbage. */
final class RankedRows implements AutoCloseable {
    private static final int ENTRY_BYTES = Long.BYTES + Integer.BYTES;
    private static final int DIGIT_BITS = 11;

    private ByteBuffer entries;
    private int size;
    private long rankBits;

    RankedRows(int capacity) {
        entries = allocate(capacity);
    }

    void add(long rank, int row) {
        put(entries, size++, rank, row);
        rankBits |= rank;
    }

    int size() {
        return size;
    }

    int row(int index) {
        return entries.getInt(index * ENTRY_BYTES + Long.BYTES);
    }

    /** By one digit after another, from the lowest. */
    void sort() {
        ByteBuffer spare = allocate(size);
        for (int shift = 0; shift < Long.SIZE && rankBits >>> shift != 0; shift += DIGIT_BITS) {
            int[] places = new int[(1 << DIGIT_BITS) + 1];
            for (int index = 0; index < size; index++) {
                places[digit(index, shift) + 1]++;
            }
            for (int digit = 1; digit < places.length; digit++) {
                places[digit] += places[digit - 1];
            }
            for (int index = 0; index < size; index++) {
                put(spare, places[digit(index, shift)]++, rank(index), row(index));
            }
            ByteBuffer sorted = spare;
            spare = entries;
            entries = sorted;
        }
        BufferUtil.free(spare);
    }

    private long rank(int index) {
        return entries.getLong(index * ENTRY_BYTES);
    }

    private int digit(int index, int shift) {
        return (int) (rank(index) >>> shift) & (1 << DIGIT_BITS) - 1;
    }

    private static void put(ByteBuffer into, int index, long rank, int row) {
        into.putLong(index * ENTRY_BYTES, rank).putInt(index * ENTRY_BYTES + Long.BYTES, row);
    }

    private static ByteBuffer allocate(int capacity) {
        return ByteBuffer.allocateDirect(Math.multiplyExact(capacity, ENTRY_BYTES))
                .order(ByteOrder.nativeOrder());
    }

    @Override
    public void close() {
        BufferUtil.free(entries);
    }
}
