package meridian.harness.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import meridian.harness.core.CoreBench;
import meridian.harness.report.Report;
import meridian.harness.workload.Workload;
import meridian.harness.workload.WorkloadException;
import meridian.harness.workload.WorkloadFile;
import meridian.operator.OperatorException;
import meridian.operator.Subcommand;
import meridian.platform.config.TextFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "bench",
        description = "Run a workload on a fresh cluster, check every promise and report latency. See docs/bench.md.")
public final class BenchCommand implements Subcommand {
    @Parameters(paramLabel = "WORKLOAD.toml", description = "For example workloads/spot.toml.")
    private Path file;

    @Mixin
    private BenchOptions options;

    @Option(names = "--core-only", description = "Start no cluster: record the traffic, and time the core alone on it.")
    private boolean coreOnly;

    @Option(
            names = "--threads",
            paramLabel = "N",
            split = ",",
            description =
                    "With --core-only: the numbers of threads to time the core with, 1 or 2. Default: 2, as in a replica.")
    private List<Integer> threads;

    @Option(names = "--dearest", description = "With --core-only: also list the longest single records of each kind.")
    private boolean dearest;

    @Override
    public Integer call() throws Exception {
        if (coreOnly) {
            if (options.faults != null) {
                throw new OperatorException("--core-only makes no faults, so it cannot have --faults");
            }
            return timeCore(read()).missed().isEmpty() ? 0 : 1;
        }
        if (threads != null || dearest) {
            throw new OperatorException((dearest ? "--dearest" : "--threads") + " needs --core-only");
        }
        if (options.pack != null) {
            new Bench(read(), options, System.out).pack();
            return 0;
        }
        return new Bench(read(), options, System.out).run().passed() ? 0 : 1;
    }

    private CoreBench.Report timeCore(Workload workload) throws IOException, InterruptedException {
        CoreBench.Report report = new CoreBench(workload, Sizing.replicaHeapFlags(workload), System.out)
                .listingDearest(dearest)
                .run(threads == null ? List.of(2) : threads, options.data, options.keep);
        if (options.report != null) {
            Report.writeJson(report, options.report);
        }
        return report;
    }

    private Workload read() {
        try {
            return WorkloadFile.parse(TextFile.read(file));
        } catch (IOException e) {
            throw new OperatorException(e.getMessage(), e);
        } catch (WorkloadException e) {
            throw new OperatorException(file + ": " + e.getMessage(), e);
        }
    }
}
