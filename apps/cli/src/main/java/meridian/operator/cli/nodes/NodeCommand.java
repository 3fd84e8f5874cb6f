package meridian.operator.cli.nodes;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import meridian.history.HistoryRole;
import meridian.operator.OperatorException;
import meridian.operator.Roles;
import meridian.operator.cli.ClusterCommand;
import meridian.operator.cluster.ActionCopies;
import meridian.operator.cluster.Cluster;
import meridian.operator.console.Console;
import meridian.operator.local.Distribution;
import meridian.operator.upgrade.StopClaims;
import meridian.operator.venue.TurnsAcrossMachines;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterFile;
import meridian.platform.config.ClusterId;
import meridian.platform.config.ConfigException;
import meridian.platform.config.DatabaseFile;
import meridian.platform.config.VoterId;
import meridian.platform.disk.DataFormat;
import meridian.platform.disk.DirectoryInUse;
import meridian.platform.disk.LinkedBackup;
import meridian.platform.node.LiveNode;
import meridian.protocol.version.KnownVersions;
import meridian.stream.ingress.SiteWatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "node",
        description = "Run one process of a cluster file, in the foreground, until SIGTERM.",
        footer = {
            "",
            "Exits " + LiveNode.HALT_STATUS + " if the node stops itself because carrying on could be wrong, and "
                    + ConfigException.EXIT_STATUS + " if its configuration is."
        })
public final class NodeCommand extends ClusterCommand {
    @Parameters(paramLabel = "NAME", description = "Its name in the cluster file.")
    private String name;

    // Only so that whoever gives it is told what has replaced it.
    @Option(names = "--new-cluster", hidden = true)
    private boolean newCluster;

    // Saves making keys, and the cost of TLS, which has not been measured apart. It is off because anybody who reaches
    // a port could then write to the sequence. Turn it on only for a test on a closed network (journal/032,
    // journal/bugs/K15).
    @Option(names = "--insecure", description = "Listen beyond loopback although the cluster has no keys.")
    private boolean insecure;

    // Lets a test corrupt or isolate a node, to see it fenced or cut off; there is no gain in speed to measure. It is
    // off because whoever may use the admin port could then break the node. Turn it on for bench, chaos or a drill, and
    // never with real money (journal/090).
    @Option(names = "--fault-injection", description = "For tests: let the admin port corrupt and isolate this node.")
    private boolean faultInjection;

    @Override
    public Integer call() throws IOException {
        Preloading.await();
        ClusterConfig cluster = ClusterFile.read(target.file());
        NodeConfig config =
                cluster.node(name).orElseThrow(() -> new ConfigException(Cluster.noSuchNode(cluster, name)));
        refuseUnsafeSetup(cluster, config);
        DataFormat.check(config.directory());
        requireFounded(cluster);
        ClusterId.check(config.directory(), cluster.id());
        VoterId.check(config);
        String build = Distribution.current().buildId();
        LiveNode node = LiveNode.standalone(cluster, config, faultInjection);
        node.admin().fact("build", () -> build);
        node.admin()
                .gauge("cluster_version_max", "The newest cluster version in this binary", KnownVersions.ALL::newest);
        Logger log = LoggerFactory.getLogger(NodeCommand.class);
        log.info("{} starts: build {} on Java {}", name, build, Runtime.version());
        if (DataFormat.isDamaged(config.directory())) {
            node.diskRoom().await();
            Path aside = DataFormat.setAside(config.directory(), System.currentTimeMillis());
            node.admin()
                    .event("damage", 0, "its 'format' file is damaged, so it starts empty. Its files are in " + aside);
        }
        if (Files.isWritable(config.directory())) {
            DataFormat.mark(config.directory(), node.diskRoom());
            ClusterId.claim(config.directory(), cluster.id());
            LinkedBackup.separate(config.directory());
        } else {
            // Only a warning, since most replicas can serve without a disk.
            log.warn("{} cannot write to {}; under systemd, name it in ReadWritePaths", name, config.directory());
        }
        node.onStop(DirectoryInUse.mark(config.directory()));
        StopClaims.serve(node);
        TurnsAcrossMachines.serve(node.admin());
        ActionCopies actions = ActionCopies.start(node, () -> ClusterFile.read(target.file()));
        Console.serve(cluster, node);
        node.admin().action("readdress", parameters -> readdress(node, actions, parameters.get("expect")));
        Runtime.getRuntime().addShutdownHook(new Thread(node::close, "stop"));
        if (config.isFrontEnd() && cluster.hasStandby()) {
            node.admitClientsBy(SiteWatch.start(node)::admit);
        }
        if (config.has(NodeRole.HISTORY)) {
            HistoryRole.start(node, DatabaseFile.beside(target.file()));
        } else {
            Roles.start(node, ClusterId.isFounder(config.directory(), cluster.id()));
        }
        node.markStarted();
        VoterId.claimOnceCounted(config, node.admin());
        node.haltReason().join(); // A halt or a signal ends the process first.
        return LiveNode.HALT_STATUS;
    }

    private Object readdress(LiveNode node, ActionCopies actions, String expectedFingerprint) {
        ClusterConfig newer = ClusterFile.read(target.file());
        if (!ReaddressCommand.fingerprint(newer).equals(expectedFingerprint)) {
            throw new OperatorException("its " + target.file() + " has other addresses; copy yours there");
        }
        node.readdress(newer);
        actions.follow(newer);
        Console.serve(newer, node);
        return Map.of("nodes", newer.nodes().size());
    }

    private void requireFounded(ClusterConfig cluster) {
        if (newCluster) {
            throw new ConfigException(
                    "'meridian found' has replaced --new-cluster. Run it once, and then start every node in the same way");
        } else if (cluster.id() == ClusterConfig.NOT_FOUNDED) {
            throw new ConfigException(target.file()
                    + ": 'cluster_id' is missing. Copy it from another machine's file. For a new cluster 'meridian found' makes one,"
                    + " and for that of an earlier release 'meridian migrate' does");
        }
    }

    private void refuseUnsafeSetup(ClusterConfig cluster, NodeConfig config) {
        // Only the replicas that may write the genesis need it.
        if (config.has(NodeRole.MATCHING) && cluster.operatorCredential().isEmpty()) {
            throw new ConfigException(
                    target.file() + ": 'operator_credential' is empty; 'meridian credential' makes one");
        }
        config.hosts().forEach(host -> refuseUnsafeHost(cluster, host));
    }

    private void refuseUnsafeHost(ClusterConfig cluster, String host) {
        InetAddress address = new InetSocketAddress(host, 0).getAddress();
        if (address == null) {
            // Not put down to the configuration, since a name server may only be late.
            throw new OperatorException(target.file() + ": a host of " + name + ", " + host
                    + ", does not resolve; give an address of this machine");
        }
        if (!address.isLoopbackAddress() && cluster.keys().isEmpty() && !insecure) {
            throw new ConfigException(name + " would listen on " + host
                    + " without TLS, where anybody could write to the sequence." + " Add keys = \"keys\" to "
                    + target.file() + " and run 'meridian keys', or pass --insecure");
        }
    }
}
