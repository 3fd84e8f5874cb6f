package meridian.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class LadderTest {
    private static final long SIDE = 6L << 42;

    @Test
    void itAgreesWithASortedSetAtEveryScaleAndKeepsToItsSide() {
        Ladder ladder = new Ladder();
        ladder.add(SIDE - 1);
        ladder.add(SIDE + (1L << 42) + 1);
        TreeSet<Long> plain = new TreeSet<>();
        SplittableRandom random = new SplittableRandom(1);
        for (int step = 0; step < 200_000; step++) {
            long rung = SIDE + 1 + random.nextLong(1L << random.nextInt(41));
            Long next = plain.higher(rung);
            assertThat(ladder.after(rung)).isEqualTo(next == null ? 0 : next);
            if (next != null && random.nextInt(5) > 1) {
                plain.remove(next);
                ladder.remove(next);
            } else if (plain.add(rung)) {
                ladder.add(rung);
            }
        }
    }
}
