package meridian.operator.warmup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import meridian.operator.Main;
import meridian.operator.console.Console;
import meridian.operator.local.Directories;
import meridian.operator.local.Distribution;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterFile;
import meridian.platform.config.ClusterLayout;
import meridian.platform.node.LiveNode;
import meridian.stream.ingress.ActionRecorder;

/** A process that does what a sequencer does when it starts, rejoins and takes over, so that its JVM can archive the classes. */
public final class ClassTraining {
    private static final SequencerWarmUp.Plan PLAN =
            new SequencerWarmUp.Plan(2, Duration.ofMillis(400), Duration.ofNanos(100_000));

    private ClassTraining() {}

    public static void main(String[] arguments) throws IOException {
        Path directory = Files.createTempDirectory("meridian-training");
        try {
            startAsANodeDoes(directory);
            new SequencerWarmUp(() -> false).run(directory, PLAN);
        } finally {
            Directories.delete(directory);
        }
        System.exit(0);
    }

    private static void startAsANodeDoes(Path directory) throws IOException {
        Path file = directory.resolve("cluster.toml");
        ClusterFile.write(
                new ClusterLayout(directory).nodes(NodeRole.SEQUENCER, 3).build(), file);
        String[] command = {"node", "sequencer-1", "--cluster", file.toString()};
        Main.commandLine(command).parseArgs(command);
        ClusterConfig cluster = ClusterFile.read(file);
        Distribution.current().buildId();
        try (LiveNode node = LiveNode.scratch(cluster, "sequencer-1")) {
            ActionRecorder.start(node);
            Console.serve(cluster, node.admin());
        }
    }
}
