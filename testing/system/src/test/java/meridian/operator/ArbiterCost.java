package meridian.operator;

import static meridian.operator.TwoSites.EAST;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import meridian.operator.local.Launch;
import meridian.platform.Setting;
import meridian.platform.config.ClusterLayout;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Times the orders of two sites that both vote, against those that accept a loss, in turns. It judges nothing. testing/standby/cost runs it. */
class ArbiterCost {
    private static final int RATE = Integer.getInteger("standby.rate", 1_000);
    private static final int TURNS = 3;
    private static final int SECONDS = 10;

    @ParameterizedTest
    @CsvSource({"2, true", "40, true", "2, false", "40, false"})
    @Timeout(1_800)
    void measure(int roundTripMillis, boolean hasArbiter, @TempDir Path directory) throws IOException {
        ClusterLayout lossy = TwoSites.smallLayout(directory.resolve("lossy")).set(Setting.ACCEPT_UNBOUNDED_LOSS, 1);
        try (TwoSites alone = open(lossy, roundTripMillis, false);
                TwoSites voting = open(TwoSites.smallLayout(directory.resolve("voting")), roundTripMillis, hasArbiter);
                RecordedTraders without = new RecordedTraders(alone.at(EAST), 1);
                RecordedTraders with = new RecordedTraders(voting.at(EAST), 1)) {
            time(without);
            time(with);
            for (int turn = 1; turn <= TURNS; turn++) {
                System.out.printf(
                        "%d ms apart: %s if a loss is accepted, and %s with %s%n",
                        roundTripMillis, time(without), time(with), hasArbiter ? "an arbiter" : "two sites that vote");
            }
        }
    }

    private static TwoSites open(ClusterLayout layout, int roundTripMillis, boolean hasArbiter) throws IOException {
        TwoSites sites = new TwoSites(layout, Duration.ofMillis(roundTripMillis), Launch.supervised(), hasArbiter);
        sites.startAllUntilReady();
        sites.openAtEast();
        return sites;
    }

    private static String time(RecordedTraders traders) {
        traders.waitsNanos.clear();
        var trading = traders.trade(RATE);
        traders.awaitOutcomes((long) SECONDS * RATE / 2);
        trading.cancel(false);
        traders.all.forEach(trader -> trader.client.awaitOutcomes(TwoSites.PATIENCE));
        List<Long> waits = traders.waitsNanos.stream().sorted().toList();
        return "p50 %.1f and p99 %.1f ms"
                .formatted(waits.get(waits.size() / 2) / 1e6, waits.get(waits.size() * 99 / 100) / 1e6);
    }
}
