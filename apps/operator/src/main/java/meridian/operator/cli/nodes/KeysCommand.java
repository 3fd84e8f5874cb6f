package meridian.operator.cli.nodes;

import java.util.List;
import meridian.operator.cli.ClusterCommand;
import meridian.operator.keys.KeyMaker;
import meridian.platform.ClusterConfig;
import meridian.platform.admin.AdminClient;
import meridian.platform.config.ClusterFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "keys",
        description = "Make the TLS keys that a cluster file's nodes and operators still lack.",
        footer = {"", "A node whose host has changed gets a new one."})
public final class KeysCommand extends ClusterCommand {
    @Option(
            names = "--operator",
            split = ",",
            paramLabel = "NAME",
            description = "Default: $MERIDIAN_OPERATOR, else the current user.")
    private List<String> operators;

    @Option(names = "--revoke", paramLabel = "NAME", description = "Revoke this operator's key, and make none.")
    private String revoked;

    @Override
    public Integer call() {
        ClusterConfig cluster = ClusterFile.read(target.file());
        if (revoked != null) {
            out().printf(
                            "Copy %s to every machine. It holds there as soon as it arrives.%n",
                            KeyMaker.revoke(cluster, revoked));
            return 0;
        }
        int made = KeyMaker.makeMissing(cluster, operators == null ? List.of(AdminClient.operatorName()) : operators);
        out().printf(
                        "Made %d keys in %s. docs/deploying.md says which go where.%n",
                        made, cluster.keys().orElseThrow().directory());
        return 0;
    }
}
