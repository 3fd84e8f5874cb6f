package meridian.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** See docs/simulation.md. */
@Tag("slow")
class SimulationTest {
    private static final int THREADS = Integer.getInteger(
            "simulation.threads", Math.min(6, Runtime.getRuntime().availableProcessors()));
    private static final long FIRST_SEED = Long.getLong("simulation.firstSeed", 1);
    private static final long SEEDS = Long.getLong("simulation.seeds", 400L * THREADS);

    /** If the seeds stopped reaching one of these, they would go on passing and prove less. */
    private static final List<String> MUST_HAPPEN = List.of(
            "fill",
            "election_losing_entries",
            "hiccup",
            "long_hiccup",
            "fence",
            "diverged",
            "restored",
            "sequencer_dissent",
            "switch",
            "snapshot_copied",
            "snapshot_unusable",
            "stream_torn",
            "cut_off",
            "output_gap",
            "damaged_frame",
            "shed",
            "query",
            "access_lost",
            "no_majority",
            "archive_read",
            "history_expired");

    @Test
    void everyPromiseHoldsWhateverTheFaults() throws Exception {
        Map<String, Integer> runsWith = new ConcurrentSkipListMap<>();
        Map<Long, Simulation.Outcome> failures = new ConcurrentSkipListMap<>();
        ExecutorService threads = Executors.newFixedThreadPool(THREADS);
        List<Callable<Object>> runs = seeds().mapToObj(seed -> Executors.callable(() -> {
                    Simulation.Outcome outcome = Simulation.run(seed);
                    outcome.events().forEach(kind -> runsWith.merge(kind, 1, Integer::sum));
                    if (SEEDS == 1) {
                        outcome.story().forEach(System.out::println);
                        System.out.printf("trace %016x%n", outcome.traceHash());
                    }
                    if (outcome.violation() != null) {
                        failures.put(seed, outcome);
                    }
                }))
                .toList();
        try {
            for (Future<Object> run : threads.invokeAll(runs)) {
                run.get();
            }
        } finally {
            threads.shutdown();
        }
        System.out.println(seeds().count() + " seeds; runs with each event: " + runsWith);
        if (!failures.isEmpty()) {
            String list = failures.values().stream().map(Object::toString).collect(Collectors.joining("\n"));
            fail(
                    failures.size() + " seeds failed\n" + list,
                    failures.values().iterator().next().violation());
        }
        if (SEEDS >= 400) {
            assertThat(runsWith.keySet()).containsAll(MUST_HAPPEN);
        }
    }

    /** The odd seeds run negated as well, which gives the same draws and each front end two threads. */
    private static LongStream seeds() {
        return LongStream.concat(
                LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS),
                LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS)
                        .filter(seed -> SEEDS > 1 && seed % 2 == 1)
                        .map(seed -> -seed));
    }

    @Test
    void aSeedAlwaysGivesTheSameRun() {
        List<Long> hashes = traceHashes();
        assertThat(traceHashes()).isEqualTo(hashes).doesNotHaveDuplicates();
    }

    private static List<Long> traceHashes() {
        return LongStream.rangeClosed(1, 30)
                .mapToObj(seed -> Simulation.run(seed).traceHash())
                .toList();
    }
}
