package meridian.sequencer.simulation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;

/** Runs a range of seeds, and gathers what came of them. {@code testing/consensus/run} starts it. */
public final class Seeds {
    private record Wait(long millis, long seed) {}

    /** The seeds that failed, by the check. */
    final Map<String, Set<Long>> failures = new TreeMap<>();

    /** How many seeds had each kind of event. */
    final Map<String, Integer> events = new TreeMap<>();

    private final Map<String, List<Wait>> longestWaits = new TreeMap<>();
    private int runs;
    private long commits;
    private long leaders;

    /** The first seed and the number of seeds, and perhaps the number of failures that is enough. A single seed tells its story. */
    public static void main(String[] arguments) {
        long first = Long.parseLong(arguments[0]);
        long count = Long.parseLong(arguments[1]);
        int enough = arguments.length > 2 ? Integer.parseInt(arguments[2]) : Integer.MAX_VALUE;
        Seeds seeds = new Seeds();
        if (count == 1) {
            System.out.println(seeds.run(first).story());
        } else {
            AtomicLong next = new AtomicLong(first); // In order, so that the first failure is an early one.
            LongStream.range(0, count)
                    .parallel()
                    .filter(any -> seeds.failed() < enough)
                    .forEach(any -> seeds.run(next.getAndIncrement()));
        }
        System.out.println(seeds);
        System.exit(seeds.failures.isEmpty() ? 0 : 1);
    }

    Run run(long seed) {
        Run run = new Run(seed);
        String failure = null;
        try {
            run.perform();
        } catch (AssertionError broken) {
            failure = broken.getMessage();
        } catch (RuntimeException thrown) {
            failure = thrown + " at "
                    + Arrays.stream(thrown.getStackTrace()).limit(3).toList();
        }
        add(seed, run, failure);
        return run;
    }

    private synchronized void add(long seed, Run run, String failure) {
        runs++;
        commits += run.group.safety.committedIndex() + 1;
        leaders += run.group.safety.leaders();
        run.group.trace.events().forEach(kind -> events.merge(kind, 1, Integer::sum));
        run.longestWaitNanos.forEach((episode, nanos) -> longestWaits
                .computeIfAbsent(episode, none -> new ArrayList<>())
                .add(new Wait(nanos / 1_000_000, seed)));
        if (failure != null) {
            failures.computeIfAbsent(failure, none -> new TreeSet<>()).add(seed);
        }
    }

    private synchronized int failed() {
        return failures.values().stream().mapToInt(Set::size).sum();
    }

    @Override
    public String toString() {
        StringBuilder out = new StringBuilder(
                commits + " commits and " + leaders + " leaders. Seeds with each event: " + events + "\n");
        longestWaits.forEach((episode, waits) -> {
            waits.sort(Comparator.comparingLong(Wait::millis));
            Wait worst = waits.get(waits.size() - 1);
            out.append("longest wait, %s: median %d ms, p99 %d, worst %d (seed %d of %d)%n"
                    .formatted(
                            episode,
                            waits.get(waits.size() / 2).millis(),
                            waits.get(waits.size() * 99 / 100).millis(),
                            worst.millis(),
                            worst.seed(),
                            waits.size()));
        });
        failures.forEach((check, seeds) -> out.append("FAILED %d: %s %s%n"
                .formatted(seeds.size(), check, seeds.stream().limit(8).toList())));
        return out.append(failed() + " of " + runs + " seeds failed").toString();
    }
}
