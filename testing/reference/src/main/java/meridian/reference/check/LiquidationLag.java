package meridian.reference.check;

import java.util.stream.LongStream;

/**
 * How long unhealthy accounts waited to be liquidated, in microseconds of venue time. All are 0 if none did.
 *
 * @param sampled how many waits the figures come from
 */
public record LiquidationLag(long p50, long p99, long max, long sampled) {
    static LiquidationLag of(LongStream waitsNanos) {
        long[] micros = waitsNanos.map(nanos -> (nanos + 999) / 1_000).sorted().toArray();
        return new LiquidationLag(
                percentile(micros, 50), percentile(micros, 99), percentile(micros, 100), micros.length);
    }

    private static long percentile(long[] sorted, long percent) {
        return sorted.length == 0 ? 0 : sorted[(int) ((sorted.length * percent + 99) / 100) - 1];
    }
}
