package meridian.harness.load;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Every wait with the millisecond in which it began, because it is known only afterwards when the faults were. A wait is kept as
 * exactly as a histogram keeps it, and a run of equal ones takes eight bytes. Those are outside the heap, which must not fill during a run.
 */
final class WaitLog {
    private static final int CHUNK_BYTES = 64 * 1024;
    private static final int SIGNIFICANT_BITS = 8;
    private static final int MAX_COUNT = 0xFFFF;
    private static final int MANTISSA_SHIFT = 16;
    private static final int EXPONENT_SHIFT = 24;
    private static final int MILLIS_SHIFT = 32;

    @FunctionalInterface
    interface Visitor {
        void onWaits(long beganNanos, long micros, long count);
    }

    private final List<LongBuffer> chunks = new ArrayList<>();
    private LongBuffer chunk = LongBuffer.allocate(0);

    /** The entry that may still grow. */
    private long newest;

    /** @param beganNanos on the timeline, and not before its start */
    void add(long beganNanos, long waitNanos) {
        long micros = Measurements.micros(waitNanos);
        long exponent = Math.max(0, Long.SIZE - SIGNIFICANT_BITS - Long.numberOfLeadingZeros(micros));
        long entry = (beganNanos / 1_000_000) << MILLIS_SHIFT
                | exponent << EXPONENT_SHIFT
                | (micros >> exponent) << MANTISSA_SHIFT;
        if (newest < entry || newest >= entry + MAX_COUNT) {
            storeNewest();
            newest = entry;
        }
        newest++;
    }

    void forEachOutside(FaultWindows faults, Visitor visitor) {
        storeNewest();
        for (LongBuffer entries : chunks) {
            for (int index = 0; index < entries.position(); index++) {
                long entry = entries.get(index);
                long millis = entry >>> MILLIS_SHIFT;
                if (!faults.contain(millis)) {
                    long micros = ((entry >> MANTISSA_SHIFT) & 0xFF) << ((entry >> EXPONENT_SHIFT) & 0xFF);
                    visitor.onWaits(millis * 1_000_000, micros, entry & MAX_COUNT);
                }
            }
        }
    }

    private void storeNewest() {
        if (newest == 0) {
            return;
        }
        if (!chunk.hasRemaining()) {
            chunk = ByteBuffer.allocateDirect(CHUNK_BYTES)
                    .order(ByteOrder.nativeOrder())
                    .asLongBuffer();
            chunks.add(chunk);
        }
        chunk.put(newest);
        newest = 0;
    }
}
