package meridian.sequencer.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A share of the seeds that {@code testing/consensus/run} runs. That script also tells the story of one that fails. */
class ConsensusSimulationTest {
    private static final int SEEDS = 200;

    @Test
    void noSeedLosesAnEntryOrKeepsInputWaiting() {
        Seeds seeds = new Seeds();
        LongStream.range(0, SEEDS).parallel().forEach(seeds::run);

        assertThat(seeds.failures).isEmpty();
        assertThat(seeds.events)
                .as("the rare events that the seeds reach")
                .containsKeys(
                        "elected amid a change",
                        "log cut",
                        "checkpoint fetched",
                        "disk goes back",
                        "twin",
                        "handover",
                        "another venue's disk",
                        "slow hosts");
    }

    @Test
    void aSeedAlwaysGivesTheSameRun() {
        for (long seed = 0; seed < 5; seed++) {
            assertThat(new Seeds().run(seed).story())
                    .isEqualTo(new Seeds().run(seed).story());
        }
    }
}
