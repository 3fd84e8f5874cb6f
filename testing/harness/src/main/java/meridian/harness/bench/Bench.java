package meridian.harness.bench;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import meridian.harness.differential.Comparison;
import meridian.harness.load.LoadGenerator;
import meridian.harness.load.RunClock;
import meridian.harness.machines.Bundle;
import meridian.harness.machines.MachineList;
import meridian.harness.machines.Machines;
import meridian.harness.protocols.Split;
import meridian.harness.protocols.WebServers;
import meridian.harness.report.HtmlReport;
import meridian.harness.report.Report;
import meridian.harness.report.Summary;
import meridian.harness.traffic.Market;
import meridian.harness.watch.Testbed;
import meridian.harness.workload.Fault;
import meridian.harness.workload.Workload;
import meridian.harness.workload.WorkloadFile;
import meridian.operator.OperatorException;
import meridian.operator.cluster.Cluster;
import meridian.operator.console.Console;
import meridian.operator.local.Distribution;
import meridian.operator.local.Launch;
import meridian.operator.local.Layout;
import meridian.operator.local.LocalCluster;
import meridian.operator.venue.Passwords;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.config.ClusterFile;
import meridian.platform.config.ClusterLayout;
import org.slf4j.LoggerFactory;

/** Provides a {@link Run} with a cluster and load processes, and publishes its report. */
public final class Bench {
    private static final Duration START_PATIENCE = Duration.ofMinutes(3);

    /** On machines of its own, the load gets all the threads that it wants. */
    private static final int AMPLE_CORES = 1024;

    /** Every layout has at least so many. */
    private static final int FRONT_ENDS_FOR_FIX = 2;

    private final Workload workload;
    private final BenchOptions options;
    private final PrintStream out;
    private final Split split;
    private final Sizing sizing;

    /** Of the binary traders' load. */
    private final Sizing loadSizing;

    /** Null unless the run is on a list of machines. */
    private final MachineList machines;

    public Bench(Workload workload, BenchOptions options, PrintStream out) {
        if (options.layout == Layout.COMPACT && workload.replicas() > 0) {
            throw new OperatorException("a workload with 'replicas' needs the spread layout");
        }
        if (options.faults != null && workload.has(Fault.Action.CORRUPT_STATE)) {
            throw new OperatorException(
                    "corrupt_state cannot be left to --faults: only a replica that the benchmark has corrupted may be fenced");
        }
        if (options.machines != null) {
            refuseOnMachines(workload, options);
        }
        split = new Split(workload);
        if (split.traders() > 0) {
            refuseWithOtherProtocols(split, options);
        }
        this.workload = workload;
        this.options = options;
        this.out = out;
        int cores = options.machines == null ? Runtime.getRuntime().availableProcessors() : AMPLE_CORES;
        sizing = new Sizing(workload, options.cores == 0 ? cores : options.cores, options.tls);
        loadSizing = new Sizing(split.binary, sizing.cores(), options.tls);
        machines = options.machines == null
                ? null
                : MachineList.read(options.machines).laidOut(layout(), workload.replicas(), sizing.spares());
    }

    private static void refuseWithOtherProtocols(Split split, BenchOptions options) {
        if (options.cluster != null || options.machines != null || options.loadPort != 0) {
            throw new OperatorException(
                    "a workload with [protocols] runs on one machine, without --cluster, --machines or --load-port");
        }
        var endsFix = EnumSet.of(
                Fault.Target.CLEARING, Fault.Target.FEEDS, Fault.Target.QUERIES, Fault.Target.ZONE, Fault.Target.ALL);
        if (split.fixTraders > 0 && split.whole.faults().stream().anyMatch(fault -> endsFix.contains(fault.target()))) {
            throw new OperatorException(
                    "the benchmark's FIX traders cannot change front ends, so no fault may hit those");
        }
    }

    private static void refuseOnMachines(Workload workload, BenchOptions options) {
        if (options.cluster != null || options.loadPort != 0 || options.gateways != 0 || options.basePort != 0) {
            throw new OperatorException(
                    "--machines takes the place of --cluster, --load-port, --gateways and --base-port");
        }
        if (workload.has(Fault.Action.STALE_DISK)) {
            throw new OperatorException("--machines cannot make the fault stale_disk");
        }
        if (!options.tls && options.pack == null && !"1".equals(System.getenv("MERIDIAN_INSECURE"))) {
            throw new OperatorException("passwords would cross the network, so give --tls, or set MERIDIAN_INSECURE=1");
        }
    }

