package meridian.risk.liquidation;

import java.util.Arrays;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Every account's positions, and a cursor over those of one account, which are in no order. An account's block begins with
 * the IDs of its perpetuals, so that finding a position reads few cache lines.
 */
final class Positions {
    private static final int SIZE = 0;
    private static final int COST = 8;
    private static final int PAID = 16;
    private static final int EXPOSURE = 24;
    private static final int ROW_BYTES = 32;

    private static final int COUNT_SHIFT = 32;
    private static final int BITS_SHIFT = 48;
    private static final int COUNT_ONES = 0xFFFF;

    private final Blocks blocks = new Blocks(Short.BYTES + ROW_BYTES);
    /** By account: its block, how many positions that has, and the logarithm of its capacity. It is 0 if there are none. */
    private long[] places = new long[0];

    private int accountId;
    private int count;
    private UnsafeBuffer chunk;
    private int ids;
    private int rows;

    /** Returns how many it has. */
    int moveTo(int account) {
        accountId = account;
        long place = account < places.length ? places[account] : 0;
        count = (int) (place >>> COUNT_SHIFT) & COUNT_ONES;
        if (place != 0) {
            chunk = blocks.chunk((int) place);
            ids = blocks.offset((int) place);
            rows = ids + (Short.BYTES << bits(place));
        }
        return count;
    }

    /** Is -1 if there is none. */
    int indexOf(int instrumentId) {
        int index = count - 1;
        while (index >= 0 && instrumentId(index) != instrumentId) {
            index--;
        }
        return index;
    }

    int instrumentId(int index) {
        return chunk.getShort(ids + index * Short.BYTES);
    }

    long size(int index) {
        return chunk.getLong(rows + index * ROW_BYTES + SIZE);
    }

    long cost(int index) {
        return chunk.getLong(rows + index * ROW_BYTES + COST);
    }

    long paidFundingIndex(int index) {
        return chunk.getLong(rows + index * ROW_BYTES + PAID);
    }

    long exposure(int index) {
        return chunk.getLong(rows + index * ROW_BYTES + EXPOSURE);
    }

    void put(int instrumentId, long size, long cost, long paidFundingIndex, long exposure) {
        int index = indexOf(instrumentId);
        if (index < 0) {
            index = count;
            resize(count + 1);
            chunk.putShort(ids + index * Short.BYTES, (short) instrumentId);
        }
        int row = rows + index * ROW_BYTES;
        chunk.putLong(row + SIZE, size);
        chunk.putLong(row + COST, cost);
        chunk.putLong(row + PAID, paidFundingIndex);
        chunk.putLong(row + EXPOSURE, exposure);
    }

    void remove(int instrumentId) {
        int index = indexOf(instrumentId);
        if (index >= 0) {
            chunk.putShort(ids + index * Short.BYTES, (short) instrumentId(count - 1));
            chunk.putBytes(rows + index * ROW_BYTES, chunk, rows + (count - 1) * ROW_BYTES, ROW_BYTES);
            resize(count - 1);
        }
    }

    void clear() {
        if (count > 0) {
            resize(0);
        }
    }

    /** They move to another block when this one is full, or three quarters empty. */
    private void resize(int newCount) {
        if (accountId >= places.length) {
            places = Arrays.copyOf(places, 2 * Integer.highestOneBit(accountId));
        }
        long old = places[accountId];
        int capacity = old == 0 ? 0 : 1 << bits(old);
        int block = (int) old;
        int bits = bits(old);
        if (newCount > capacity || 4 * newCount <= capacity) {
            if (newCount > 0) {
                bits = Integer.SIZE - Integer.numberOfLeadingZeros(newCount - 1);
                block = blocks.take(bits);
                copyTo(block, bits, Math.min(count, newCount));
            }
            if (old != 0) {
                blocks.give((int) old, bits(old));
            }
        }
        places[accountId] = newCount == 0 ? 0 : block | ((long) newCount << COUNT_SHIFT) | ((long) bits << BITS_SHIFT);
        moveTo(accountId);
    }

    private void copyTo(int block, int bits, int kept) {
        if (kept > 0) {
            int start = blocks.offset(block);
            blocks.chunk(block).putBytes(start, chunk, ids, kept * Short.BYTES);
            blocks.chunk(block).putBytes(start + (Short.BYTES << bits), chunk, rows, kept * ROW_BYTES);
        }
    }

    private static int bits(long place) {
        return (int) (place >>> BITS_SHIFT);
    }
}
