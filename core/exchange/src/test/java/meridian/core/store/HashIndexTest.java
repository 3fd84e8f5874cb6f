package meridian.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HashIndexTest {
    private static final int ENTRIES = 300_000;

    private final Store store = new Store();
    private final HashIndex index = new HashIndex(store);

    @Test
    void itFindsEveryEntryWhileItGrowsAndShrinksAndThenGivesItsMemoryBack() {
        for (int value = 1; value <= ENTRIES; value++) {
            index.add(hash(value), value);
            assertThat(valuesLike(value / 2 + 1)).contains(value / 2 + 1);
        }
        long takenBytes = store.spares.takenBytes();
        assertThat(takenBytes).isLessThan(17L * ENTRIES);

        for (int value = 1; value < ENTRIES; value++) {
            index.remove(hash(value), value);
            assertThat(valuesLike(value)).doesNotContain(value);
            assertThat(valuesLike((value + ENTRIES) / 2 + 1)).contains((value + ENTRIES) / 2 + 1);
        }
        store.scrub((int) store.rows());

        SummedSlabs other = new SummedSlabs(store);
        IntStream.range(0, ENTRIES).forEach(slot -> other.setLong(slot, 1));
        assertThat(store.spares.takenBytes()).isLessThanOrEqualTo(takenBytes + 2 * Slabs.BYTES);
    }

    /** Three values share each. */
    private static long hash(int value) {
        return HashIndex.hash(value / 3);
    }

    private List<Integer> valuesLike(int value) {
        List<Integer> values = new ArrayList<>();
        while (index.find(hash(value), values.size()) != HashIndex.NONE) {
            values.add(index.find(hash(value), values.size()));
        }
        return values;
    }
}