    /** Writes the machines' bundle, and starts nothing. */
    void pack() throws IOException {
        if (machines == null || Files.exists(options.pack)) {
            throw new OperatorException("--pack needs --machines, and a directory that does not exist yet");
        }
        Bundle bundle = bundle(options.pack.toAbsolutePath().normalize());
        Files.writeString(bundle.directory().resolve(Bundle.WORKLOAD_FILE), WorkloadFile.format(workload));
        boolean rolls = workload.has(Fault.Action.ROLL);
        if (rolls) {
            out.println("Choose a TIME for the phases to begin, in seconds since the Unix epoch, a few minutes ahead.");
        }
        out.printf(
                "Copy %s to every machine. There, run './start HOST%s' in it, and keep its input open. Then run this in it on %s:%n"
                        + "MERIDIAN_INSECURE=1 meridian bench workload.toml --cluster cluster.toml --cores %d --load-processes %d --load-port %d%s%n",
                options.pack,
                rolls ? " TIME" : "",
                machines.bench(),
                sizing.cores(),
                schedules(),
                machines.loadPort(),
                rolls ? " --start-at TIME" : "");
    }

    public Report run() throws Exception {
        RunClock.setByWallClock();
        LoggerFactory.getILoggerFactory(); // Or the threads that come to start it at once would make it complain.
        try (Workspace workspace = new Workspace(options.data, workload)) {
            progress("running " + workload.name() + "; the logs are in " + workspace.logs());
            int loadPort = machines == null ? options.loadPort : machines.loadPort();
            int shares = options.loadProcesses == 0 && loadPort == 0 ? loadSizing.loadShares() : schedules();
            Path clusterFile = options.cluster;
            // First, since a new cluster is refused where there are logs already.
            LocalCluster local = clusterFile == null && machines == null ? makeCluster(workspace) : null;
            Files.writeString(
                    Files.createDirectories(workspace.logs()).resolve("workload.toml"), WorkloadFile.format(workload));
            Testbed testbed;
            if (local != null) {
                start(local);
                clusterFile = local.clusterFile();
                testbed = new Testbed(local);
            } else if (machines != null) {
                Bundle bundle = bundle(workspace.directory().resolve("bundle"));
                clusterFile = bundle.clusterFile();
                testbed = start(bundle, workspace);
            } else {
                Cluster cluster = new Cluster(ClusterFile.read(clusterFile));
                if (options.startAt != null) {
                    cluster.awaitReady(cluster.config().nodes(), START_PATIENCE, () -> {}); // All was started at once.
                }
                testbed = new Testbed(cluster, null);
            }
            RunClock.setByWallClock(); // Again, since a cluster takes long to start.
            progress("the console is at " + Console.address(testbed.cluster().config()));
            if (loadPort != 0) {
                progress("waiting for " + (shares + sizing.subscriberShares() + sizing.audienceShares())
                        + " load processes");
            }
            LoadGenerator load = workspace.hosts(new LoadGenerator(
                    schedules(),
                    shares,
                    sizing.subscriberShares(),
                    sizing.audienceShares(),
                    split.loadShares(),
                    Math.min(loadSizing.sharesPerLoadProcess(shares), split.sharesPerLoadProcess()),
                    loadPort,
                    sizing.compilerFlags(),
                    sizing.needsWarmUp(),
                    sizing.tls(),
                    workspace.evidence(),
                    workspace.logs()));
            String operatorPassword = Passwords.beside(clusterFile).of(Market.OPERATOR_SESSION);
            Run.Result result = new Run(
                            split,
                            workspace.hosts(new WebServers(split, local)),
                            workspace,
                            testbed,
                            load,
                            options,
                            this::progress)
                    .perform(operatorPassword, Setup.of(testbed.cluster().config(), this::unusualFlags));
            publish(result.report(), workspace);
            try {
                if (result.firstWrongRecord().isPresent()) {
                    explain(result.firstWrongRecord().getAsLong(), workspace);
                }
            } finally {
                out.println();
                out.println(Summary.of(result.report())); // Last, where scripts look for it.
            }
            return result.report();
        }
    }

