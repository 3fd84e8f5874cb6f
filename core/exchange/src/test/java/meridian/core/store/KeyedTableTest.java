package meridian.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class KeyedTableTest {
    private final Store store = new Store();
    private final KeyedTable table = store.add(new KeyedTable(store, Layout.chained("plain", 4)) {});

    @Test
    void itAgreesWithAPlainMapThroughRemovalsAndGrowthOverSeveralSlabsAndPages() {
        Map<Long, Integer> plain = new HashMap<>();
        SplittableRandom random = new SplittableRandom(1);
        for (int step = 0; step < 1_000_000; step++) {
            long key = random.nextLong(1, 40_000) << 20 | random.nextInt(20);
            int row = table.find(key);
            assertThat(row).isEqualTo(plain.getOrDefault(key, Table.NONE));
            if (row == Table.NONE) {
                plain.put(key, table.insert(key));
            } else {
                table.remove(row);
                plain.remove(key);
            }
        }
        assertThat(plain).hasSizeGreaterThan(300_000);
        store.scrub((int) store.rows());
    }

    @Test
    void noRowOutsideTheTablePassesForOne() {
        int row = table.insert(7);

        assertThat(table.isSealed(row)).isTrue();
        for (int outside : new int[] {-1, 1_000, 1 << 17, (1 << 30) + row, Integer.MAX_VALUE}) {
            assertThat(table.isAllocated(outside) || table.isSealed(outside)).isFalse();
        }
    }
}
