package meridian.core.state;

import static meridian.core.store.Invariant.invariant;

import java.util.Arrays;

/** A binary heap of numbers. */
final class LargestFirst {
    /** From 1, so that the children of each place are at twice that and the next. */
    private long[] values = new long[64];

    private int size;

    int size() {
        return size;
    }

    void offer(long value) {
        if (size + 1 == values.length) {
            values = Arrays.copyOf(values, 2 * values.length);
        }
        int place = ++size;
        for (; place > 1 && values[place / 2] < value; place /= 2) {
            values[place] = values[place / 2];
        }
        values[place] = value;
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
