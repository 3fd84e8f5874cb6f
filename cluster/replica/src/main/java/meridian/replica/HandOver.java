package meridian.replica;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A few slots, which the core's thread fills and one other thread empties, in turn. Neither ever waits here. */
public final class HandOver<T> {
    public static final int RECORDS_PER_SLOT = 256;

    /** More would only let the core's thread push its own rows out of the cache. */
    private static final int SLOTS = 8;

    private final List<T> slots;
    private volatile long filled;
    private volatile long emptied;

    public HandOver(Supplier<T> newSlot) {
        slots = Stream.generate(newSlot).limit(SLOTS).toList();
    }

    /** The same one until {@link #onFilled}. Null if all are full. */
    public T toFill() {
        return filled - emptied == SLOTS ? null : slots.get((int) (filled % SLOTS));
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // It has one writer.
    public void onFilled() {
        filled++;
    }

    /** The same one until {@link #onEmptied}. Null if all are empty. */
    public T toEmpty() {
        return emptied == filled ? null : slots.get((int) (emptied % SLOTS));
    }

    /** Returns whether the core's thread may have found no slot, and so must be woken. */
    @SuppressWarnings("NonAtomicVolatileUpdate") // It has one writer.
    public boolean onEmptied() {
        emptied++;
        return filled - emptied >= SLOTS - 1;
    }
}
