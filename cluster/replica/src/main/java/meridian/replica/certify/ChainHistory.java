package meridian.replica.certify;

/** This replica's recent chain values, by sequence number. */
public final class ChainHistory {
    private final long[] chains;
    private long first;
    private long last;

    /** @param capacity a power of two */
    public ChainHistory(int capacity) {
        chains = new long[capacity];
    }

    public void restart(long sequence, long chain) {
        first = sequence;
        add(sequence, chain);
    }

    public void add(long sequence, long chain) {
        chains[slot(sequence)] = chain;
        last = sequence;
    }

    public long oldest() {
        return Math.max(first, last - chains.length + 1);
    }

    public long newest() {
        return last;
    }

    public boolean has(long sequence) {
        return sequence >= oldest() && sequence <= last;
    }

    public long at(long sequence) {
        if (!has(sequence)) {
            throw new IllegalArgumentException(
                    "hashes are kept from " + oldest() + " to " + last + ", not " + sequence);
        }
        return chains[slot(sequence)];
    }

    private int slot(long sequence) {
        return (int) sequence & (chains.length - 1);
    }
}
