package meridian.replica.output;

import meridian.platform.memory.SparseMemory;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The entries that wait for room in an {@link OutputRing}, oldest first. It holds memory only while there are any. For the ring's writer. */
final class Overflow {
    private final int capacity;
    private SparseMemory memory;
    private long head;
    private long tail;

    /** @param capacity in bytes, a power of two */
    Overflow(int capacity) {
        this.capacity = capacity;
    }

    boolean isEmpty() {
        return head == tail;
    }

    /** Returns false if it is full. */
    boolean add(int stream, long number, DirectBuffer message, int offset, int length) {
        if (head - tail > capacity - Entries.MAX_BYTES) {
            return false;
        }
        if (memory == null) {
            memory = new SparseMemory(capacity + Entries.MAX_BYTES);
        }
        Entries.write(memory.buffer(), index(head), stream, number, message, offset, length);
        head += Entries.sizeOf(length);
        return true;
    }

    long oldestSequence() {
        return memory.buffer().getLong(index(tail) + Entries.SEQUENCE);
    }

    int oldestBytes() {
        return Entries.sizeOf(memory.buffer().getInt(index(tail) + Entries.LENGTH));
    }

    void moveOldestTo(UnsafeBuffer ring, int at) {
        int bytes = oldestBytes();
        ring.putBytes(at, memory.buffer(), index(tail), bytes);
        tail += bytes;
    }

    void clear() {
        head = tail = 0;
        if (memory != null) {
            memory.free();
            memory = null;
        }
    }

    private int index(long position) {
        return (int) position & (capacity - 1);
    }
}
