package meridian.core.store;

/** A list of rows, IDs or keys for reading ahead. It never grows, and its array is open to tight loops. */
public final class Numbers {
    public final int[] values;
    public int size;

    public Numbers(int capacity) {
        values = new int[capacity + 1];
    }

    public void add(int value) {
        values[size++] = value;
    }

    /** Adds it if {@code wanted} is 1 and not if it is 0, without a branch, since that is often a coin toss. */
    public void addIf(int wanted, int value) {
        values[size] = value;
        size += wanted;
    }

    public void clear() {
        size = 0;
    }
}
