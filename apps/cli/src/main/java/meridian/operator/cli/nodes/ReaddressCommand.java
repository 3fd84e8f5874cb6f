package meridian.operator.cli.nodes;

import java.util.List;
import java.util.Map;
import meridian.operator.OperatorException;
import meridian.operator.cli.ClusterCommand;
import meridian.operator.cluster.Cluster;
import meridian.operator.cluster.NodeStatus;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "readdress",
        description = "Have running nodes read each other's addresses from the cluster file again.",
        footer = {
            "",
            "Copy the file to every machine first. Nodes take hosts and ports from it, and admit the keys of new nodes.",
            "Any other change needs a restart."
        })
public final class ReaddressCommand extends ClusterCommand {
    @Option(
            names = "--down",
            split = ",",
            paramLabel = "NODE",
            description = "Nodes that you know are not running. They read the file when they start.")
    private List<String> down = List.of();

    @Override
    public Integer call() {
        Cluster cluster = target.cluster();
        down.forEach(cluster::node);
        int told = 0;
        int refused = 0;
        for (NodeStatus status : cluster.statuses(cluster.config().nodes())) {
            if (!status.answered()) {
                // Silence does not tell a stopped node from a paused one, which would keep the old addresses.
                if (!down.contains(status.name())) {
                    out().println(status.name()
                            + (status.keysRefused()
                                    ? " " + status.whyNotReady().orElseThrow() + "."
                                    : " does not answer; repeat this when it does, or name it with --down."));
                    refused++;
                }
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
