package meridian.operator.cli.nodes;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import meridian.operator.OperatorException;
import meridian.operator.cli.ClusterCommand;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterFile;
import meridian.platform.config.ClusterId;
import meridian.platform.disk.DataFormat;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "found",
        description =
                "Make a new cluster: give the cluster file a new ID, and let a sequencer on this machine begin its history.",
        footer = {
            "",
            "Run it once, on that sequencer's machine, before any node has started. Then put the ID into every copy of the file."
        })
public final class FoundCommand extends ClusterCommand {
    @Parameters(
            paramLabel = "SEQUENCER",
            arity = "1..*",
            description = "One whose directory is on this machine. One is enough.")
    private List<String> names;

    @Override
    public Integer call() throws IOException {
        ClusterConfig cluster = ClusterFile.read(target.file());
        List<NodeConfig> founders =
                names.stream().map(name -> sequencer(cluster, name)).toList();
        for (NodeConfig node : cluster.nodes()) {
            requireUnused(node);
        }
        long id = ClusterId.random();
        for (NodeConfig founder : founders) {
            ClusterId.markFounder(founder.directory(), id);
        }
        Files.writeString(target.file(), ClusterId.putInto(Files.readString(target.file()), id));
        out().printf(
                        "# %s has this line now. Every other copy of the cluster file needs it too.%n%s%n",
                        target.file(), ClusterId.line(id));
        return 0;
    }

    private static NodeConfig sequencer(ClusterConfig cluster, String name) {
        return cluster.firstSite()
                .node(name)
                .filter(node -> node.has(NodeRole.SEQUENCER))
                .orElseThrow(() -> new OperatorException("the cluster file has no sequencer " + name
                        + (cluster.hasStandby() ? " at its first site" : "")));
    }

    private static void requireUnused(NodeConfig node) throws IOException {
        DataFormat.check(node.directory());
        ClusterId.ownerOf(node.directory()).ifPresent(owner -> {
            throw new OperatorException(node.directory() + " belongs to cluster " + ClusterId.text(owner)
                    + ", so nothing was changed. A new cluster needs empty directories");
        });
    }
}
