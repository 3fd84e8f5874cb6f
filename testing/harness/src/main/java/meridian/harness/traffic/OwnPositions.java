package meridian.harness.traffic;

import java.util.Arrays;

/** The positions in perpetuals that one trader's fills add up to. None of them is flat. */
final class OwnPositions {
    private static final int ID_BITS = 10;
    private static final long[] NONE = {};

    /** Each is its signed lots, and below those its instrument's ID. */
    private long[] positions = NONE;

    private int size;

    int size() {
        return size;
    }

    void add(int instrumentId, long signedLots) {
        int index = indexOf(instrumentId);
        if (index < 0) {
            if (size == positions.length) {
                positions = Arrays.copyOf(positions, 2 * size + 6);
            }
            index = size++;
            positions[index] = instrumentId;
        }
        positions[index] += signedLots << ID_BITS;
        if (signedLots(index) == 0) {
            positions[index] = positions[--size];
        }
    }

    /** -1 if there is none. */
    int indexOf(int instrumentId) {
        int index = size - 1;
        while (index >= 0 && instrumentId(index) != instrumentId) {
            index--;
        }
        return index;
    }

    int instrumentId(int index) {
        return (int) positions[index] & ((1 << ID_BITS) - 1);
    }

    long signedLots(int index) {
        return positions[index] >> ID_BITS;
    }
}
