package meridian.core.state;

import static meridian.core.store.Invariant.invariant;

/** A binary heap of numbers, with a fixed capacity. */
final class LargestFirst {
    /** From 1, so that the children of each place are at twice that and the next. */
    private final long[] values;

    private int size;

    LargestFirst(int capacity) {
        values = new long[capacity + 1];
    }

    int size() {
        return size;
    }

    /** Returns false if it is full. */
    boolean offer(long value) {
        if (size + 1 == values.length) {
            return false;
        }
        int place = ++size;
        for (; place > 1 && values[place / 2] < value; place /= 2) {
            values[place] = values[place / 2];
        }
        values[place] = value;
        return true;
    }

    long largest() {
        invariant(size > 0, "a heap that is asked is not empty");
        return values[1];
    }

    void removeLargest() {
        long last = values[size--];
        int place = 1;
        for (int child = 2; child <= size; child = 2 * place) {
            child += child < size && values[child + 1] > values[child] ? 1 : 0;
            if (values[child] <= last) {
                break;
            }
            values[place] = values[child];
            place = child;
        }
        values[place] = last;
    }
}