    /** The checker keeps only digests of the model's output, so both sides' output has to be made again. */
    private void explain(long wrongRecord, Workspace workspace) throws IOException {
        progress("the earliest wrong record is %,d; giving the sequence to the core and the model up to there"
                .formatted(wrongRecord));
        String description =
                Comparison.of(workspace.keptSequence(), wrongRecord).description();
        Files.writeString(workspace.logs().resolve("first-wrong-record.txt"), description);
        out.print(description);
    }

    /** On a list of machines, each of the load's gets as many. */
    private int schedules() {
        if (options.loadProcesses != 0) {
            return Math.min(options.loadProcesses, split.binary.sessions());
        }
        if (machines == null) {
            return loadSizing.schedules();
        }
        int count = machines.load().size();
        return Math.min(count * ((sizing.loadShares() + count - 1) / count), workload.sessions());
    }

    private Bundle bundle(Path directory) throws IOException {
        Bundle bundle = new Bundle(directory, machines);
        bundle.write(
                clusterIn(directory).basePort(machines.port()).build(),
                this::launch,
                sizing.compilerFlags(),
                schedules() + sizing.subscriberShares() + sizing.audienceShares(),
                sizing.needsWarmUp());
        return bundle;
    }

    private Testbed start(Bundle bundle, Workspace workspace) throws IOException, InterruptedException {
        Cluster cluster = new Cluster(ClusterFile.read(bundle.clusterFile()));
        List<NodeConfig> nodes = cluster.config().nodes();
        progress("starting " + nodes.size() + " nodes and the load on "
                + machines.hosts().size() + " machines");
        Machines running = workspace.hosts(new Machines());
        running.start(bundle, workspace.logs());
        cluster.awaitReady(nodes, START_PATIENCE, running::requireConnected);
        return new Testbed(cluster, running);
    }

    private LocalCluster makeCluster(Workspace workspace) {
        return workspace.hosts(LocalCluster.create(clusterIn(workspace.directory()), this::launch));
    }

    private ClusterLayout clusterIn(Path directory) {
        ClusterLayout cluster = sizing.cluster(layout(), directory).basePort(options.basePort);
        if (options.gateways != 0) {
            cluster.nodes(NodeRole.ORDERS, options.gateways);
        }
        if (split.fixTraders > 0) {
            cluster.set(Setting.FIX_THREADS, split.fixThreads(FRONT_ENDS_FOR_FIX));
        }
        options.settings.forEach(cluster::set);
        if (options.tls) {
            cluster.withKeys();
        }
        return cluster;
    }

    private Launch launch(NodeConfig node) {
        Launch launch = sizing.launch(node);
        return options.fromRelease == null ? launch : launch.with(Distribution.at(options.fromRelease));
    }

    private void start(LocalCluster local) {
        progress("starting " + local.config().nodes().size() + " nodes");
        local.form(Set.of());
        local.awaitReady(START_PATIENCE);
    }

    private Layout layout() {
        if (options.layout != null) {
            return options.layout;
        }
        return workload.replicas() > 0 ? Layout.SPREAD : Layout.COMPACT;
    }

    private List<String> unusualFlags(NodeConfig node) {
        List<String> flags = new ArrayList<>();
        if (options.cluster == null) {
            flags.addAll(List.of(
                    System.getenv().getOrDefault("MERIDIAN_JVM_FLAGS", "").split("\\s+")));
            flags.addAll(sizing.launch(node).jvmFlags());
        }
        return flags;
    }

    private void publish(Report report, Workspace workspace) throws IOException {
        if (report.passed() && !options.keep) {
            workspace.dropLogs();
        } else {
            write(report, workspace.logs().resolve("report.json"));
            progress("the logs are kept in " + workspace.logs());
        }
        if (options.report != null) {
            write(report, options.report.toAbsolutePath());
        }
    }

    private static void write(Report report, Path json) throws IOException {
        Report.writeJson(report, json);
        HtmlReport.write(
                report, json.resolveSibling(json.getFileName().toString().replaceFirst("\\.json$", "") + ".html"));
    }

    private void progress(String news) {
        out.printf("%tT.%<tL  %s%n", LocalTime.now(), news);
    }
}
