package meridian.sequencer.raft.engine;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import meridian.sequencer.raft.engine.RandomFaults.Outcome;

/** Runs {@link RandomFaults} for a first seed and a number of seeds, and exits with 1 if any fails. */
public final class Seeds {
    private static final int MOST_FAILURES_SHOWN = 5;
    private static final AtomicInteger FAILURES = new AtomicInteger();

    private Seeds() {}

    public static void main(String[] arguments) {
        long first = Long.parseLong(arguments[0]);
        List<Outcome> passed = LongStream.range(first, first + Long.parseLong(arguments[1]))
                .parallel()
                .mapToObj(Seeds::run)
                .filter(Objects::nonNull)
                .toList();
        long[] waits =
                passed.stream().mapToLong(Outcome::recoveryMillis).sorted().toArray();
        System.out.printf("%d seeds failed and %d passed%n", FAILURES.get(), passed.size());
        if (!passed.isEmpty()) {
            System.out.printf(
                    "%d commits, %d leaders, %d changes of members, %d checkpoints fetched, %d disks lost%n",
                    sum(passed, Outcome::commits),
                    sum(passed, Outcome::terms),
                    sum(passed, Outcome::changes),
                    sum(passed, Outcome::checkpoints),
                    sum(passed, Outcome::lostDisks));
            System.out.printf(
                    "first commit after the faults: median %d ms, p99 %d ms, worst %d ms%n",
                    waits[waits.length / 2], waits[waits.length * 99 / 100], waits[waits.length - 1]);
        }
        System.exit(FAILURES.get() == 0 ? 0 : 1);
    }

    /** Null if the seed fails. */
    private static Outcome run(long seed) {
        try {
            return new RandomFaults(seed).run();
        } catch (AssertionError | RuntimeException failure) {
            if (FAILURES.incrementAndGet() <= MOST_FAILURES_SHOWN) {
                System.out.println("seed " + seed + ": " + failure);
            }
            return null;
        }
    }

    private static long sum(List<Outcome> outcomes, ToLongFunction<Outcome> part) {
        return outcomes.stream().mapToLong(part).sum();
    }
}
