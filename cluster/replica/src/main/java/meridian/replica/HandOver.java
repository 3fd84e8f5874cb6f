package meridian.replica;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;

/** Slots that the core's thread fills and one other thread empties, in turn. Neither ever waits here. */
public final class HandOver<T> {
    public static final int RECORDS_PER_SLOT = 256;

    /** About 15 ms of deciding, so that the core goes on while the other thread waits for a processor. */
    private static final int SLOTS = 32;

    private final Supplier<T> newSlot;
    private final List<T> slots = new ArrayList<>(Collections.nCopies(SLOTS, null));
    /** The one that was emptied last is filled next. Going round them all would push the core's rows out of the cache. */
    private final Deque<T> free = new ArrayDeque<>();

    private T filling;
    private long freed;
    private volatile long filled;
    private volatile long emptied;

    public HandOver(Supplier<T> newSlot) {
        this.newSlot = newSlot;
    }

    /** The same one until {@link #onFilled}. Null if all are full. */
    public T toFill() {
        if (filling == null && filled - emptied < SLOTS) {
            for (; freed < emptied; freed++) {
                free.push(slots.get((int) (freed % SLOTS)));
            }
            filling = free.isEmpty() ? newSlot.get() : free.pop();
        }
        return filling;
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // It has one writer.
    public void onFilled() {
        slots.set((int) (filled % SLOTS), filling);
        filling = null;
        filled++;
    }

    /** The same one until {@link #onEmptied}. Null if all are empty. */
    public T toEmpty() {
        return emptied == filled ? null : slots.get((int) (emptied % SLOTS));
    }

    int waiting() {
        return (int) (filled - emptied);
    }

    /** Returns whether the core's thread may have found no slot, and so must be woken. */
    @SuppressWarnings("NonAtomicVolatileUpdate") // It has one writer.
    public boolean onEmptied() {
        emptied++;
        return filled - emptied >= SLOTS - 1;
    }
}
