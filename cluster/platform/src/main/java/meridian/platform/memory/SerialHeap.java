package meridian.platform.memory;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This process's heap under the serial collector, with the options in {@code jvm/replica.options}. */
public final class SerialHeap implements Heap {
    private static final Logger LOG = LoggerFactory.getLogger(SerialHeap.class);
    private static final String LEAST_FREE_PERCENT = "MinHeapFreeRatio";
    private static final String MOST_FREE_PERCENT = "MaxHeapFreeRatio";

    private final HotSpotDiagnosticMXBean jvm;

    private SerialHeap(HotSpotDiagnosticMXBean jvm) {
        this.jvm = jvm;
    }

    /** Under any other collector, it is left alone. */
    public static Heap ofThisProcess() {
        HotSpotDiagnosticMXBean jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        boolean serial = jvm != null
                && Boolean.parseBoolean(jvm.getVMOption("UseSerialGC").getValue());
        return serial ? new SerialHeap(jvm) : LEFT_ALONE;
    }

    @Override
    public long usedBytes() {
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }

    @Override
    public void collect() {
        long beforeBytes = usedBytes();
        long startNanos = System.nanoTime();
        System.gc();
        LOG.info(
                "collected the heap in {} ms: {} MB became {}",
                TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos),
                beforeBytes >> 20,
                usedBytes() >> 20);
    }

    /**
     * This collector gives pages back only by shrinking, and changes size only in a full collection. So a second one must
     * follow at once to make the heap large again, or the core's next slab would cause it.
     */
    @Override
    public void collectAndShrink() {
        String leastFree = jvm.getVMOption(LEAST_FREE_PERCENT).getValue();
        String mostFree = jvm.getVMOption(MOST_FREE_PERCENT).getValue();
        jvm.setVMOption(LEAST_FREE_PERCENT, "0");
        jvm.setVMOption(MOST_FREE_PERCENT, "2");
        collect();
        jvm.setVMOption(MOST_FREE_PERCENT, mostFree);
        jvm.setVMOption(LEAST_FREE_PERCENT, leastFree);
        collect();
    }
}
