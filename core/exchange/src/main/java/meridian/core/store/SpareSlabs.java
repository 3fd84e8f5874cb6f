package meridian.core.store;

import java.util.ArrayList;
import org.agrona.UnsafeApi;
import org.agrona.collections.LongArrayList;

/**
 * Slabs made ahead of need. The first touch of fresh memory can take milliseconds, and every replica would stall for it
 * at the same record; so another thread may make them and hand them over. Without any, the core makes its own.
 */
public final class SpareSlabs {
    /** 4 MB. */
    private static final int DELIVERY_SLABS = 32;

    private static final int RESERVE_SLABS = 2 * DELIVERY_SLABS;

    /** 64 MB. In such a state even small tables get a page ahead of need. */
    private static final int SLABS_OF_A_LARGE_STATE = 512;

    private static final int SMALL_PAGE_BYTES = 4_096;

    final FlatMemory memory = new FlatMemory();

    private final ArrayList<long[]> slabs = new ArrayList<>(RESERVE_SLABS + DELIVERY_SLABS);
    private final ArrayList<long[]> released = new ArrayList<>();
    /** In flat memory: the huge pages that tables will grow into next. */
    private final LongArrayList comingPages = new LongArrayList(DELIVERY_SLABS, 0);

    private long taken;

    /** Any thread may run it, once. The core must then {@link #receive} it. */
    public static final class Delivery implements Runnable {
        private final long[] pages;
        private final ArrayList<long[]> made = new ArrayList<>();

        private Delivery(long[] pages) {
            this.pages = pages;
        }

        @Override
        public void run() {
            for (long page : pages) {
                for (long at = page; at < page + FlatMemory.HUGE_PAGE_BYTES; at += SMALL_PAGE_BYTES) {
                    commit(at);
                }
            }
            while (!Slabs.FLAT && made.size() < DELIVERY_SLABS) {
                made.add(Slabs.newSlab());
            }
        }
    }

    /** A state that is smaller than the reserve keeps none. */
    public boolean areLow() {
        return Slabs.FLAT ? !comingPages.isEmpty() : slabs.size() < RESERVE_SLABS && taken >= RESERVE_SLABS;
    }

    public Delivery order() {
        Delivery delivery = new Delivery(comingPages.toLongArray());
        comingPages.clear();
        return delivery;
    }

    /** Empties the delivery, so that no slab can be used twice. */
    public void receive(Delivery delivery) {
        slabs.addAll(delivery.made);
        delivery.made.clear();
    }

    /** For a slab of flat memory. A page that was read ahead before it was first written to would not be a huge one. */
    void onGrowth(long start, int slabsBefore) {
        long end = start + Slabs.BYTES;
        commit(start);
        commit(end);
        commit(end + Slabs.BYTES - Long.BYTES);
        boolean entersAPage = end / FlatMemory.HUGE_PAGE_BYTES != start / FlatMemory.HUGE_PAGE_BYTES;
        boolean isWorthIt = taken >= SLABS_OF_A_LARGE_STATE || slabsBefore * Slabs.BYTES > FlatMemory.HUGE_PAGE_BYTES;
        // A table's third slab commits its first huge page.
        if ((entersAPage || slabsBefore == 1) && isWorthIt && comingPages.size() < DELIVERY_SLABS) {
            comingPages.addLong((end + FlatMemory.HUGE_PAGE_BYTES) & -FlatMemory.HUGE_PAGE_BYTES);
        }
    }

    /** It counts as a write and changes nothing, even if the core has got there first. */
    private static void commit(long address) {
        UnsafeApi.compareAndSetLong(null, address, 0, 0);
    }

    /** A slab that is released is kept for the next taker, so this is the most that the state has needed. */
    public long takenBytes() {
        return taken * Slabs.WORDS * Long.BYTES;
    }

    void takeBack(long[] zeros) {
        released.add(zeros);
    }

    long[] take() {
        if (!released.isEmpty()) {
            return released.remove(released.size() - 1);
        }
        taken++;
        return slabs.isEmpty() ? Slabs.newSlab() : slabs.remove(slabs.size() - 1);
    }
}
