package meridian.operator.cli.nodes;

import meridian.operator.cli.ClusterCommand;
import meridian.operator.local.LocalCluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "down", description = "Stop the local cluster. 'up' carries on from where it stopped.")
public final class DownCommand extends ClusterCommand {
    @Option(names = "--erase", description = "Also delete its history, logs and passwords.")
    private boolean erase;

    @Override
    public Integer call() {
        try (LocalCluster cluster = target.localCluster()) {
            int running = cluster.running().size();
            cluster.stop();
            if (erase) {
                cluster.erase();
            }
            out().printf(
                            "Stopped %d nodes. %s %s.%n",
                            running, erase ? "Erased" : "Their data is in", cluster.directory());
        }
        return 0;
    }
}
