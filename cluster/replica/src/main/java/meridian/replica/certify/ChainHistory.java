package meridian.replica.certify;

import java.lang.invoke.VarHandle;
import meridian.platform.memory.SparseMemory;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * One core's recent chain values, by sequence number. The replica's thread adds them, and any thread may read those that have
 * been published. A reader never gets a value that is being overwritten.
 */
public final class ChainHistory {
    private final SparseMemory memory;
    private final UnsafeBuffer chains;
    private final int capacity;
    /** The writer may be this far beyond what it has published, so the oldest of the ring are not shown. */
    private final int mostUnpublished;

    private final long first;
    private long added;
    private volatile long last;

    /** @param capacity a power of two */
    public ChainHistory(int capacity, long sequence, long chain) {
        this.capacity = capacity;
        memory = new SparseMemory(capacity * Long.BYTES);
        chains = memory.buffer();
        mostUnpublished = capacity / 8;
        first = sequence;
        last = sequence;
        add(sequence, chain);
    }

    public void add(long sequence, long chain) {
        if (sequence - last > mostUnpublished) {
            throw new IllegalStateException("nothing has been published since " + last);
        }
        chains.putLong(offset(sequence), chain);
        added = sequence;
    }

    public void publish() {
        last = added;
        VarHandle.storeStoreFence();
    }

    public void prepareMemory() {
        memory.prepareAfter((last - first) * Long.BYTES);
    }

    public long oldest() {
        return Math.max(first, last + mostUnpublished - capacity + 1);
    }

    public long newest() {
        return last;
    }

    /** The chain value at a number, or {@code otherwise} if it is not kept. */
    public long atOr(long sequence, long otherwise) {
        if (sequence > last) {
            return otherwise;
        }
        long chain = chains.getLongVolatile(offset(sequence));
        return sequence >= oldest() ? chain : otherwise;
    }

    /** Once this is false for a number that has been reached, it stays so. Ask after {@link #atOr}, not before. */
    public boolean has(long sequence) {
        return sequence >= oldest() && sequence <= last;
    }

    public long at(long sequence) {
        boolean reached = sequence <= last;
        long chain = atOr(sequence, 0);
        if (!reached || !has(sequence)) {
            throw new IllegalArgumentException(
                    "hashes are kept from " + oldest() + " to " + last + ", not " + sequence);
        }
        return chain;
    }

    private int offset(long sequence) {
        return ((int) (sequence - first) & (capacity - 1)) * Long.BYTES;
    }
}
