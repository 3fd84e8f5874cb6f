package meridian.operator.cli.nodes;

import java.util.Map;
import meridian.operator.OperatorException;
import meridian.operator.cli.ClusterCommand;
import meridian.operator.cluster.Cluster;
import meridian.operator.cluster.NodeStatus;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import picocli.CommandLine.Command;

@Command(
        name = "readdress",
        description = "Have running nodes read each other's addresses from the cluster file again.",
        footer = {"", "Copy the file to every machine first. Only hosts and ports are taken; the rest needs a restart."
        })
public final class ReaddressCommand extends ClusterCommand {
    @Override
    public Integer call() {
        Cluster cluster = target.cluster();
        int told = 0;
        int refused = 0;
        for (NodeStatus status : cluster.statuses(cluster.config().nodes())) {
            if (!status.answered()) {
                out().println(status.name() + " does not answer; if it is running, repeat this when it does.");
                continue;
            }
            try {
                cluster.action(status.node(), "readdress", Map.of("expect", fingerprint(cluster.config())));
                told++;
            } catch (OperatorException e) {
                out().println(e.getMessage());
                refused++;
            }
        }
        out().printf("%d nodes have taken the addresses, and %d have not.%n", told, refused);
        return refused == 0 && told > 0 ? 0 : 1;
    }

    /** Lets a node notice that its copy of the file is not the operator's. */
    static String fingerprint(ClusterConfig cluster) {
        return Integer.toHexString(
                cluster.nodes().stream().map(ReaddressCommand::address).toList().hashCode());
    }

    private static String address(NodeConfig node) {
        return node.id() + "@" + String.join("/", node.host(), node.adminHost(), node.clientHost()) + ":" + node.port();
    }
}
