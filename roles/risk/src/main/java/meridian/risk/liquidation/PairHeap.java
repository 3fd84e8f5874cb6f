package meridian.risk.liquidation;

import java.util.Arrays;
import java.util.function.LongPredicate;

/**
 * A priority queue of numbers, the one with the lowest key first. Keys are compared by their difference, as times must be.
 * A queue of objects would do, but a collection stops the core for as long as it takes to visit each of them.
 */
final class PairHeap {
    /** They fill one cache line. */
    private static final int CHILDREN = 4;

    private long[] pairs = new long[0];
    private int size;
    private int ordered;

    int size() {
        return size;
    }

    boolean isEmpty() {
        return size == 0;
    }

    void clear() {
        ordered = size = 0;
    }

    void makeRoomFor(int entries) {
        if (2 * entries > pairs.length) {
            pairs = Arrays.copyOf(pairs, 3 * entries);
        }
    }

    private void order() {
        for (; ordered < size; ordered++) {
            raise(ordered, pairs[2 * ordered], pairs[2 * ordered + 1]);
        }
    }

    private void raise(int from, long key, long value) {
        int at = from;
        for (int parent; at > 0 && key - pairs[2 * (parent = (at - 1) / CHILDREN)] < 0; at = parent) {
            put(at, pairs[2 * parent], pairs[2 * parent + 1]);
        }
        put(at, key, value);
    }

    /** Many are never wanted, so they are put in order only when the first is. */
    void add(long key, long value) {
        makeRoomFor(size + 1);
        put(size++, key, value);
    }

    long firstKey() {
        order();
        return pairs[0];
    }

    /** Returns its value. */
    long removeFirst() {
        order();
        long first = pairs[1];
        ordered = --size;
        long lastKey = pairs[2 * size];
        int at = 0;
        for (int child; (child = lowestChild(at)) < size && pairs[2 * child] - lastKey < 0; at = child) {
            put(at, pairs[2 * child], pairs[2 * child + 1]);
        }
        put(at, lastKey, pairs[2 * size + 1]);
        return first;
    }

    void retainValues(LongPredicate wanted) {
        int before = size;
        ordered = size = 0;
        for (int at = 0; at < before; at++) {
            if (wanted.test(pairs[2 * at + 1])) {
                add(pairs[2 * at], pairs[2 * at + 1]);
            }
        }
    }

    private int lowestChild(int parent) {
        int lowest = CHILDREN * parent + 1;
        int end = Math.min(size, lowest + CHILDREN);
        for (int child = lowest + 1; child < end; child++) {
            lowest = pairs[2 * child] - pairs[2 * lowest] < 0 ? child : lowest;
        }
        return lowest;
    }

    private void put(int at, long key, long value) {
        pairs[2 * at] = key;
        pairs[2 * at + 1] = value;
    }
}
