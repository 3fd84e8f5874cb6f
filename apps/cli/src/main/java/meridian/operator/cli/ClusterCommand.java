package meridian.operator.cli;

import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command that acts on one cluster and returns its exit status. */
public abstract class ClusterCommand implements Callable<Integer> {
    @Mixin
    protected ClusterOption target;

    @Spec
    private CommandSpec spec;

    /** For a command that runs as a step of another, on the same cluster and with the same output. */
    protected final void actFor(ClusterCommand whole) {
        target = whole.target;
        spec = whole.spec;
    }

    /** For remarks that must stay out of a file that the output goes to. */
    protected PrintWriter err() {
        return spec.commandLine().getErr();
    }

    protected PrintWriter out() {
        return spec.commandLine().getOut();
    }
}
