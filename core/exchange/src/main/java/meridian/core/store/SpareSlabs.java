package meridian.core.store;

import java.util.ArrayList;

/**
 * Slabs made ahead of need. The first touch of fresh memory can take milliseconds, and every replica would stall for it
 * at the same record; so another thread may make them and hand them over. Without any, the core makes its own.
 */
public final class SpareSlabs {
    /** 4 MB. */
    private static final int DELIVERY_SLABS = 32;

    private static final int RESERVE_SLABS = 2 * DELIVERY_SLABS;

    private final ArrayList<long[]> slabs = new ArrayList<>(RESERVE_SLABS + DELIVERY_SLABS);
    private final ArrayList<long[]> released = new ArrayList<>();
    private long taken;

    /** Any thread may make these. */
    public static SpareSlabs delivery() {
        SpareSlabs delivery = new SpareSlabs();
        for (int count = 0; count < DELIVERY_SLABS; count++) {
            delivery.slabs.add(Slabs.newSlab());
        }
        return delivery;
    }

    /** A state that is smaller than the reserve keeps none. */
    public boolean areLow() {
        return slabs.size() < RESERVE_SLABS && taken >= RESERVE_SLABS;
    }

    /** Empties the delivery, so that no slab can be used twice. */
    public void receive(SpareSlabs delivery) {
        slabs.addAll(delivery.slabs);
        delivery.slabs.clear();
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
