package meridian.operator;

import static meridian.operator.TwoSites.EAST;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import meridian.operator.local.Launch;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Times the orders of two sites with an arbiter and without, in turns. It judges nothing. testing/standby/cost runs it. */
class ArbiterCost {
    private static final int RATE = Integer.getInteger("standby.rate", 1_000);
    private static final int TURNS = 3;
    private static final int SECONDS = 10;

    @ParameterizedTest
    @ValueSource(ints = {2, 40})
    @Timeout(1_800)
    void measure(int roundTripMillis, @TempDir Path directory) throws IOException {
        try (TwoSites alone = open(directory.resolve("alone"), roundTripMillis, false);
                TwoSites arbitrated = open(directory.resolve("arbitrated"), roundTripMillis, true);
                RecordedTraders without = new RecordedTraders(alone.at(EAST), 1);
                RecordedTraders with = new RecordedTraders(arbitrated.at(EAST), 1)) {
            time(without);
            time(with);
            for (int turn = 1; turn <= TURNS; turn++) {
                System.out.printf(
                        "%d ms apart: %s without an arbiter, and %s with one%n",
                        roundTripMillis, time(without), time(with));
            }
        }
    }

    private static TwoSites open(Path directory, int roundTripMillis, boolean hasArbiter) throws IOException {
        TwoSites sites = new TwoSites(
                TwoSites.smallLayout(directory), Duration.ofMillis(roundTripMillis), Launch.supervised(), hasArbiter);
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
