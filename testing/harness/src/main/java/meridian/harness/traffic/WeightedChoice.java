package meridian.harness.traffic;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Draws an index in proportion to its weight, in constant time, by Walker's alias method. */
final class WeightedChoice {
    private final float[] keepChances;
    private final int[] aliases;

    WeightedChoice(double[] weights) {
        int count = weights.length;
        double mean = Arrays.stream(weights).sum() / count;
        double[] heights = Arrays.stream(weights).map(weight -> weight / mean).toArray();
        keepChances = new float[count];
        aliases = IntStream.range(0, count).toArray();

        // Short columns gather at the front of the array and tall ones at the back.
        int[] columns = new int[count];
        int shortEnd = 0;
        int tallStart = count;
        for (int index = 0; index < count; index++) {
            columns[heights[index] < 1 ? shortEnd++ : --tallStart] = index;
        }
        for (int next = 0; next < tallStart && tallStart < count; next++) {
            int filled = columns[next];
            int donor = columns[tallStart];
            keepChances[filled] = (float) heights[filled];
            aliases[filled] = donor;
            heights[donor] -= 1 - heights[filled];
            if (heights[donor] < 1) {
                tallStart++;
            }
        }
    }

    /** The weights of ranks 1 to {@code count}. */
    static double[] zipf(int count, double skew) {
        return IntStream.rangeClosed(1, count)
                .mapToDouble(rank -> Math.pow(rank, -skew))
                .toArray();
    }

    int draw(SplittableRandom random) {
        int column = random.nextInt(aliases.length);
        return random.nextFloat() < keepChances[column] ? column : aliases[column];
    }
}
