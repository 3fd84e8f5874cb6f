package meridian.operator.cli.nodes;

import java.io.IOException;
import java.util.concurrent.Callable;
import meridian.operator.local.ClassArchive;
import meridian.operator.local.Distribution;
import meridian.operator.warmup.ClassTraining;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
        name = "archive-classes",
        description = "Make sequencers on this machine start sooner. Run it again after changing the JDK.")
public final class ArchiveClassesCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClassArchive archive = new ClassArchive(Distribution.current());
        archive.make(ClassTraining.class);
        command.commandLine().getOut().println("Wrote " + archive.path());
        return 0;
    }
}
