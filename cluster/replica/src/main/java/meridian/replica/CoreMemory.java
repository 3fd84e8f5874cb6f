package meridian.replica;

import java.lang.ref.WeakReference;
import meridian.core.Core;
import meridian.core.store.Store;
import meridian.core.view.TagMemoryView;
import meridian.platform.Node;
import meridian.platform.memory.HeapKeeper;

/**
 * Sees to it that a core which has been given up, and the garbage of loading the next, do not stay in memory, and says whether
 * a full venue would fit.
 */
final class CoreMemory {
    private final HeapKeeper keeper;
    private volatile WeakReference<Core> givenUp = new WeakReference<>(null);
    private volatile long stateBytes;
    private volatile int openOrders;
    private volatile int capacity;
    private volatile long footprintBytes;
    private volatile long roomBytes;
    private volatile long heapNeededBytes;
    private volatile TagMemoryView tags = new TagMemoryView(0, 0, TagMemoryView.FOR_EVER, TagMemoryView.FOR_EVER, 0);

    CoreMemory(Node node) {
        keeper = new HeapKeeper(node);
        node.admin().gauge("state_bytes", "Memory that the core's state lies in", () -> stateBytes);
        node.admin()
                .gauge(
                        "state_in_heap",
                        "1 if the state lies in the heap, where it is slower",
                        () -> Store.liesInHeap() ? 1 : 0);
        node.admin().gauge("open_orders", "Orders open on the whole venue", () -> openOrders);
        node.admin().gauge("capacity", "The most orders that may be open", () -> capacity);
        node.admin().gauge("footprint_bytes", "The most memory that the state can have taken", () -> footprintBytes);
        node.admin().gauge("room_bytes", "The footprint beyond which the venue refuses to grow", () -> roomBytes);
        node.admin()
                .gauge("tags_remembered", "Tags of ended and rejected orders that the venue knows", () -> tags.tags());
        node.admin().gauge("tag_memory_bytes", "The room that those take", () -> tags.bytes());
        node.admin()
                .gauge(
                        "tag_memory_seconds",
                        "How far back every session's tags are known, or -1 if none has been forgotten",
                        () -> tags.seconds());
        node.admin()
                .gauge(
                        "traded_tag_memory_seconds",
                        "The same for the tags of orders that traded",
                        () -> tags.tradedSeconds());
        node.admin()
                .gauge(
                        "tag_places_percent",
                        "How much of their places the tags of the last five minutes take",
                        () -> tags.percentQueued());
        node.admin().gauge("heap_max_bytes", "The most that the heap can grow to", Runtime.getRuntime()::maxMemory);
        node.admin()
                .gauge(
                        "heap_needed_bytes",
                        "The heap that a venue filled to its capacity could take",
                        () -> heapNeededBytes);
        node.admin()
                .gauge(
                        "old_core_held",
                        "1 while the core last given up is still in memory",
                        () -> givenUp.refersTo(null) ? 0 : 1);
    }

    /** For any thread. */
    long stateBytes() {
        return stateBytes;
    }

    void onGivenUp(Core core) {
        givenUp = new WeakReference<>(core);
        keeper.shrinkAtNextPoll();
    }

    /** For when nothing else that is large is in use: no scratch venue, and no earlier core. */
    void poll(long nowNanos, CoreSummary core, long archiveBytes) {
        stateBytes = core.stateBytes();
        openOrders = core.openOrders();
        capacity = core.capacity();
        footprintBytes = core.footprintBytes();
        roomBytes = core.roomBytes();
        heapNeededBytes = core.heapNeededBytes();
        tags = core.tagMemory();
        keeper.poll(nowNanos, (Store.liesInHeap() ? stateBytes : 0) + archiveBytes, core.sequence());
    }
}
