package meridian.harness.traffic;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import meridian.harness.workload.Phase;

/**
 * The phases laid end to end. Times are nanoseconds from the start of the first, so that every process works out the
 * same phase and the same prices from its clock alone.
 */
public final class Timeline {
    private final List<Phase> phases;
    private final long[] startNanos;
    private final double[] startPriceFactors;

    public Timeline(List<Phase> phases) {
        this.phases = phases;
        startNanos = new long[phases.size() + 1];
        startPriceFactors = new double[phases.size() + 1];
        startPriceFactors[0] = 1;
        for (int index = 0; index < phases.size(); index++) {
            Phase phase = phases.get(index);
            startNanos[index + 1] = startNanos[index] + phase.nanos();
            startPriceFactors[index + 1] = startPriceFactors[index] * (1 + phase.priceMovePct() / 100);
        }
    }

    public int phaseCount() {
        return phases.size();
    }

    public Phase phase(int index) {
        return phases.get(index);
    }

    public long startNanos(int index) {
        return startNanos[index];
    }

    public long endNanos() {
        return startNanos[phases.size()];
    }

    /** Earlier times count as the first phase, and later ones as the last. */
    public int phaseAt(long nanos) {
        int index = 0;
        while (index < phases.size() - 1 && nanos >= startNanos[index + 1]) {
            index++;
        }
        return index;
    }

    public boolean isMeasured(long nanos) {
        return nanos >= 0 && nanos < endNanos() && phases.get(phaseAt(nanos)).measured();
    }

    public boolean isEverMeasured(long fromNanos, long toNanos) {
        return IntStream.range(0, phases.size())
                .anyMatch(index -> phases.get(index).measured()
                        && fromNanos < startNanos[index + 1]
                        && toNanos >= startNanos[index]);
    }

    /** Every mid as a multiple of its opening value. */
    public double priceFactor(long nanos) {
        int index = phaseAt(nanos);
        double elapsed = (double) (nanos - startNanos[index]) / (startNanos[index + 1] - startNanos[index]);
        double move = startPriceFactors[index + 1] - startPriceFactors[index];
        return startPriceFactors[index] + move * Math.max(0, Math.min(1, elapsed));
    }

    double highestPriceFactor() {
        return Arrays.stream(startPriceFactors).max().orElseThrow();
    }
}
