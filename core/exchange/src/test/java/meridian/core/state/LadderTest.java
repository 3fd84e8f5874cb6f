package meridian.core.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.SplittableRandom;
import java.util.TreeSet;
import meridian.core.DamagedStateException;
import meridian.core.store.Store;
import org.junit.jupiter.api.Test;

class LadderTest {
    private static final long SIDE = 6L << 42;

    @Test
    void itAgreesWithASortedSetAtEveryScaleAndKeepsToItsSide() {
        Ladder ladder = new Ladder(new Store());
        ladder.occupy(SIDE - 1);
        ladder.occupy(SIDE + (1L << 42) + 1);
        TreeSet<Long> plain = new TreeSet<>();
        SplittableRandom random = new SplittableRandom(1);
        for (int step = 0; step < 200_000; step++) {
            long rung = SIDE + 1 + random.nextLong(1L << random.nextInt(41));
            Long next = plain.higher(rung);
            assertThat(ladder.after(rung)).isEqualTo(next == null ? 0 : next);
            if (next != null && random.nextInt(5) > 1) {
                plain.remove(next);
                ladder.vacate(next);
            } else if (plain.add(rung)) {
                ladder.occupy(rung);
            }
        }
    }

    @Test
    void aLostMaskOfAnyTierNeverHidesAPrice() {
        long[] rungs = {SIDE + 5, SIDE + 70, SIDE + 71, SIDE + 5_000, SIDE + (1L << 39)};
        int masks = ladderOf(rungs).highestRow();
        for (int lost = 1; lost <= masks; lost++) {
            Ladder ladder = ladderOf(rungs);
            ladder.chains().remove(lost);

            assertThatThrownBy(() -> {
                        long rung = SIDE;
                        for (long expected : rungs) {
                            rung = ladder.after(rung);
                            assertThat(rung).isEqualTo(expected);
                        }
                        ladder.after(rung);
                    })
                    .isInstanceOf(DamagedStateException.class);
        }
    }

    @Test
    void aLostLevelIsNeitherSkippedNorOpenedTwice() {
        Levels levels = new Levels(new Store());
        int best = levels.occupy(SIDE + 100);
        int lost = levels.occupy(SIDE + 200);
        levels.occupy(SIDE + 300);
        levels.chains().remove(Levels.page(lost));

        assertThat(levels.behind(best)).isEqualTo(lost);
        assertThatThrownBy(() -> levels.behindRung(SIDE + 150)).isInstanceOf(DamagedStateException.class);
        assertThatThrownBy(() -> levels.behindRung(SIDE + 199)).isInstanceOf(DamagedStateException.class);
        assertThatThrownBy(() -> levels.occupy(SIDE + 200)).isInstanceOf(DamagedStateException.class);
    }

    private static Ladder ladderOf(long[] rungs) {
        Ladder ladder = new Ladder(new Store());
        for (long rung : rungs) {
            ladder.occupy(rung);
        }
        return ladder;
    }
}
