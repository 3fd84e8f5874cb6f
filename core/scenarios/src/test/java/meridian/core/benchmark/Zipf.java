package meridian.core.benchmark;

import java.util.Arrays;
import java.util.SplittableRandom;

/** Draws ranks from 0. */
final class Zipf {
    private final double[] cumulative;

    Zipf(int ranks, double skew) {
        cumulative = new double[ranks];
        Arrays.setAll(cumulative, rank -> Math.pow(rank + 1, -skew));
        Arrays.parallelPrefix(cumulative, Double::sum);
    }

    int draw(SplittableRandom random) {
        int found = Arrays.binarySearch(cumulative, random.nextDouble() * cumulative[cumulative.length - 1]);
        return found < 0 ? -found - 1 : found;
    }

    double share(int rank) {
        return (cumulative[rank] - (rank == 0 ? 0 : cumulative[rank - 1])) / cumulative[cumulative.length - 1];
    }
}
