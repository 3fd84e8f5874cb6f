package meridian.core.trading;

import java.util.Arrays;

/** For the few keys of one walk. It keeps them sorted, since the core may use no hash map. */
final class SmallMap {
    private int[] keys = new int[16];
    private long[] values = new long[16];
    private int size;

    long getOrDefault(int key, long otherwise) {
        int place = Arrays.binarySearch(keys, 0, size, key);
        return place < 0 ? otherwise : values[place];
    }

    void put(int key, long value) {
        int place = Arrays.binarySearch(keys, 0, size, key);
        if (place < 0) {
            place = -place - 1;
            open(place);
            keys[place] = key;
        }
        values[place] = value;
    }

    void clear() {
        size = 0;
    }

    private void open(int place) {
        if (size == keys.length) {
            keys = Arrays.copyOf(keys, 2 * size);
            values = Arrays.copyOf(values, 2 * size);
        }
        System.arraycopy(keys, place, keys, place + 1, size - place);
        System.arraycopy(values, place, values, place + 1, size - place);
        size++;
    }
}
