package meridian.replica;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import meridian.core.store.Kernel;
import org.agrona.UnsafeApi;

/**
 * Has the kernel fill the pages into which the serial collector's old generation will grow next. A fresh huge page can take 5 ms on a virtual
 * machine, which a young collection or a large allocation would otherwise wait for (journal/1822). It changes no byte, even at a wrong address.
 */
final class HeapPages {
    static final long AHEAD_BYTES = 64L << 20;

    /** With a replica's options, an array of this size is born at the top of the old generation. */
    private static final int PROBE_BYTES = 32 << 10;

    /** Null under another collector, or if references are not addresses. */
    private final MemoryPoolMXBean old = ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool ->
                    pool.getName().equals("Tenured Gen") && UnsafeApi.arrayIndexScale(Object[].class) == Long.BYTES)
            .findAny()
            .orElse(null);

    private long usedBytes = -AHEAD_BYTES;

    /** For a background thread. It does nothing until the generation has grown by an eighth of that, or has been collected. */
    synchronized void fill() {
        if (old != null && Math.abs(old.getUsage().getUsed() - usedBytes) >= AHEAD_BYTES / 8) {
            usedBytes = old.getUsage().getUsed();
            Object[] probe = {new byte[PROBE_BYTES]};
            Kernel.fill(UnsafeApi.getLong(probe, UnsafeApi.arrayBaseOffset(Object[].class)), AHEAD_BYTES);
        }
    }
}
