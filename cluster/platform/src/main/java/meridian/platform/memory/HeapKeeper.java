package meridian.platform.memory;

import java.util.concurrent.TimeUnit;
import meridian.platform.Admin;
import meridian.platform.Node;

/**
 * Chooses the moments for full collections. Left to itself, the serial collector keeps old garbage until the heap is full,
 * and then stops for all the longer (journal/027).
 */
public final class HeapKeeper {
    static final long LEAST_ALLOWANCE_BYTES = 192L << 20;

    /** A rush makes garbage of outgrown buffers, and is the worst time to stop. Most are over before this many allowances (journal/361). */
    static final int ALLOWANCES_IN_A_RUSH = 4;

    static final long RUSH_RECORDS_PER_SECOND = 100_000;

    private static final long LOOK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Twins gather garbage at the same rate, and must not stop together. Busy ones are kept apart by their {@link Turn}. */
    private static final long STAGGER_BYTES = 8L << 20;

    private static final int STAGGERS = 8;

    private final Heap heap;
    private final Turn turn;
    private final long allowanceBytes;
    private boolean shrinkDue = true; // Starting leaves garbage too.
    private long lookedNanos;
    private long lookedRecords;
    private long settledBytes;
    private volatile long collections;

    public HeapKeeper(Node node) {
        this(node.heap(), node.config().id(), Turn.of(node), node.admin());
    }

    HeapKeeper(Heap heap, int nodeId, Turn turn, Admin admin) {
        this.heap = heap;
        this.turn = turn;
        allowanceBytes = LEAST_ALLOWANCE_BYTES + nodeId % STAGGERS * STAGGER_BYTES;
        admin.gauge("heap_bytes", "Heap in use, garbage included", heap::usedBytes);
        admin.counter("heap_collections", "Times that the node has stopped to collect old garbage", () -> collections);
    }

    /** Says that something large has become garbage. */
    public void shrinkAtNextPoll() {
        shrinkDue = true;
    }

    /**
     * May stop the whole process for a tenth of a second or so.
     *
     * @param stateBytes what is known to be alive, so that its growth is not taken for garbage
     * @param records how many the node has handled, so that a rush can be told
     */
    public void poll(long nowNanos, long stateBytes, long records) {
        if (!shrinkDue && nowNanos - lookedNanos < LOOK_INTERVAL_NANOS) {
            return;
        }
        boolean rush = (records - lookedRecords) * 1e9 > (double) RUSH_RECORDS_PER_SECOND * (nowNanos - lookedNanos);
        long allowedBytes = rush ? ALLOWANCES_IN_A_RUSH * allowanceBytes : allowanceBytes;
        lookedNanos = nowNanos;
        lookedRecords = records;
        if (shrinkDue) {
            heap.collectAndShrink();
        } else if (heap.usedBytes() - stateBytes - settledBytes > allowedBytes && turn.isNow()) {
            heap.collect();
        } else {
            return;
        }
        shrinkDue = false;
        settledBytes = heap.usedBytes() - stateBytes;
        collections++;
    }
}
