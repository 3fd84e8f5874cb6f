package meridian.core.theft;

import java.util.EnumMap;
import java.util.Map;

/** How much searching was done, and how far it got. Any thread may add to it. */
final class Tally {
    private final Map<Event, Long> episodesWith = new EnumMap<>(Event.class);
    private final Map<Measure, Double> peaks = new EnumMap<>(Measure.class);
    private long episodes;
    private long steps;
    private long records;

    synchronized void add(Verdict verdict) {
        episodes++;
        steps += verdict.steps();
        records += verdict.records();
        for (Event event : Event.values()) {
            episodesWith.merge(event, verdict.hasReached(event) ? 1L : 0L, Long::sum);
        }
        verdict.peaks().forEach(peak -> peaks.merge(peak.measure, peak.value, Math::max));
    }

    synchronized long episodesWith(Event event) {
        return episodesWith.get(event);
    }

    synchronized double peak(Measure measure) {
        return peaks.get(measure);
    }

    @Override
    public synchronized String toString() {
        return "%,d steps and %,d judged records in %,d episodes.%nEpisodes that reached: %s%nPeaks: %s"
                .formatted(steps, records, episodes, episodesWith, peaks);
    }
}
