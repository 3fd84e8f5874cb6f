package meridian.core.theft;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Makes a new plan out of those in the archive. */
final class Mutator {
    private static final int MAX_STEPS = 300;

    private final SplittableRandom random;
    private final Scenario scenario;
    private final Archive archive;

    Mutator(SplittableRandom random, Scenario scenario, Archive archive) {
        this.random = random;
        this.scenario = scenario;
        this.archive = archive;
    }

    List<Step> next() {
        List<Step> plan = new ArrayList<>(random.nextInt(20) == 0 ? List.of() : archive.pick(random));
        if (plan.isEmpty()) {
            insertFresh(plan, 0, random.nextInt(10, 60));
        }
        do {
            mutate(plan);
        } while (random.nextBoolean());
        return plan.size() > MAX_STEPS ? plan.subList(0, MAX_STEPS) : plan;
    }

    private void mutate(List<Step> plan) {
        int at = random.nextInt(plan.size());
        int end = Math.min(plan.size(), at + few());
        switch (random.nextInt(12)) {
            case 0, 1, 10, 11 -> insertFresh(plan, plan.size(), random.nextInt(1, 40));
            case 2 -> insertFresh(plan, at, few());
            case 3 -> plan.set(at, plan.get(at).mixedWith(Step.draw(random, scenario), random, 4));
            case 4 -> plan.set(at, plan.get(at).nudged(random));
            case 5 -> plan.subList(at, at == 0 && end == plan.size() ? at : end).clear();
            case 6 -> repeat(plan, at, end);
            case 7 -> repeat(plan, Math.max(0, plan.size() - few()), plan.size());
            case 8 -> plan.addAll(random.nextBoolean() ? end : plan.size(), byAnother(plan.subList(at, end)));
            default -> splice(plan);
        }
    }

    /**
     * Often the steps are all one account's on one book, and of only a kind or two. Few schemes are made of unrelated steps,
     * and a long run of every kind would cancel or close whatever the plan had built.
     */
    private void insertFresh(List<Step> plan, int at, int count) {
        Step theme = at > 0 && random.nextInt(4) > 0 ? plan.get(at - 1) : Step.draw(random, scenario);
        boolean oneAccount = at > 0 && random.nextInt(3) > 0;
        Step.Kind first = Step.draw(random, scenario).kind();
        Step.Kind second = Step.draw(random, scenario).kind();
        boolean fewKinds = at > 0 && random.nextBoolean();
        for (int index = 0; index < count; ) {
            Step step = Step.draw(random, scenario);
            if (!fewKinds || step.kind() == first || step.kind() == second) {
                plan.add(at + index++, oneAccount ? step.by(theme.account(), theme.book(), step.side()) : step);
            }
        }
    }

    private void repeat(List<Step> plan, int from, int to) {
        List<Step> run = List.copyOf(plan.subList(from, to));
        for (int times = 1 + random.nextInt(1 << random.nextInt(7)); times > 0 && plan.size() < MAX_STEPS; times--) {
            plan.addAll(to, run);
        }
    }

    /** The same run by another thief, perhaps on the other side or another book. */
    private List<Step> byAnother(List<Step> run) {
        Step model = Step.draw(random, scenario);
        boolean mirrored = random.nextBoolean();
        boolean elsewhere = random.nextInt(4) == 0;
        return run.stream()
                .map(step -> step.by(
                        model.account(),
                        elsewhere ? model.book() : step.book(),
                        mirrored ? Step.opposite(step.side()) : step.side()))
                .toList();
    }

    private void splice(List<Step> plan) {
        List<Step> other = archive.pick(random);
        plan.addAll(other.subList(Math.max(0, other.size() - few() - few()), other.size()));
    }

    private int few() {
        return 1 + random.nextInt(1 << random.nextInt(4));
    }
}
