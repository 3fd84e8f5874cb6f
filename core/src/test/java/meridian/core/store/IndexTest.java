package meridian.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class IndexTest {
    @Test
    void itAgreesWithAPlainMapThroughGrowthAndRemovals() {
        Index index = new Index();
        Map<Long, Long> plain = new HashMap<>();
        SplittableRandom random = new SplittableRandom(1);
        for (int step = 0; step < 500_000; step++) {
            long key = random.nextLong(1, 20_000) << 20;
            assertThat(index.get(key)).isEqualTo(plain.getOrDefault(key, 0L));
            long value = random.nextBoolean() ? 0 : step;
            index.put(key, value);
            plain.put(key, value);
        }
    }
}
