package meridian.operator.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import meridian.operator.OperatorException;
import meridian.operator.cluster.Await;
import meridian.operator.cluster.Cluster;
import meridian.operator.keys.KeyMaker;
import meridian.operator.venue.MasterKeyFile;
import meridian.operator.venue.Passwords;
import meridian.operator.venue.Venue;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.admin.AdminClient;
import meridian.platform.config.ClusterFile;
import meridian.platform.config.ClusterId;
import meridian.platform.config.ClusterLayout;
import meridian.platform.config.DatabaseFile;
import meridian.platform.config.FreePorts;
import meridian.platform.disk.DirectoryInUse;
import meridian.protocol.Credential;

/**
 * A cluster on this machine, each node in a process of its own. Its directory holds {@code cluster.toml}, the
 * passwords, {@code logs/}, {@code run/} and one directory for each node. Any thread may act on any node.
 */
public final class LocalCluster implements AutoCloseable {
    public static final String CLUSTER_FILE = "cluster.toml";

    private static final String INDEX_FEED = "index-feed";
    private static final String SIMULATE = "simulate";
    private static final String WEB = "web";
    private static final Duration PORT_RELEASE_TIMEOUT = Duration.ofSeconds(10);

    private final Path directory;
    private final Cluster cluster;
    private final Function<NodeConfig, Launch> firstLaunch;
    private final Map<String, LocalProcess> processes = new LinkedHashMap<>();
    private final Thread orphanGuard = new Thread(this::killSupervised, "orphan-guard");

    /** Writes the files of a new cluster, with a new operator password. Nothing runs before {@link #form}. */
    public static LocalCluster create(ClusterLayout layout, Function<NodeConfig, Launch> firstLaunch) {
        Path file = layout.directory().resolve(CLUSTER_FILE);
        if (Files.exists(file)) {
            throw new OperatorException(layout.directory() + " already holds a cluster");
        }
        String password = Credential.newPassword();
        ClusterConfig config = layout.operatorCredential(HexFormat.of().formatHex(Credential.slowOf(password)))
                .build()
                .withId(ClusterId.random());
        try {
            new ClusterFiles(layout.directory(), config).reserve();
            Passwords.beside(file).put(Passwords.FIRST_OPERATOR, password);
            MasterKeyFile.beside(file).create();
            if (config.keys().isPresent()) {
                KeyMaker.makeMissing(config, List.of(AdminClient.operatorName()));
            }
            adopt(layout.directory(), config);
        } catch (IOException e) {
            throw new OperatorException("cannot write " + file + ": " + e, e);
        }
        return new LocalCluster(layout.directory(), firstLaunch);
    }

    /** Writes the files by which a directory is a local cluster's. The nodes' own directories may be there already, as after a restore. */
    public static void adopt(Path directory, ClusterConfig config) throws IOException {
        Path file = directory.resolve(CLUSTER_FILE);
        Files.createDirectories(directory.resolve("run"));
        for (NodeConfig history : config.nodes(NodeRole.HISTORY)) {
            Files.writeString(DatabaseFile.beside(file), "file = \"" + history.name() + "/history.db\"\n");
        }
        ClusterFile.write(config, file);
    }

    /** An existing cluster, running or not. A node starts as it last did, or else as {@code firstLaunch} says. */
    public static LocalCluster attach(Path directory, Function<NodeConfig, Launch> firstLaunch) {
        return new LocalCluster(directory, firstLaunch);
    }

    private LocalCluster(Path directory, Function<NodeConfig, Launch> firstLaunch) {
        this.directory = Directories.real(directory); // A process is known by the path that it was given.
        this.cluster = new Cluster(ClusterFile.read(clusterFile()));
        this.firstLaunch = firstLaunch;
        String file = clusterFile().toString();
        for (NodeConfig node : config().nodes()) {
            processes.put(
                    node.name(),
                    new LocalProcess(
                            directory, node.name(), List.of("node", node.name(), "--cluster", file), JvmKind.of(node)));
        }
        for (String command : List.of(INDEX_FEED, SIMULATE, WEB)) {
            processes.put(
                    command,
                    new LocalProcess(
                            directory,
                            command,
                            List.of(command, "--cluster", file),
                            command.equals(WEB) ? JvmKind.WEB : JvmKind.TOOL));
        }
        Runtime.getRuntime().addShutdownHook(orphanGuard);
    }

    public Path directory() {
        return directory;
    }

    public Path clusterFile() {
        return directory.resolve(CLUSTER_FILE);
    }

    public ClusterConfig config() {
        return cluster.config();
    }

    /** Status, the leader, actions and faults. */
    public Cluster cluster() {
        return cluster;
    }

    public Passwords passwords() {
        return Passwords.beside(clusterFile());
    }

    /** Through the first operator's session. */
    public Venue venue() {
        return new Venue(cluster, passwords(), Passwords.FIRST_OPERATOR);
    }

    /** To kill, stop, pause or resume a node, or find its log and process ID. */
    public LocalProcess process(String name) {
        return processes.get(cluster.node(name).name());
    }

    /** The simulator that keeps the example venue's index prices fresh. */
    public LocalProcess indexFeed() {
        return processes.get(INDEX_FEED);
    }

