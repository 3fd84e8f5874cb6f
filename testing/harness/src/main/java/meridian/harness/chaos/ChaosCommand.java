package meridian.harness.chaos;

import java.util.ArrayList;
import java.util.List;
import meridian.harness.bench.Bench;
import meridian.harness.bench.BenchOptions;
import meridian.harness.workload.Workload;
import meridian.harness.workload.WorkloadFile;
import meridian.operator.OperatorException;
import meridian.operator.Subcommand;
import meridian.platform.Setting;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "chaos",
        description = "Run random schedules of overlapping faults on a small cluster, and check every promise.")
public final class ChaosCommand implements Subcommand {
    /** Few, so that several runs fit side by side. */
    private static final int CORES = 4;

    @Option(names = "--seed", paramLabel = "N", required = true, description = "The same seed draws the same schedule.")
    private long firstSeed;

    @Option(names = "--runs", paramLabel = "N", description = "Seeds to run, counting up. Default: ${DEFAULT-VALUE}")
    private int runs = 1;

    @Option(names = "--seconds", description = "How long the faults go on. Default: ${DEFAULT-VALUE}")
    private double seconds = 10;

    @Option(names = "--rate", description = "Requests a second. Default: ${DEFAULT-VALUE}")
    private double rate = 3_000;

    @Option(names = "--print", description = "Only print the schedule, as a workload for 'bench'.")
    private boolean print;

    @Mixin
    private BenchOptions options;

    @Override
    public Integer call() throws Exception {
        // Small enough that snapshots and new files happen in the middle of the faults.
        options.settings.putIfAbsent(Setting.SNAPSHOT_EVERY_MESSAGES, Math.max(1_000, Math.round(3 * rate)));
        options.settings.putIfAbsent(Setting.SEGMENT_MB, 1L);
        options.settings.putIfAbsent(Setting.RECENT_OUTPUT_MB, Setting.RECENT_OUTPUT_MB.min());
        options.cores = options.cores == 0 ? CORES : options.cores;
        List<Long> failed = new ArrayList<>();
        for (long seed = firstSeed; seed < firstSeed + runs; seed++) {
            Workload workload = ChaosPlan.draw(seed, seconds, rate);
            if (print) {
                System.out.println(WorkloadFile.format(workload));
            } else if (!passes(workload)) {
                failed.add(seed);
            }
        }
        if (runs > 1 && !print) {
            System.out.printf(
                    "%n%d of %d seeds passed%s%n",
                    runs - failed.size(), runs, failed.isEmpty() ? "" : "; failed: " + failed);
        }
        return failed.isEmpty() ? 0 : 1;
    }

    private boolean passes(Workload workload) throws Exception {
        try {
            return new Bench(workload, options, System.out).run().passed();
        } catch (OperatorException e) {
            System.out.println("FAILED " + workload.name() + ": " + e.getMessage());
            return false;
        }
    }
}
