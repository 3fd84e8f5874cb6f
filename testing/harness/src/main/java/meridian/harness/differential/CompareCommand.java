package meridian.harness.differential;

import java.io.IOException;
import java.nio.file.Path;
import meridian.operator.Subcommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "compare",
        description =
                "Find the first record of a benchmark's sequence on which the core and the model differ. See docs/checker.md.")
public final class CompareCommand implements Subcommand {
    @Parameters(paramLabel = "DIR", description = "The directory logs/sequence that a run has kept.")
    private Path directory;

    @Option(
            names = "--through",
            paramLabel = "RECORD",
            description = "Stop at this record, and show its output. Default: go on to the end.")
    private long lastRecord = Long.MAX_VALUE;

    @Override
    public Integer call() throws IOException {
        Comparison.Result result = Comparison.of(directory, lastRecord);
        System.out.print(result.description());
        return result.agree() ? 0 : 1;
    }
}