    /** The example venue's simulated traders. */
    public LocalProcess traders() {
        return processes.get(SIMULATE);
    }

    public LocalProcess web() {
        return processes.get(WEB);
    }

    /** The first start of a new cluster: every node but those left off. Follow it with {@link #awaitReady}. */
    public void form(Set<String> leftOff) {
        for (NodeConfig node : config().nodes()) {
            if (!leftOff.contains(node.name())) {
                markIfFounder(node);
                start(node, firstLaunch.apply(node));
            }
        }
    }

    private void markIfFounder(NodeConfig node) {
        try {
            if (node.has(NodeRole.SEQUENCER)) {
                ClusterId.markFounder(node.directory(), config().id());
            }
        } catch (IOException e) {
            throw new OperatorException("cannot write to " + node.directory() + ": " + e, e);
        }
    }

    /** Starts a node that is not running, and returns without waiting for it. */
    public void start(String name) {
        start(cluster.node(name), launchOf(name));
    }

    public void start(String name, Distribution distribution) {
        start(cluster.node(name), launchOf(name).with(distribution));
    }

    /** Kills a node and empties its disk. */
    public void wipe(String name) {
        process(name).kill();
        Directories.delete(cluster.node(name).directory());
    }

    public List<NodeConfig> running() {
        return config().nodes().stream()
                .filter(node -> process(node.name()).isAlive())
                .toList();
    }

    /** Waits for every node that has ever been started. */
    public void awaitReady(Duration timeout) {
        awaitReady(
                config().nodes().stream()
                        .filter(node -> process(node.name()).launch().isPresent())
                        .toList(),
                timeout);
    }

    /** Fails at once, quoting its log, if one of the nodes is not running. */
    public void awaitReady(Collection<NodeConfig> nodes, Duration timeout) {
        awaitReady(nodes, timeout, awaited -> {});
    }

    public void awaitReady(Collection<NodeConfig> nodes, Duration timeout, Consumer<String> notices) {
        cluster.awaitReady(nodes, timeout, () -> requireRunning(nodes), notices);
    }

    /** Stops every process: those that serve clients first, the sequencers last. */
    public void stop() {
        web().stop();
        traders().stop();
        indexFeed().stop();
        stopTogether(config().frontEnds());
        stopTogether(config().replicas());
        stopTogether(config().nodes());
        requireStopped();
    }

    /** Kills every process and deletes the cluster's files, leaving any others that share its directory. */
    public void erase() {
        ClusterFiles files = new ClusterFiles(directory, config());
        files.requireAllInside();
        stopTogether(config().nodes(NodeRole.RELAY)); // Killed, they would leave their shared memory behind.
        kill(processes.values());
        requireStopped();
        files.delete();
    }

    /** Kills the processes that are not detached. The files stay. */
    @Override
    public void close() {
        killSupervised();
        try {
            Runtime.getRuntime().removeShutdownHook(orphanGuard);
        } catch (IllegalStateException alreadyShuttingDown) {
            return;
        }
    }

    /** The launcher keeps only its last few builds, so the one that a node ran long ago may be gone. */
    private Launch launchOf(String name) {
        Launch first = firstLaunch.apply(cluster.node(name));
        Launch last = process(name).launch().orElse(first);
        return last.distribution().exists() ? last : last.with(first.distribution());
    }

    private void start(NodeConfig node, Launch launch) {
        LocalProcess process = process(node.name());
        if (!process.isAlive()) {
            // The kernel may still be taking the last process apart.
            Await.until(
                    "the ports of " + node.name(),
                    PORT_RELEASE_TIMEOUT,
                    () -> Await.unless(
                            FreePorts.areFree(node.port(), node.portCount()),
                            "another process has one from " + node.port() + " on"));
        }
        List<String> arguments = new ArrayList<>();

        if (launch.faultInjection()) {
            arguments.add("--fault-injection");
        }
        process.start(launch, arguments);
    }

    private void requireRunning(Collection<NodeConfig> nodes) {
        for (NodeConfig node : nodes) {
            LocalProcess process = process(node.name());
            if (!process.isAlive()) {
                throw new OperatorException(
                        node.name() + " is not running. " + process.log() + " ends:\n" + process.lastWords());
            }
        }
    }

    private void requireStopped() {
        for (NodeConfig node : config().nodes()) {
            if (DirectoryInUse.isMarked(node.directory())) {
                throw new OperatorException(node.name() + " is still running in " + node.directory()
                        + ". It was started by hand, or before that directory was moved; stop its process");
            }
        }
    }

    private void stopTogether(List<NodeConfig> nodes) {
        nodes.forEach(node -> process(node.name()).handle().ifPresent(ProcessHandle::destroy));
        nodes.forEach(node -> process(node.name()).stop());
    }

    /** A supervised node notices by itself that this process has gone, but not while it is paused. */
    private void killSupervised() {
        kill(processes.values().stream().filter(LocalProcess::isSupervisedChild).toList());
    }

    private static void kill(Collection<LocalProcess> doomed) {
        doomed.forEach(process -> process.handle().ifPresent(ProcessHandle::destroyForcibly));
        doomed.forEach(LocalProcess::kill);
    }
}
