package meridian.core.theft;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * The plans worth building on: for each measure, the best one for each combination of events. Keeping one for each
 * combination stops a single idea from crowding out those that have yet to pay.
 */
final class Archive {
    /** A longer plan must be better by this share for each step, so that plans do not fill with steps that do nothing. */
    private static final double STEP_COST = 0.0005;

    private static final Measure[] MEASURES = Measure.values();

    private final Map<Measure, Shelf> shelves = new EnumMap<>(Measure.class);

    private record Entry(List<Step> plan, double score) {}

    private static final class Shelf {
        private final Map<Long, Integer> places = new HashMap<>();
        private final List<Entry> entries = new ArrayList<>();
        private Entry best;

        void offer(long events, Entry entry) {
            int place = places.computeIfAbsent(events, absent -> entries.size());
            if (place == entries.size()) {
                entries.add(entry);
            } else if (entry.score >= entries.get(place).score) {
                entries.set(place, entry);
            }
            best = best == null || entry.score >= best.score ? entry : best;
        }

        /** The best of all, or of a few. */
        Entry pick(SplittableRandom random) {
            if (random.nextBoolean()) {
                return best;
            }
            Entry picked = entries.get(random.nextInt(entries.size()));
            for (int rivals = random.nextInt(8); rivals > 0; rivals--) {
                Entry rival = entries.get(random.nextInt(entries.size()));
                picked = rival.score > picked.score ? rival : picked;
            }
            return picked;
        }
    }

    /** A plan is kept only as far as its peak, so that what is added to it goes on from there. */
    void offer(List<Step> plan, Verdict verdict) {
        for (Measure measure : MEASURES) {
            int steps = verdict.stepsTo(measure);
            double peak = verdict.peak(measure);
            if (steps > 0) {
                Entry entry =
                        new Entry(plan.subList(0, steps), peak - Math.abs(peak) * STEP_COST * steps - 1e-12 * steps);
                shelves.computeIfAbsent(measure, absent -> new Shelf()).offer(verdict.events(), entry);
            }
        }
    }

    /** Empty if there is none yet for the measure that was drawn. */
    List<Step> pick(SplittableRandom random) {
        Shelf shelf = shelves.get(MEASURES[random.nextInt(MEASURES.length)]);
        return shelf == null ? List.of() : shelf.pick(random).plan;
    }
}
