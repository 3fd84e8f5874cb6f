package meridian.operator.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import meridian.operator.demo.Demo;
import meridian.operator.local.Launch;
import meridian.operator.local.Layout;
import meridian.operator.local.LocalCluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "demo", description = "Start a cluster, trade, kill the leader mid-burst, check every order, clean up.")
public final class DemoCommand implements Callable<Integer> {
    @Option(
            names = "--data",
            paramLabel = "DIRECTORY",
            description = "Where the cluster lives meanwhile. Default: a temporary directory.")
    private Path directory;

    @Spec
    private CommandSpec spec;

    @Override
    public Integer call() throws IOException {
        PrintWriter out = spec.commandLine().getOut();
        Path home = directory == null ? Files.createTempDirectory("meridian-demo-") : directory;
        boolean passed = false;
        try (LocalCluster cluster =
                LocalCluster.create(Layout.COMPACT.withTwoFrontEnds(home), node -> Launch.supervised())) {
            passed = new Demo(cluster, out).run();
            if (passed) {
                cluster.erase();
            }
        } finally {
            out.println(
                    passed
                            ? "Nothing was lost or doubled."
                            : "The demo failed. Its logs are in " + home.resolve("logs"));
        }
        return passed ? 0 : 1;
    }
}
