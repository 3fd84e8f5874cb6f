package meridian.core.theft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TheftSearchTest {
    private static final int SEEDS = 48;
    private static final int STEPS = 40_000;
    private static final long ENOUGH_EPISODES = 20;

    @Test
    void aShortSearchReachesEveryTurnOfTheRulesAndFindsNothing() {
        Tally tally = new Tally();

        List<Finding> findings = LongStream.range(0, SEEDS)
                .parallel()
                .mapToObj(seed -> new Search(seed, Driver::direct, Verdict.Goal.ANY).run(STEPS, tally))
                .flatMap(Optional::stream)
                .toList();

        assertThat(findings).isEmpty();
        assertThat(tally.episodesWith())
                .allSatisfy((event, episodes) ->
                        assertThat(episodes).as("episodes with %s", event).isGreaterThanOrEqualTo(ENOUGH_EPISODES));
        assertThat(tally.peak(Measure.NEAR_BANKRUPTCY))
                .as("the share of maintenance margin lost where the fund must lose nothing")
                .isGreaterThan(0.8);
    }
}
