package meridian.core.store;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Queue;
import org.agrona.BufferUtil;

/**
 * The memory outside the heap into which a state is frozen, for any thread. The core is slower until its tables have been copied, and copying
 * into fresh pages takes many times as long, so a busy venue keeps some ready ({@code journal/513}).
 */
public final class CopyMemory {
    static final int SLAB_BYTES = Slabs.WORDS * Long.BYTES;

    private final Queue<ByteBuffer> ready = new ArrayDeque<>();
    /** Of the whole slabs that are ready or in use. */
    private long heldBytes;

    private long wantedBytes;

    /** Makes or frees slabs until it holds so much, which can take seconds. The core's thread waits for one slab at most. */
    public void keep(long bytes) {
        synchronized (this) {
            wantedBytes = bytes;
        }
        try {
            for (ByteBuffer slab; (slab = lacksASlab() ? allocate(SLAB_BYTES) : surplus()) != null; ) {
                giveBack(slab);
            }
        } catch (OutOfMemoryError e) {
            keep(0); // The next copy will say so, if it has no room either.
        }
    }

    public synchronized long heldBytes() {
        return heldBytes;
    }

    /** It may hold anything. */
    ByteBuffer take(int bytes) {
        ByteBuffer slab = bytes == SLAB_BYTES ? nextReady() : null;
        return slab == null ? allocate(bytes) : slab.clear();
    }

    synchronized void giveBack(ByteBuffer taken) {
        if (taken.capacity() == SLAB_BYTES && heldBytes <= wantedBytes) {
            ready.add(taken);
        } else {
            heldBytes -= taken.capacity() == SLAB_BYTES ? SLAB_BYTES : 0;
            BufferUtil.free(taken);
        }
    }

    private synchronized boolean lacksASlab() {
        return heldBytes + SLAB_BYTES <= wantedBytes;
    }

    private synchronized ByteBuffer surplus() {
        return heldBytes > wantedBytes ? ready.poll() : null;
    }

    private synchronized ByteBuffer nextReady() {
        return ready.poll();
    }

    private ByteBuffer allocate(int bytes) {
        ByteBuffer fresh = ByteBuffer.allocateDirect(bytes).order(ByteOrder.nativeOrder());
        synchronized (this) {
            heldBytes += bytes == SLAB_BYTES ? SLAB_BYTES : 0;
        }
        return fresh;
    }
}
