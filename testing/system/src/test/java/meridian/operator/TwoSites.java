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
import meridian.operator.cluster.Await;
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
import meridian.platform.Setting;
import meridian.platform.admin.AdminClient;
import meridian.platform.config.ClusterId;
import meridian.platform.config.ClusterLayout;
import meridian.platform.config.DatabaseFile;
import meridian.protocol.Credential;

/**
 * A venue at the site east and its standby at west, as processes on this machine. Each site has a cluster file of its own, in which
 * the other's nodes are behind a {@link LongLink}. Admin ports and clients' ports are reached directly. The arbiter, if there is one, is at
 * north, with a link to each site.
 */
final class TwoSites implements AutoCloseable {
    static final String EAST = "east";
    static final String WEST = "west";
    static final String NORTH = "north";
    static final Duration PATIENCE = Duration.ofMinutes(4);

    private static final Map<String, String> HOSTS = Map.of(EAST, "127.0.0.2", WEST, "127.0.0.3", NORTH, "127.0.0.4");
    private static final Map<String, String> HOSTS_FROM_AFAR = Map.of(EAST, "127.0.0.12", WEST, "127.0.0.13");

    final LongLink link;
    private final Map<String, LongLink> linksToNorth = new TreeMap<>();
    private final Map<String, LocalCluster> sites = new TreeMap<>();

    /**
     * Two sites whose orders do not wait for the standby.
     *
     * @param layout that of each site, whose name comes before those of its nodes
     */
    TwoSites(ClusterLayout layout, Duration roundTrip, Launch launch) throws IOException {
        this(layout.set(Setting.ACCEPT_UNBOUNDED_LOSS, 1), roundTrip, launch, false);
    }

    TwoSites(ClusterLayout layout, Duration roundTrip, Launch launch, boolean hasArbiter) throws IOException {
        List<String> places = hasArbiter ? List.of(EAST, WEST, NORTH) : List.of(EAST, WEST);
        link = new LongLink(roundTrip);
        String password = Credential.newPassword();
        ClusterConfig plan = layout.operatorCredential(HexFormat.of().formatHex(Credential.slowOf(password)))
                .build()
                .withId(ClusterId.random());
        if (plan.keys().isPresent()) {
            // From anywhere else, a node has both of its addresses.
            KeyMaker.makeMissing(
                    seenFrom("elsewhere", places, plan, layout.directory()), List.of(AdminClient.operatorName()));
        }
        for (String site : places) {
            Path directory = layout.directory().resolve(site);
            LocalCluster.adopt(directory, seenFrom(site, places, plan, layout.directory()));
            Files.writeString(
                    DatabaseFile.beside(directory.resolve(LocalCluster.CLUSTER_FILE)),
                    "file = \"" + site + "-history-1/history.db\"\n");
            sites.put(site, LocalCluster.attach(directory, node -> launch));
            at(site).passwords().put(Passwords.FIRST_OPERATOR, password);
        }
        forward(link, EAST, WEST);
        if (hasArbiter) {
            for (String site : List.of(EAST, WEST)) {
                linksToNorth.put(site, new LongLink(roundTrip));
                forward(linkToNorth(site), site, NORTH);
            }
        }
        ClusterId.markFounder(nodesOf(EAST).get(0).directory(), plan.id());
    }

    private void forward(LongLink between, String one, String other) {
        for (String to : List.of(one, other)) {
            String nearHost = hostOf(to, to.equals(one) ? other : one);
            nodesOf(to).stream()
                    .flatMap(node -> node.addresses().stream().skip(1))
                    .forEach(address -> between.forward(nearHost, HOSTS.get(to), address.getPort()));
        }
    }

    private static String hostOf(String site, String seenFrom) {
        if (site.equals(seenFrom)) {
            return HOSTS.get(site);
        } else if (site.equals(NORTH)) {
            return seenFrom.equals(EAST) ? "127.0.0.14" : "127.0.0.15";
        }
        return HOSTS_FROM_AFAR.get(site).replace("127.0.0.", seenFrom.equals(NORTH) ? "127.0.1." : "127.0.0.");
    }

    LongLink linkToNorth(String site) {
        return linksToNorth.get(site);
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

    private static ClusterConfig seenFrom(String site, List<String> places, ClusterConfig plan, Path directory) {
        NodeConfig arbiter = plan.nodes(plan.get(Setting.MAX_LOSS_MS) == 0 ? NodeRole.SEQUENCER : NodeRole.RELAY)
                .get(0);
        return plan.withNodes(places.stream()
                .flatMap(each -> plan.nodes().stream()
                        .filter(node -> !each.equals(NORTH) || node.equals(arbiter))
                        .map(node -> place(node, each, site, directory)))
                .toList());
    }

    private static NodeConfig place(NodeConfig node, String site, String seenFrom, Path directory) {
        String name = site + "-" + node.name();
        String direct = HOSTS.get(site);
        String host = hostOf(site, seenFrom);
        return new NodeConfig(
                node.id() + 100 * List.of(EAST, WEST, NORTH).indexOf(site),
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

    /** The node reads a cluster file in which the other places are at addresses where nobody listens. */
    void startCutOffAtEast(String name) throws IOException {
        Path file = at(EAST).clusterFile();
        String whole = Files.readString(file);
        Files.writeString(
                file, whole.replace(hostOf(WEST, EAST), "127.0.0.98").replace(hostOf(NORTH, EAST), "127.0.0.99"));
        at(EAST).start(name);
        Await.until(
                "it to read the file", PATIENCE, () -> Await.unless(status(name).answered(), "it is starting"));
        Files.writeString(file, whole);
    }

    /** Meanwhile it starts again whatever stops, as a service manager would. */
    void startUntilReady(String site) {
        at(site).cluster().awaitReady(nodesOf(site), PATIENCE, () -> start(site));
    }

    /** The same for all places at once, since a venue with an arbiter is founded only with all of them. */
    void startAllUntilReady() {
        at(EAST).cluster()
                .awaitReady(
                        at(EAST).config().nodes(),
                        PATIENCE,
                        () -> sites.keySet().forEach(this::start));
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
        linksToNorth.values().forEach(LongLink::close);
    }
}
