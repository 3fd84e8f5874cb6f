package meridian.platform.memory;

import static meridian.platform.memory.HeapKeeper.LEAST_ALLOWANCE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import meridian.platform.Admin;
import org.junit.jupiter.api.Test;

class HeapKeeperTest {
    private static final long MEGABYTE = 1 << 20;
    private static final Admin UNWATCHED = (Admin) Proxy.newProxyInstance(
            Admin.class.getClassLoader(), new Class<?>[] {Admin.class}, (proxy, method, arguments) -> null);

    private final KeptHeap heap = new KeptHeap(0);

    @Test
    void itShrinksOnceAtTheStartAndOnceWhenAsked() {
        heap.aSecondPasses().aSecondPasses();
        assertThat(heap.pauses).containsExactly("shrink");

        heap.keeper.shrinkAtNextPoll();
        heap.aSecondPasses().aSecondPasses();
        assertThat(heap.pauses).containsExactly("shrink", "shrink");
    }

    @Test
    void garbageNeverOutgrowsItsAllowance() {
        heap.aSecondPasses();
        for (int second = 0; second < 1_000; second++) {
            heap.garbageBytes += MEGABYTE;
            assertThat(heap.aSecondPasses().garbageBytes).isLessThanOrEqualTo(LEAST_ALLOWANCE_BYTES);
        }
        assertThat(heap.pauses).containsExactly("shrink", "collect", "collect", "collect", "collect", "collect");
    }

    @Test
    void aPauseWaitsForTheEndOfARush() {
        heap.aSecondPasses().garbageBytes += 2 * LEAST_ALLOWANCE_BYTES;
        heap.recordsPerSecond = 2 * HeapKeeper.RUSH_RECORDS_PER_SECOND;
        assertThat(heap.aSecondPasses().aSecondPasses().pauses).containsExactly("shrink");

        heap.recordsPerSecond = HeapKeeper.RUSH_RECORDS_PER_SECOND / 2;
        assertThat(heap.aSecondPasses().pauses).containsExactly("shrink", "collect");
    }

    @Test
    void garbageIsBoundedInARushWithoutEnd() {
        heap.aSecondPasses().recordsPerSecond = 2 * HeapKeeper.RUSH_RECORDS_PER_SECOND;
        for (int second = 0; second < 1_000; second++) {
            heap.garbageBytes += MEGABYTE;
            assertThat(heap.aSecondPasses().garbageBytes)
                    .isLessThanOrEqualTo(HeapKeeper.ALLOWANCES_IN_A_RUSH * LEAST_ALLOWANCE_BYTES);
        }
        assertThat(heap.pauses).containsExactly("shrink", "collect");
    }

    @Test
    void aGrowingStateCausesNoPause() {
        heap.aSecondPasses().stateBytes += 10 * LEAST_ALLOWANCE_BYTES;
        assertThat(heap.aSecondPasses().pauses).containsExactly("shrink");
    }

    @Test
    void otherThingsThatLiveOnCauseOnlyOne() {
        heap.aSecondPasses().otherLiveBytes += 10 * LEAST_ALLOWANCE_BYTES;
        assertThat(heap.aSecondPasses().aSecondPasses().pauses).containsExactly("shrink", "collect");
    }

    @Test
    void twinsDoNotPauseTogether() {
        KeptHeap twin = new KeptHeap(1);
        heap.aSecondPasses().garbageBytes += LEAST_ALLOWANCE_BYTES + MEGABYTE;
        twin.aSecondPasses().garbageBytes += LEAST_ALLOWANCE_BYTES + MEGABYTE;

        assertThat(heap.aSecondPasses().pauses).contains("collect");
        assertThat(twin.aSecondPasses().pauses).doesNotContain("collect");
    }

    /** Under load, more garbage comes between two looks than the twins' allowances differ by. */
    @Test
    void busyTwinsDoNotPauseTogether() {
        KeptHeap heap = new KeptHeap(0, 2);
        KeptHeap twin = new KeptHeap(1, 2);
        for (int second = 0; second < 20; second++) {
            heap.pauses.clear();
            twin.pauses.clear();
            heap.aSecondPasses().garbageBytes += 30 * MEGABYTE;
            twin.aSecondPasses().garbageBytes += 30 * MEGABYTE;

            assertThat(heap.pauses.contains("collect") && twin.pauses.contains("collect"))
                    .isFalse();
        }
        assertThat(Math.max(heap.garbageBytes, twin.garbageBytes)).isLessThan(20 * 30 * MEGABYTE);
    }

    private static final class KeptHeap implements Heap {
        final HeapKeeper keeper;
        final List<String> pauses = new ArrayList<>();
        long stateBytes = 250 * MEGABYTE;
        long otherLiveBytes = 50 * MEGABYTE;
        long garbageBytes = 100 * MEGABYTE;
        long recordsPerSecond;
        private long records;
        private long nowNanos;

        KeptHeap(int nodeId) {
            this(nodeId, 1);
        }

        KeptHeap(int nodeId, int twins) {
            keeper = new HeapKeeper(this, nodeId, new Turn(() -> nowNanos, nodeId % twins, twins), UNWATCHED);
        }

        KeptHeap aSecondPasses() {
            nowNanos += TimeUnit.SECONDS.toNanos(1);
            records += recordsPerSecond;
            keeper.poll(nowNanos, stateBytes, records);
            return this;
        }

        @Override
        public long usedBytes() {
            return stateBytes + otherLiveBytes + garbageBytes;
        }

        @Override
        public void collect() {
            garbageBytes = 0;
            pauses.add("collect");
        }

        @Override
        public void collectAndShrink() {
            garbageBytes = 0;
            pauses.add("shrink");
        }
    }
}
