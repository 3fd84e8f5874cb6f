package meridian.operator.cli.nodes;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Map;
import meridian.operator.cli.ClusterCommand;
import meridian.operator.cluster.Cluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "accept-state",
        description = "Start the replicas from one survivor's unchecked state, when no certified snapshot is left.",
        footer = {
            "",
            "If that state is wrong, nothing will notice. 'meridian status' names the replica.",
            "Follow the runbook for a lost quorum."
        })
public final class AcceptStateCommand extends ClusterCommand {
    @Parameters(paramLabel = "REPLICA", description = "One that waits for an operator.")
    private String name;

    @Option(names = "--reason", required = true, description = "For the audit trail.")
    private String reason;

    @Override
    public Integer call() {
        Cluster cluster = target.cluster();
        JsonNode result = cluster.action(cluster.node(name), "accept-state", Map.of("reason", reason));
        out().printf(
                        "The other replicas will start from the state of %s at %d. Reconcile the balances.%n",
                        name, result.path("sequence").asLong());
        return 0;
    }
}
