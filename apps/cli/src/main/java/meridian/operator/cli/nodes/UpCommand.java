package meridian.operator.cli.nodes;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import meridian.client.query.QueryException;
import meridian.operator.OperatorException;
import meridian.operator.cli.ClusterCommand;
import meridian.operator.cluster.Await;
import meridian.operator.cluster.NodeStatus;
import meridian.operator.cluster.WaitNotices;
import meridian.operator.console.Console;
import meridian.operator.local.Distribution;
import meridian.operator.local.Jvm;
import meridian.operator.local.Launch;
import meridian.operator.local.Layout;
import meridian.operator.local.LocalCluster;
import meridian.operator.local.LocalProcess;
import meridian.operator.venue.Catalogue;
import meridian.operator.venue.ExampleVenue;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.config.ClusterLayout;
import meridian.platform.config.FreePorts;
import meridian.platform.disk.DataFormat;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.InstrumentStatus;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "up",
        description = {
            "Start a local cluster with an example venue in it.",
            "If the cluster exists, start whatever is not running; options other than --traders are then ignored."
        })
public final class UpCommand extends ClusterCommand {
    private static final int USUAL_BASE_PORT = 7400;
    /** Five copies of the stream share one disk here. */
    private static final int LOCAL_RETAIN_MB = 2_048;

    /** Sequencers and relays keep their newest segments in memory, and even an idle venue fills those in the end. */
    private static final int LOCAL_SEGMENT_MB = 16;

    private static final int USUAL_PORTS = 256;
    private static final Duration FEEDS_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration WEB_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
    private static final Set<String> FOR_A_NEW_CLUSTER = Set.of(
            "--layout",
            "--nodes",
            "--set",
            "--base-port",
            "--distribution",
            "--tls",
            "--fault-injection",
            "--two-sites",
            "--empty");

    @Spec
    private CommandSpec command;

    // Spread lets each role fail or restart alone; no gain in speed was found. It is off because it runs 13 copies of
    // the core against 5, and in one run at peak its p99 was 1,163 ms against 344. Choose it when the roles have
    // machines of their own, or to test that layout (journal/160).
    @Option(
            names = "--layout",
            paramLabel = "LAYOUT",
            description = "compact (the default), or spread, which gives each replica one role.")
    private Layout kind = Layout.COMPACT;

    @Option(
            names = "--nodes",
            split = ",",
            paramLabel = "NAME=N",
            description =
                    "How many nodes of that name. Default: 3 sequencer, 3 matching, 1 history, and 2 of each other.")
    private Map<String, Integer> counts = new LinkedHashMap<>();

