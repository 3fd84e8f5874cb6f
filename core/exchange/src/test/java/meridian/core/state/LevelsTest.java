package meridian.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import meridian.core.store.Store;
import org.junit.jupiter.api.Test;

class LevelsTest {
    private static final long SIDE = 6L << Ladder.RANK_BITS;

    private final Store store = new Store();
    private final Levels levels = store.add(new Levels(store));
    private final Level cursor = new Level(levels);

    @Test
    void pagesThatAreEmptiedRevivedAndRemovedNeverHideAPrice() {
        TreeMap<Long, Integer> plain = new TreeMap<>();
        SplittableRandom random = new SplittableRandom(1);
        for (int step = 0; step < 200_000; step++) {
            long rung = SIDE + 1 + random.nextLong(1L << random.nextInt(8, 30));
            Map.Entry<Long, Integer> next = plain.higherEntry(rung);
            assertThat(levels.behindRung(rung)).isEqualTo(next == null ? 0 : next.getValue());
            if (next != null && random.nextInt(100) < (plain.size() > 300 ? 60 : 40)) {
                vacate(plain.remove(next.getKey()));
            } else {
                plain.put(rung, levels.occupy(rung));
                assertThat(levels.rung(plain.get(rung))).isEqualTo(rung);
            }
        }
        store.scrub((int) store.rows());
    }

    @Test
    void aTraderWhoWandersOverThePricesLeavesFewPagesBehind() {
        for (long step = 1; step <= 100_000; step++) {
            vacate(levels.occupy(SIDE + 1_000 * step));
        }

        assertThat(levels.highestRow()).isLessThan(300);
    }

    private void vacate(int level) {
        if (cursor.moveTo(level).vacate()) {
            levels.onEmptied(Levels.page(level));
        }
    }
}
