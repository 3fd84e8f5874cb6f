package meridian.core.theft;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * The plans worth building on. For each measure it keeps the best plan for each shape of account or, for measures of the
 * whole venue, each combination of events. That stops a single idea from crowding out those that have yet to pay.
 */
final class Archive {
    /** A longer plan must be better by this share for each step, so that plans do not fill with steps that add nothing. */
    private static final double STEP_COST = 0.0005;

    private static final double PROGRESS = 0.02;
    private static final int RECENT = 8;
    private static final Measure[] MEASURES = Measure.values();

    private final Map<Measure, Shelf> shelves = new EnumMap<>(Measure.class);
    /** The last plans to make real progress near the top of a shelf. What has just worked may well work again. */
    private final List<List<Step>> recent = new ArrayList<>();

    private record Entry(List<Step> plan, double score) {}

    private final class Shelf {
        private final Map<Long, Integer> places = new HashMap<>();
        private final List<Entry> entries = new ArrayList<>();
        private Entry best;

        void offer(long key, Entry entry) {
            int place = places.computeIfAbsent(key, absent -> entries.size());
            if (place == entries.size()) {
                entries.add(entry);
            }
            double former = entries.get(place).score;
            if (entry.score >= former) {
                entries.set(place, entry);
                best = best == null || entry.score >= best.score ? entry : best;
            }
            if (entry.score > Math.max(0, former) * (1 + PROGRESS) && entry.score > best.score * 0.75) {
                recent.add(0, entry.plan);
                recent.subList(Math.min(RECENT, recent.size()), recent.size()).clear();
            }
        }

        /** The best of a few, or of many. */
        Entry pick(SplittableRandom random) {
            Entry picked = entries.get(random.nextInt(entries.size()));
            for (int rivals = random.nextInt(1 << random.nextInt(2, 7)); rivals > 0; rivals--) {
                Entry rival = entries.get(random.nextInt(entries.size()));
                picked = rival.score > picked.score ? rival : picked;
            }
            return random.nextInt(4) == 0 ? best : picked;
        }
    }

    /** A plan is kept only as far as its peak, so that what is added to it goes on from there. */
    void offer(Verdict verdict) {
        for (Peaks.Peak peak : verdict.peaks()) {
            if (peak.steps > 0) {
                double score = peak.value - (Math.abs(peak.value) + 1e-9) * STEP_COST * peak.steps;
                shelves.computeIfAbsent(peak.measure, absent -> new Shelf())
                        .offer(
                                peak.shape == Shape.NONE ? verdict.events() : peak.shape,
                                new Entry(verdict.effectiveSteps().subList(0, peak.steps), score));
            }
        }
    }

    /** Empty while there is none. */
    List<Step> pick(SplittableRandom random) {
        if (!recent.isEmpty() && random.nextInt(3) == 0) {
            return recent.get(random.nextInt(recent.size()));
        }
        for (int tries = 0; tries < MEASURES.length; tries++) {
            Shelf shelf = shelves.get(MEASURES[random.nextInt(MEASURES.length)]);
            if (shelf != null) {
                return shelf.pick(random).plan;
            }
        }
        return List.of();
    }
}
