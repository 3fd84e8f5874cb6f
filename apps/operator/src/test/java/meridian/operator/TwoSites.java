package meridian.operator;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import meridian.operator.cluster.Cluster;
import meridian.operator.cluster.NodeStatus;
import meridian.operator.keys.KeyMaker;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalCluster;
import meridian.operator.local.LocalProcess;
import meridian.operator.venue.ExampleVenue;
import meridian.operator.venue.Passwords;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.admin.AdminClient;
import meridian.platform.config.ClusterId;
import meridian.platform.config.ClusterLayout;
import meridian.platform.config.DatabaseFile;
import meridian.protocol.Credential;

/**
 * A venue at the site east and its standby at west, as processes on this machine. Each site has a cluster file of its own, in which
 * the other's nodes are behind a {@link LongLink}. Admin ports and clients' ports are reached directly.
 */
final class TwoSites implements AutoCloseable {
    static final String EAST = "east";
    static final String WEST = "west";
    static final Duration PATIENCE = Duration.ofMinutes(4);

    private static final Map<String, String> HOSTS = Map.of(EAST, "127.0.0.2", WEST, "127.0.0.3");
    private static final Map<String, String> HOSTS_FROM_AFAR = Map.of(EAST, "127.0.0.12", WEST, "127.0.0.13");

    final LongLink link;
    private final Map<String, LocalCluster> sites = new TreeMap<>();

    /** @param layout that of each site, whose name comes before those of its nodes */
    TwoSites(ClusterLayout layout, Duration roundTrip, Launch launch) throws IOException {
        link = new LongLink(roundTrip);
        String password = Credential.newPassword();
        ClusterConfig plan = layout.operatorCredential(HexFormat.of().formatHex(Credential.slowOf(password)))
                .build()
                .withId(ClusterId.random());
        if (plan.keys().isPresent()) {
            // From anywhere else, a node has both of its addresses.
            KeyMaker.makeMissing(seenFrom("elsewhere", plan, layout.directory()), List.of(AdminClient.operatorName()));
        }
        for (String site : List.of(EAST, WEST)) {

            Path directory = layout.directory().resolve(site);
            LocalCluster.adopt(directory, seenFrom(site, plan, layout.directory()));
            Files.writeString(
                    DatabaseFile.beside(directory.resolve(LocalCluster.CLUSTER_FILE)),
                    "file = \"" + site + "-history-1/history.db\"\n");
            sites.put(site, LocalCluster.attach(directory, node -> launch));
            at(site).passwords().put(Passwords.FIRST_OPERATOR, password);
            plan.nodes().stream()
                    .flatMap(node -> node.addresses().stream().skip(1))
                    .forEach(address -> link.forward(HOSTS_FROM_AFAR.get(site), HOSTS.get(site), address.getPort()));
        }
        ClusterId.markFounder(nodesOf(EAST).get(0).directory(), plan.id());
    }

    /** With one relay, snapshotter and front end at each site. Both are ready, and east is the example venue. */
    static TwoSites small(Path directory) throws IOException {
        TwoSites sites = unstarted(smallLayout(directory));
        try {
            sites.start(WEST);
            sites.openAtEast();
            sites.startUntilReady(WEST);
            return sites;
        } catch (RuntimeException e) {
            sites.close();
            throw e;
        }
    }

    static ClusterLayout smallLayout(Path directory) {
        return new ClusterLayout(directory)
                .nodes(NodeRole.SEQUENCER, 3)
                .nodes(NodeRole.RELAY, 1)
                .compactReplicas()
                .count("risk", 1)
                .nodes("frontend", Set.of(NodeRole.ORDERS, NodeRole.FEEDS, NodeRole.QUERIES), 1);
    }

    static TwoSites unstarted(ClusterLayout layout) throws IOException {
        return new TwoSites(layout, Duration.ofMillis(2), Launch.supervised().withFlags("-XX:TieredStopAtLevel=1"));
    }

    void openAtEast() throws IOException {
        startUntilReady(EAST);
        ExampleVenue.seed(at(EAST).venue());
        sharePasswords();
    }

    /** As on a machine in a third place, which the link does not serve. */
    Path fileThatReachesBoth() throws IOException {
        Path own = at(WEST).clusterFile();
        return Files.writeString(
                own.resolveSibling("both.toml"),
                Files.readString(own).replace(HOSTS_FROM_AFAR.get(EAST), HOSTS.get(EAST)));
    }

    String promote(String site) {
        return succeed(site, "promote " + site + " --reason drill --old-site-is-stopped");
    }

    private static ClusterConfig seenFrom(String site, ClusterConfig plan, Path directory) {
        return plan.withNodes(Stream.of(EAST, WEST)
                .flatMap(each -> plan.nodes().stream().map(node -> place(node, each, site, directory)))
                .toList());
    }

    private static NodeConfig place(NodeConfig node, String site, String seenFrom, Path directory) {
        String name = site + "-" + node.name();
        String direct = HOSTS.get(site);
        String host = site.equals(seenFrom) ? direct : HOSTS_FROM_AFAR.get(site);
        return new NodeConfig(
                node.id() + (site.equals(EAST) ? 0 : 100),
                name,
                node.roles(),
                host,
                direct,
                node.isFrontEnd() ? direct : host,
                node.port(),
                directory.resolve(site).resolve(name),
                site + "-a",
                site);
    }

    /** The cluster as that site's file has it. */
    LocalCluster at(String site) {
        return sites.get(site);
    }

    List<NodeConfig> nodesOf(String site) {
        return at(site).config().site(site).nodes();
    }

    /** Starts those that are not running. */
    void start(String site) {
        nodesOf(site).stream()
                .map(NodeConfig::name)
                .filter(name -> !at(site).process(name).isAlive())
                .forEach(at(site)::start);
    }

    /** Meanwhile it starts again whatever stops, as a service manager would. */
    void startUntilReady(String site) {
        at(site).cluster().awaitReady(nodesOf(site), PATIENCE, () -> start(site));
    }

    void stop(String site) {
        end(site, ProcessHandle::destroy, LocalProcess::stop);
    }

    void kill(String site) {
        end(site, ProcessHandle::destroyForcibly, LocalProcess::kill);
    }

    private void end(String site, Consumer<ProcessHandle> signal, Consumer<LocalProcess> await) {
        List<LocalProcess> processes = nodesOf(site).stream()
                .map(node -> at(site).process(node.name()))
                .toList();
        processes.forEach(process -> process.handle().ifPresent(signal));
        processes.forEach(await);
    }

    NodeStatus status(String name) {
        Cluster cluster = at(WEST).cluster();
        return cluster.status(cluster.node(name));
    }

    /** Gives west the passwords of the sessions that have been opened at east. */
    void sharePasswords() throws IOException {
        Files.copy(at(EAST).passwords().file(), at(WEST).passwords().file(), StandardCopyOption.REPLACE_EXISTING);
    }

    /** Gives a command at that site. */
    String succeed(String site, String command) {
        return Shell.succeed(at(site).directory(), command);
    }

    @Override
    public void close() {
        sites.keySet().forEach(this::stop);
        sites.values().forEach(LocalCluster::close);
        link.close();
    }
}
