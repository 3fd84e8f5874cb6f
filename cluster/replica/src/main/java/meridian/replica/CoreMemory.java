package meridian.replica;

import java.lang.ref.WeakReference;
import meridian.core.Core;
import meridian.platform.Node;
import meridian.platform.memory.HeapKeeper;

/**
 * Sees to it that a core which has been given up, and the garbage of loading the next, do not stay in memory, and says whether
 * a full venue would fit.
 */
final class CoreMemory {
    /** At the worst prices, and with a second copy for a fence or a market data snapshot. See docs/deploying.md. */
    static final long HEAP_BYTES_PER_ORDER = 1_500;
    /** Everything but orders: accounts, positions, recent output, and garbage that has not been collected. */
    private static final long OTHER_HEAP_BYTES = 1L << 30;

    private final HeapKeeper keeper;
    private volatile WeakReference<Core> givenUp = new WeakReference<>(null);
    private volatile long stateBytes;
    private volatile int openOrders;
    private volatile int capacity;

    CoreMemory(Node node) {
        keeper = new HeapKeeper(node.heap(), node.config().id(), node.admin());
        node.admin().gauge("state_bytes", "Memory that the core's state lies in", () -> stateBytes);
        node.admin().gauge("open_orders", "Orders open on the whole venue", () -> openOrders);
        node.admin().gauge("capacity", "The most orders that may be open", () -> capacity);
        node.admin().gauge("heap_max_bytes", "The most that the heap can grow to", Runtime.getRuntime()::maxMemory);
        node.admin()
                .gauge(
                        "heap_needed_bytes",
                        "The heap that a venue filled to its capacity could take",
                        () -> OTHER_HEAP_BYTES + capacity * HEAP_BYTES_PER_ORDER);
        node.admin()
                .gauge(
                        "old_core_held",
                        "1 while the core last given up is still in memory",
                        () -> givenUp.refersTo(null) ? 0 : 1);
    }

    void onGivenUp(Core core) {
        givenUp = new WeakReference<>(core);
        keeper.shrinkAtNextPoll();
    }

    /** For when nothing else that is large is in use: no scratch venue, and no earlier core. */
    void poll(long nowNanos, CoreSummary core) {
        stateBytes = core.stateBytes();
        openOrders = core.openOrders();
        capacity = core.capacity();
        keeper.poll(nowNanos, stateBytes);
    }
}
