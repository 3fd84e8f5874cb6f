package meridian.replica;

import java.lang.ref.WeakReference;
import meridian.core.Core;
import meridian.platform.Node;
import meridian.platform.memory.HeapKeeper;

/** Sees to it that a core which has been given up, and the garbage of loading the next, do not stay in memory. */
final class CoreMemory {
    private final HeapKeeper keeper;
    private volatile WeakReference<Core> givenUp = new WeakReference<>(null);
    private volatile long stateBytes;

    CoreMemory(Node node) {
        keeper = new HeapKeeper(node.heap(), node.config().id(), node.admin());
        node.admin().gauge("state_bytes", "Memory that the core's state lies in", () -> stateBytes);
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
    void poll(long nowNanos, Core core) {
        if (stateBytes != core.stateBytes()) {
            stateBytes = core.stateBytes();
        }
        keeper.poll(nowNanos, stateBytes);
    }
}
