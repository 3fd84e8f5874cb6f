package meridian.harness.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import meridian.harness.workload.Workload;
import meridian.harness.workload.WorkloadException;
import meridian.harness.workload.WorkloadFile;
import meridian.operator.OperatorException;
import meridian.operator.Subcommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "bench",
        description = "Run a workload on a fresh cluster, check every promise and report latency. See docs/bench.md.")
public final class BenchCommand implements Subcommand {
    @Parameters(paramLabel = "WORKLOAD.toml", description = "For example workloads/spot.toml.")
    private Path file;

    @Mixin
    private BenchOptions options;

    @Override
    public Integer call() throws Exception {
        return new Bench(read(), options, System.out).run().passed() ? 0 : 1;
    }

    private Workload read() {
        try {
            return WorkloadFile.parse(Files.readString(file));
        } catch (IOException e) {
            throw new OperatorException(
                    "cannot read " + file + " (" + e.getClass().getSimpleName() + ")", e);
        } catch (WorkloadException e) {
            throw new OperatorException(file + ": " + e.getMessage(), e);
        }
    }
}
