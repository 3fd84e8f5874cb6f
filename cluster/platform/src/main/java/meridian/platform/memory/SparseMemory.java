package meridian.platform.memory;

import java.lang.ref.Cleaner;
import org.agrona.UnsafeApi;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Room for a large ring that costs memory only as far as it has been filled. An array would be zeroed, and so occupy all its
 * pages from the start. The contents are arbitrary until they are written, and are freed once the buffer is unreachable.
 */
public final class SparseMemory {
    private static final Cleaner CLEANER = Cleaner.create();
    private static final int LARGEST_ARRAY_BYTES = 1 << 20;
    private static final int PAGE_BYTES = 4096;
    private static final int MOST_AHEAD_BYTES = 2 << 20;

    private final UnsafeBuffer buffer;
    private final Cleaner.Cleanable freeing;
    private int prepared;

    public SparseMemory(int bytes) {
        if (bytes <= LARGEST_ARRAY_BYTES) {
            buffer = new UnsafeBuffer(new byte[bytes]);
            prepared = bytes;
            freeing = () -> {};
        } else {
            long address = UnsafeApi.allocateMemory(bytes);
            buffer = new UnsafeBuffer(address, bytes);
            freeing = CLEANER.register(buffer, () -> UnsafeApi.freeMemory(address));
        }
    }

    /** Whoever wraps part of it in another buffer must keep this one reachable meanwhile. */
    public UnsafeBuffer buffer() {
        return buffer;
    }

    /** Gives the memory back without waiting for a collection. The buffer must never be used again. */
    public void free() {
        freeing.clean();
    }

    /**
     * Touches the pages that come after those filled so far, so that the thread which fills them need not wait for the kernel.
     * It is for one other thread, and changes no byte even if the filling overtakes it.
     */
    public void prepareAfter(long filledBytes) {
        long through =
                Math.min(buffer.capacity() - Integer.BYTES, filledBytes + Math.min(filledBytes, MOST_AHEAD_BYTES));
        for (; prepared < through; prepared += PAGE_BYTES) {
            buffer.getAndAddInt(prepared, 0);
        }
    }
}
