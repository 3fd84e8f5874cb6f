package meridian.core.theft;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;

/** The long search, set by the system properties in docs/theft-search.md. It exits with 1 if it finds anything. */
public final class TheftSearch {
    private TheftSearch() {}

    public static void main(String[] arguments) throws InterruptedException, ExecutionException {
        long first = Long.getLong("first", 0);
        long seeds = Long.getLong("seeds", 400);
        long every = Long.getLong("every", 1);
        long steps = Long.getLong("steps", 250_000);
        int wanted = Integer.getInteger("findings", 1);
        String names = System.getProperty("promises", ".*");
        Set<Promise> promises = EnumSet.allOf(Promise.class);
        promises.removeIf(promise -> !promise.name().matches(names));
        if (promises.isEmpty()) {
            throw new IllegalArgumentException("no promise is named " + names);
        }
        Verdict.Goal goal = new Verdict.Goal(promises, Double.parseDouble(System.getProperty("times", "0")));

        Tally tally = new Tally();
        AtomicInteger found = new AtomicInteger();
        ExecutorService threads = Executors.newWorkStealingPool(
                Integer.getInteger("threads", Runtime.getRuntime().availableProcessors()));
        List<Future<?>> searches = new ArrayList<>();
        long sieges = promises.contains(Promise.NO_HINDSIGHT) ? Long.getLong("sieges", 400) : 0;
        for (long count = 0; count < sieges; count++) {
            long seed = first + count;
            searches.add(threads.submit(() -> {
                if (found.get() < wanted) {
                    Siege.lay(seed)
                            .filter(any -> found.incrementAndGet() <= wanted)
                            .ifPresent(System.out::println);
                }
            }));
        }
        for (long count = 0; count < seeds; count++) {
            Search search = new Search(first + count * every, Driver::direct, goal);
            searches.add(threads.submit(() -> {
                if (found.get() < wanted) {
                    search.run(steps, tally)
                            .filter(any -> found.incrementAndGet() <= wanted)
                            .ifPresent(System.out::println);
                }
            }));
        }
        for (Future<?> search : searches) {
            search.get();
        }
        System.out.println(tally);
        System.out.println("Sieges: " + sieges);
        System.out.println("Seeds that found something: " + found);
        System.exit(found.get() == 0 ? 0 : 1);
    }
}
