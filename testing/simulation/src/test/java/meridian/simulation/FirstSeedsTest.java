package meridian.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The quick tier's share of the seeds that {@link SimulationTest} runs. */
class FirstSeedsTest {
    private static final int SEEDS = 100;

    @Test
    void everyPromiseHoldsWhateverTheFaults() {
        assertThat(LongStream.rangeClosed(1, SEEDS).mapToObj(Simulation::run))
                .filteredOn(outcome -> outcome.violation() != null)
                .isEmpty();
    }
}
