package meridian.core.theft;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;

/** Attacks one seed's scenario: mutates a good plan, plays it, and keeps it if it is better. A seed always goes the same way. */
final class Search {
    private final long seed;
    private final Scenario scenario;
    private final Driver.Factory drivers;
    private final Verdict.Goal goal;

    Search(long seed, Driver.Factory drivers, Verdict.Goal goal) {
        this.seed = seed;
        this.scenario = Scenario.of(seed);
        this.drivers = drivers;
        this.goal = goal;
    }

    Optional<Finding> run(long steps, Tally tally) {
        Archive archive = new Archive();
        Mutator mutator = new Mutator(new SplittableRandom(~seed), scenario, archive);
        for (long played = 0; played < steps; ) {
            List<Step> plan = mutator.next();
            Verdict verdict = episode().play(plan);
            tally.add(verdict);
            if (verdict.breach() != null) {
                List<Step> shortest = shorten(
                        plan.subList(0, verdict.steps()), verdict.breach().promise());
                return Optional.of(new Finding(
                        seed, episode().play(shortest).breach(), episode().narrate(shortest)));
            }
            archive.offer(verdict);
            played += verdict.steps();
        }
        return Optional.empty();
    }

    /** Drops runs of steps, ever shorter, for as long as the same promise is still broken. */
    private List<Step> shorten(List<Step> plan, Promise promise) {
        List<Step> shortest = plan;
        for (int run = plan.size() / 2; run > 0; run /= 2) {
            for (int at = shortest.size() - run; at >= 0; at = Math.min(at - 1, shortest.size() - run)) {
                List<Step> trial = new ArrayList<>(shortest);
                trial.subList(at, at + run).clear();
                Verdict.Breach breach = episode().play(trial).breach();
                shortest = breach != null && breach.promise() == promise ? trial : shortest;
            }
        }
        return shortest.size() < plan.size() ? shorten(shortest, promise) : shortest;
    }

    private Episode episode() {
        return new Episode(scenario, drivers, goal);
    }
}