    @Option(
            names = "--set",
            split = ",",
            paramLabel = "SETTING=N",
            description = "A key of the cluster file's [settings].")
    private Map<Setting, Long> settings = new LinkedHashMap<>();

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description = "0 finds free ports. Default: " + USUAL_BASE_PORT + " if free.")
    private Integer basePort;

    @Option(
            names = "--distribution",
            paramLabel = "NAME",
            description = "current (the default), previous, or an unpacked release.")
    private String distribution = "current";

    // Keeps strangers off the ports and damage off the wire. It is off because a local cluster listens only on
    // loopback, and with keys a front end took 3.0 s to start against 1.3 s. Turn it on to try out keys; a real venue
    // always has them (journal/032, journal/bugs/P20).
    @Option(names = "--tls", description = "Make keys, and speak TLS on every port.")
    private boolean tls;

    // Lets a test corrupt or isolate a node, to see it fenced or cut off; there is no gain in speed to measure. It is
    // off because whoever may use the admin port could then break the node. Turn it on for bench, chaos or a drill, and
    // never with real money (journal/090).
    @Option(names = "--fault-injection", description = "Let the admin ports corrupt and isolate nodes.")
    private boolean faultInjection;

    // Lets the venue lose a whole site with no operator and no confirmed order. It is off because it runs twice the
    // processes. Turn it on to try that out (journal/910).
    @Option(names = "--two-sites", description = "Run every node twice, at the sites east and west, with an arbiter.")
    private boolean twoSites;

    @Option(names = "--empty", description = "Leave out the example venue.")
    private boolean empty;

    // Gives the console and the feeds something to show; there is no gain to measure. It is off because the traders use
    // processors, and would trade with your own orders. Turn it on for a demonstration or a drill. No journal entry
    // weighs it (journal/180 has what a local cluster costs).
    @Option(names = "--traders", description = "Also run simulated traders, until 'down'.")
    private boolean traders;

    @Override
    public Integer call() throws IOException {
        if (!target.file().endsWith(LocalCluster.CLUSTER_FILE)) {
            throw new OperatorException(
                    "'up' takes a directory, and writes its own cluster file; 'node' runs one of yours");
        }
        boolean isNew = !Files.exists(target.file());
        try (LocalCluster cluster = isNew ? create() : resume()) {
            boolean isExample = isNew ? !empty : holdsTheExample(cluster);
            if (isExample) {
                keepWebRunning(cluster);
                keepFeedsRunning(cluster);
                if (traders) {
                    keepRunning(cluster.traders());
                }
            } else if (traders) {
                out().println("There is no example venue for simulated traders to trade on.");
            }
            describe(cluster, isExample);
            if (!isNew) {
                nameIgnoredOptions();
            }
        }
        return 0;
    }

    private void nameIgnoredOptions() {
        String ignored = command.commandLine().getParseResult().matchedOptions().stream()
                .map(OptionSpec::longestName)
                .filter(FOR_A_NEW_CLUSTER::contains)
                .distinct()
                .collect(Collectors.joining(", "));
        if (!ignored.isEmpty()) {
            out().println("Note: this cluster existed already, and is as it was made, whatever " + ignored
                    + " says. For a new one, give --cluster another directory, or first run 'down --erase'.");
        }
    }

    /** A real venue may have sessions with the example's numbers, and must never get its made-up prices. */
    private boolean holdsTheExample(LocalCluster cluster) {
        try {
            return cluster.passwords().find(ExampleVenue.PRICE_FEED).isPresent()
                    && ExampleVenue.hasSeeded(cluster.venue());
        } catch (OperatorException | QueryException e) {
            // This comes second, since release 0.5.0 started them for other venues too.
            if (cluster.indexFeed().launch().isPresent()) {
                return true;
            }
            out().println("Note: no simulated prices are started, since " + e.getMessage() + ".");
            return false;
        }
    }

    /** It waits for their first prices, so that the first order on a perpetual is not rejected. */
    private void keepFeedsRunning(LocalCluster cluster) {
        keepRunning(
                cluster.indexFeed(),
                ExampleVenue.priceFeeds(cluster.venue()).stream()
                        .map(id -> "--session=" + id)
                        .toArray(String[]::new));
        try {
            Await.until(
                    "the price feeds",
                    FEEDS_TIMEOUT,
                    () -> Catalogue.of(cluster.venue()).reference().instruments().stream()
                            .filter(book -> book.kind() == InstrumentKind.Perpetual
                                    && book.status() == InstrumentStatus.Open
                                    && (book.staleIndex() || !book.hasQuorum()))
                            .map(book -> book.symbol()
                                    + " has no index from a quorum of them, and takes only closing orders")
                            .findFirst());
        } catch (OperatorException | QueryException e) {
            out().println("Note: " + e.getMessage() + "."); // The cluster is up all the same.
        }
    }

    private static void keepWebRunning(LocalCluster cluster) throws IOException {
        if (!cluster.web().isAlive()
                && !cluster.config().nodes(NodeRole.HISTORY).isEmpty()) {
            Files.deleteIfExists(webAddressFile(cluster));
            boolean isUsual = cluster.config().nodes().get(0).port() == USUAL_BASE_PORT
                    && FreePorts.areFree(WebCommand.USUAL_PORT, 1);
            keepRunning(
                    cluster.web(),
                    "--session=" + ExampleVenue.MARKET_MAKER,
                    "--port=" + (isUsual ? WebCommand.USUAL_PORT : 0),
                    "--address-file=" + webAddressFile(cluster));
        }
    }

    private static Path webAddressFile(LocalCluster cluster) {
        return cluster.directory().resolve("run").resolve("web.address");
    }

    /** The cluster is up even without it. */
    private static String awaitWebAddress(LocalCluster cluster) {
        try {
            Await.until(
                    "the web server",
                    WEB_TIMEOUT,
                    () -> Await.unless(
                            webAddressFile(cluster).toFile().length() > 0
                                    || !cluster.web().isAlive(),
                            "it is starting"));
            return Files.readString(webAddressFile(cluster));
        } catch (OperatorException | IOException e) {
            return "not ready; see " + cluster.web().log();
        }
    }

    private static void keepRunning(LocalProcess program, String... arguments) {
        if (!program.isAlive()) {
            program.start(new Launch(Distribution.current(), Jvm.options("up"), false, true), List.of(arguments));
        }
    }

    private LocalCluster resume() throws IOException {
        LocalCluster cluster = target.localCluster();
        List<NodeConfig> running = cluster.running();
        List<NodeConfig> stopped = cluster.config().nodes().stream()
                .filter(node -> !running.contains(node))
                .toList();
        for (NodeConfig node : stopped) {
            DataFormat.check(node.directory()); // Otherwise it would be started again on the release that it last ran.
        }
        out().printf("%d nodes are running; starting %d.%n", running.size(), stopped.size());
        stopped.forEach(node -> cluster.start(node.name()));
        // The price feeds must not wait for the history's database.
        cluster.awaitReady(
                cluster.config().nodes().stream()
                        .filter(node -> !node.has(NodeRole.HISTORY))
                        .toList(),
                START_TIMEOUT,
                new WaitNotices(err()));
        return cluster;
    }

    private LocalCluster create() {
        Launch launch = new Launch(Distribution.named(distribution), Jvm.options("up"), faultInjection, true);
        LocalCluster cluster = LocalCluster.create(layout(), node -> launch);
        try {
            out().printf("Starting %d nodes in %s%n", cluster.config().nodes().size(), cluster.directory());
            cluster.form(Set.of());
            cluster.awaitReady(cluster.config().nodes(), START_TIMEOUT, new WaitNotices(err()));
            if (!empty) {
                ExampleVenue.seed(cluster.venue());
            }
            return cluster;
        } catch (RuntimeException e) {
            // Somebody else may have used it meanwhile, and been told that a deposit was saved.
            try (cluster) {
                cluster.stop();
            }
            out().printf(
                            "The cluster in %s is unfinished, and has been stopped. 'meridian down --erase' deletes it, so that 'up' can begin again.%n",
                            cluster.directory());
            throw e;
        }
    }

    private ClusterLayout layout() {
        ClusterLayout layout = kind.withTwoFrontEnds(target.file().getParent()).nodes(NodeRole.HISTORY, 1);
        layout.set(Setting.RETAIN_MB, LOCAL_RETAIN_MB).set(Setting.SEGMENT_MB, LOCAL_SEGMENT_MB);
        counts.forEach(layout::count);
        settings.forEach(layout::set);
        if (tls) {
            layout.withKeys();
        }
        if (twoSites) {
            layout.atTwoSites();
        }
        if (basePort != null) {
            return layout.basePort(basePort);
        }
        return layout.basePort(FreePorts.areFree(USUAL_BASE_PORT, USUAL_PORTS) ? USUAL_BASE_PORT : 0);
    }

    private void describe(LocalCluster cluster, boolean isExample) {
        out().println("Meridian is up.");
        out().printf("  %-11s %s%n", "console", String.join(" ", Console.addresses(cluster.config())));
        for (NodeRole role : List.of(NodeRole.ORDERS, NodeRole.FEEDS, NodeRole.QUERIES, NodeRole.CLEARING)) {
            String addresses = cluster.cluster().addresses(role).stream()
                    .map(address -> address.getHostString() + ":" + address.getPort())
                    .collect(Collectors.joining(" "));
            out().printf("  %-11s %s%n", role.label(), addresses);
        }
        if (cluster.web().launch().isPresent()) {
            out().printf("  %-11s %s%n", "web", awaitWebAddress(cluster));
        }
        out().printf("  %-11s %s%n", "passwords", cluster.passwords().file());
        for (NodeStatus history : cluster.cluster().statuses(cluster.config().nodes(NodeRole.HISTORY))) {
            history.whyNotReady().ifPresent(why -> out().printf("Note: %s is not ready: %s%n", history.name(), why));
        }
        if (isExample) {
            out().printf("%nSessions %d and %d are funded traders. Try:%n", ExampleVenue.ALICE, ExampleVenue.BOB);
            out().println("  ./meridian order buy 0.01 BTC-USD");
            out().println("  ./meridian book BTC-USD");
        }
    }
}
