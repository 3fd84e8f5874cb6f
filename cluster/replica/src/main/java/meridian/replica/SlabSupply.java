package meridian.replica;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import meridian.core.Core;
import meridian.core.store.SpareSlabs;
import meridian.core.store.Store;

/** Has the memory of a growing core and heap made in the background, where the first touch of fresh pages keeps no order waiting. */
public final class SlabSupply {
    private static final long RECORDS_PER_LOOK_AT_THE_HEAP = 32_768;

    private final Executor background;
    private final AtomicReference<SpareSlabs.Delivery> made = new AtomicReference<>();
    private boolean ordered;
    private final HeapPages heapPages = new HeapPages();
    private long lookedAtSequence;

    public SlabSupply(Executor background) {
        this.background = background;
    }

    public void poll(Core core) {
        if (made.get() != null) {
            core.receive(made.getAndSet(null));
            ordered = false;
        }
        if (!ordered && core.wantsSpareSlabs()) {
            ordered = true;
            SpareSlabs.Delivery delivery = core.orderSlabs();
            background.execute(() -> {
                delivery.run();
                made.set(delivery);
            });
        }
        if (Math.abs(core.sequence() - lookedAtSequence) >= RECORDS_PER_LOOK_AT_THE_HEAP) {
            lookedAtSequence = core.sequence();
            // A small venue keeps no such reserve.
            if (!Store.liesInHeap() && core.stateBytes() > 2 * HeapPages.AHEAD_BYTES) {
                background.execute(heapPages::fill);
            }
        }
    }
}
