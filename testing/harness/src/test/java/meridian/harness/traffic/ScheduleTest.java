package meridian.harness.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.function.Predicate;
import meridian.harness.workload.Mix;
import meridian.harness.workload.Workload;
import meridian.harness.workload.WorkloadFile;
import org.junit.jupiter.api.Test;

class ScheduleTest {
    private record Intent(long dueNanos, int trader, int instrumentId, Mix.Kind kind) {}

    private final Workload steady = small("seconds = 10\nrate = 20000");

    @Test
    void theSameSeedGivesTheSameTraffic() {
        assertThat(intents(steady, 2)).isEqualTo(intents(steady, 2));
    }

    @Test
    void moreThreadsSendTheSameTraffic() {
        assertThat(new HashSet<>(intents(steady, 14, 7))).isEqualTo(new HashSet<>(intents(steady, 7)));
        assertThat(intents(steady, 14, 7)).hasSameSizeAs(intents(steady, 7));
    }

    @Test
    void sharesAddUpToTheRateMixAndSkewOfTheWorkload() {
        List<Intent> all = intents(steady, 3);

        assertThat((double) all.size()).isCloseTo(200_000, withinPercentage(1));
        assertThat(count(all, intent -> intent.kind == Mix.Kind.REPLACE)).isCloseTo(28_000, withinPercentage(3));
        assertThat(count(all, intent -> intent.trader == 0) / count(all, intent -> intent.trader == 4))
                .isCloseTo(Math.pow(5, 0.8), withinPercentage(5));
        assertThat(count(all, intent -> intent.instrumentId == 1) / count(all, intent -> intent.instrumentId == 10))
                .isCloseTo(Math.pow(10, 1.1), withinPercentage(5));
    }

    @Test
    void aPeriodOfTrafficArrivesWithinItsBurst() {
        List<Intent> all = intents(
                small("seconds = 2\nrate = 20000\narrivals = 'bursts'\nburst_period_ms = 100\nburst_ms = 5"), 1);

        assertThat((double) all.size()).isCloseTo(40_000, withinPercentage(2));
        assertThat(all).allMatch(intent -> intent.dueNanos % 100_000_000 < 5_000_000);
    }

    @Test
    void anIdlePhaseSendsNothing() {
        assertThat(intents(small("seconds = 2\nrate = 0"), 1)).isEmpty();
    }

    private static double count(List<Intent> intents, Predicate<Intent> wanted) {
        return intents.stream().filter(wanted).count();
    }

    private static List<Intent> intents(Workload workload, int shares) {
        return intents(workload, shares, shares);
    }

    private static List<Intent> intents(Workload workload, int shares, int schedules) {
        List<Intent> intents = new ArrayList<>();
        for (int index = 0; index < shares; index++) {
            Share share = new Share(index, shares);
            for (Schedule next = new Schedule(workload, share, schedules);
                    next.dueNanos() != Long.MAX_VALUE;
                    next.advance()) {
                intents.add(new Intent(next.dueNanos(), share.trader(next.trader()), next.instrumentId(), next.kind()));
            }
        }
        return intents;
    }

    /** The peak's shape at a small size, with the given keys of its one phase. */
    private static Workload small(String phaseKeys) {
        return WorkloadFile.parse("""
                name = "small"
                seed = 11
                sessions = 300
                accounts = 100
                instruments = 10
                perpetual_share = 0.5
                resting_orders = 10000
                book_levels = 200
                [[phase]]
                instrument_zipf = 1.1
                session_zipf = 0.8
                mix = { limit = 0.44, cancel = 0.385, replace = 0.14, ioc = 0.025, fok = 0.003, market = 0.006, mass_cancel = 0.001 }
                """ + phaseKeys);
    }
}
