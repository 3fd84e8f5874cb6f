package meridian.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

class SpareSlabsTest {
    private final Store store = new Store();
    private final SummedSlabs slabs = new SummedSlabs(store);
    private int used;

    @Test
    void aLargeStateThatIsKeptSuppliedMakesNoSlabItself() {
        assertThat(store.spares.areLow()).as("a small state").isFalse();
        grow(100);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        for (int round = 0; round < 5; round++) {
            while (store.spares.areLow()) {
                SpareSlabs.Delivery delivery = store.spares.order();
                delivery.run();
                store.spares.receive(delivery);
            }
            long before = threads.getCurrentThreadAllocatedBytes();
            grow(50);
            assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(Slabs.WORDS * Long.BYTES);
        }
        for (int slab = 0; slab < used; slab++) {
            assertThat(slabs.getLong(slab * Slabs.WORDS)).isEqualTo(slab + 1);
        }
    }

    private void grow(int count) {
        for (int end = used + count; used < end; used++) {
            slabs.setLong(used * Slabs.WORDS, used + 1);
        }
    }
}
