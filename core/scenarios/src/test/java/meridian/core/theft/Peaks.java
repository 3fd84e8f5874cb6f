package meridian.core.theft;

import java.util.ArrayList;
import java.util.List;

/** The highest that each measure rose in an episode, apart for each {@link Shape} of the account that it was taken of. */
final class Peaks {
    private final Peak[] table = new Peak[Measure.values().length * Shape.COUNT];
    private final List<Peak> all = new ArrayList<>();

    static final class Peak {
        final Measure measure;
        final int shape;
        double value = Double.NEGATIVE_INFINITY;
        /** How many steps it took to get there, not counting those that changed nothing. */
        int steps;

        private Peak(Measure measure, int shape) {
            this.measure = measure;
            this.shape = shape;
        }
    }

    void note(Measure measure, int shape, double value, int steps) {
        int place = measure.ordinal() * Shape.COUNT + shape;
        if (table[place] == null) {
            table[place] = new Peak(measure, shape);
            all.add(table[place]);
        }
        if (value > table[place].value) {
            table[place].value = value;
            table[place].steps = steps;
        }
    }

    List<Peak> all() {
        return all;
    }
}
