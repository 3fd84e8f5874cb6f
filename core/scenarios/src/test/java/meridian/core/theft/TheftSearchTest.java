package meridian.core.theft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class TheftSearchTest {
    private static final int SEEDS = 36;
    private static final int SIEGES = 24;
    private static final int STEPS = 40_000;
    private static final long ENOUGH_EPISODES = 20;
    /** A short search meets these only by luck. The long one prints how often it did. */
    private static final EnumSet<Event> RARE = EnumSet.of(Event.MATCH_LIMIT, Event.SHORTFALL_OUTSIDE_LIQUIDATION);

    @Test
    void aShortSearchReachesTheDangerousRulesAndFindsNothing() {
        search(0, EnumSet.range(Event.SPOT_FILL, Event.WITHDRAWALS_STOPPED));
    }

    @Test
    void soDoesOneWithTheRequestsOfVersionFour() {
        search(Scenario.FIRST_EXTENDED_SEED, EnumSet.range(Event.SPOT_FILL, Event.FUNDS_MOVED));
    }

    @Test
    void andOneWithTagsFixAndStaff() {
        search(Scenario.FIRST_NAMED_SEED, EnumSet.range(Event.REPEAT_REFUSED, Event.STAFF_REFUSED));
    }

    @Test
    void andOneWithClosesToAnAccompliceOnBooksOfHighLeverage() {
        search(Scenario.FIRST_DUMPING_SEED, EnumSet.of(Event.CLOSE_SPENT_BEYOND_MAINTENANCE));
    }

    @Test
    void andOneWithIsolatedPositionsChosenLeverageAndAttachedStops() {
        search(Scenario.FIRST_ISOLATING_SEED, EnumSet.range(Event.POOL_TOPPED_UP, Event.MODE_CHANGE_REFUSED));
    }

    @Test
    void andOneWithABackstopReversalsAndBusts() {
        search(Scenario.FIRST_BACKSTOP_SEED, EnumSet.range(Event.TAKEN_OVER_BY_A_THIEF, Event.BUST_RAISED_AN_EXPOSURE));
    }

    private static void search(long firstSeed, Set<Event> events) {
        events.removeAll(RARE);
        Tally tally = new Tally();

        List<Finding> findings = LongStream.range(firstSeed, firstSeed + SEEDS)
                .parallel()
                .mapToObj(seed -> new Search(seed, Driver::direct, Verdict.Goal.ANY).run(STEPS, tally))
                .flatMap(Optional::stream)
                .toList();

        assertThat(findings).isEmpty();
        for (Event event : events) {
            assertThat(tally.episodesWith(event)).as("episodes with %s", event).isGreaterThanOrEqualTo(ENOUGH_EPISODES);
        }
        assertThat(tally.peak(Measure.NEAR_BANKRUPTCY))
                .as("the share of maintenance margin lost where the fund must lose nothing")
                .isGreaterThan(0.5);
    }

    @Test
    void aFewSiegesCostTheFundNothing() {
        assertThat(LongStream.range(0, SIEGES).parallel().mapToObj(Siege::lay).flatMap(Optional::stream))
                .isEmpty();
    }

    /** Nothing else in the build applies them, so they would otherwise go stale unnoticed. */
    @Test
    void thePatchesThatPutOldDefectsBackStillFitTheCore() throws IOException {
        List<Path> patches;
        try (Stream<Path> files = Files.list(Path.of("theft"))) {
            patches = files.filter(file -> file.toString().endsWith(".patch")).toList();
        }
        assertThat(patches).isNotEmpty();
        for (Path patch : patches) {
            for (String change : afterFirst(Files.readString(patch).split("(?m)^--- a/"))) {
                String source = Files.readString(
                        Path.of("../..", change.lines().findFirst().orElseThrow()));
                for (String hunk : afterFirst(change.split("(?m)^@@.*\n"))) {
                    assertThat(source).as("the source that %s changes", patch).contains(original(hunk));
                }
            }
        }
    }

    private static List<String> afterFirst(String[] parts) {
        return List.of(parts).subList(1, parts.length);
    }

    private static String original(String hunk) {
        return hunk.lines()
                .filter(line -> !line.startsWith("+"))
                .map(line -> line.isEmpty() ? line : line.substring(1))
                .collect(Collectors.joining("\n"));
    }
}
