package meridian.operator.cli.nodes;

import java.util.List;
import meridian.operator.cli.ClusterCommand;
import meridian.operator.keys.KeyMaker;
import meridian.platform.ClusterConfig;
import meridian.platform.admin.AdminClient;
import meridian.platform.config.ClusterFile;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "keys",
        description = "Make the TLS keys that nodes and operators lack, and renew those that end within 90 days.",
        footer = {
            "",
            "A node whose host has changed gets a new one. docs/runbooks/keys.md has the steps for each option."
        })
public final class KeysCommand extends ClusterCommand {
    @Option(
            names = "--operator",
            split = ",",
            paramLabel = "NAME",
            description = "Default: $MERIDIAN_OPERATOR, else the current user.")
    private List<String> operators;

    @ArgGroup
    private Instead instead = new Instead();

    private static final class Instead {
        @Option(
                names = "--revoke",
                paramLabel = "NAME",
                description = "Revoke this operator's or node's keys, and make none.")
        private String revoked;

        @Option(names = "--new-authority", description = "Make new authorities, to be trusted beside the old ones.")
        private boolean newAuthority;

        @Option(names = "--retire-authority", description = "Stop trusting the old authorities.")
        private boolean retireAuthority;
    }

    @Override
    public Integer call() {
        ClusterConfig cluster = ClusterFile.read(target.file());
        if (instead.revoked != null) {
            out().printf(
                            "Copy %s to every machine. It holds there as soon as it arrives.%n",
                            KeyMaker.revoke(cluster, instead.revoked));
            return 0;
        }
        if (instead.newAuthority) {
            KeyMaker.addAuthorities(cluster);
            out().println(
                            "Copy the keys to every machine, and nodes.pem to every client. Only then run 'meridian keys'.");
            return 0;
        }
        if (instead.retireAuthority) {
            KeyMaker.retireOldAuthorities(cluster);
            out().println("Copy the keys to every machine. The old keys open nothing there from then on.");
            return 0;
        }
        int made = KeyMaker.makeMissing(cluster, operators == null ? List.of(AdminClient.operatorName()) : operators);
        out().printf(
                        "Made %d keys in %s. docs/deploying.md says which go where.%n",
                        made, cluster.keys().orElseThrow().directory());
        return 0;
    }
}
