package meridian.replica;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import meridian.core.Core;
import meridian.core.store.SpareSlabs;

/** Has a growing core's memory made in the background, where the first touch of fresh pages keeps no order waiting. */
public final class SlabSupply {
    private final Executor background;
    private final AtomicReference<SpareSlabs.Delivery> made = new AtomicReference<>();
    private boolean ordered;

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
    }
}
