package meridian.harness.bench;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import meridian.harness.fault.DeclaredOutages;
import meridian.harness.load.LoadGenerator;
import meridian.harness.load.RunClock;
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
import meridian.operator.local.Layout;
import meridian.operator.local.LocalCluster;
import meridian.operator.venue.Passwords;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterFile;
import meridian.platform.config.ClusterLayout;
import org.slf4j.LoggerFactory;

/** Provides a {@link Run} with a cluster and load processes, and publishes its report. */
public final class Bench {
    private static final Duration START_PATIENCE = Duration.ofMinutes(3);

    private final Workload workload;
    private final BenchOptions options;
    private final PrintStream out;
    private final Sizing sizing;

    public Bench(Workload workload, BenchOptions options, PrintStream out) {
        if (options.layout == Layout.COMPACT && workload.replicas() > 0) {
            throw new OperatorException("a workload with 'replicas' needs the spread layout");
        }
        if (options.faults != null && workload.has(Fault.Action.CORRUPT_STATE)) {
            throw new OperatorException(
                    "corrupt_state cannot be left to --faults: only a replica that the benchmark has corrupted may be fenced");
        }
        this.workload = workload;
        this.options = options;
        this.out = out;
        sizing = new Sizing(
                workload, options.cores == 0 ? Runtime.getRuntime().availableProcessors() : options.cores, options.tls);
    }

    public Report run() throws Exception {
        RunClock.setByWallClock();
        LoggerFactory.getILoggerFactory(); // Or the threads that come to start it at once would make it complain.
        try (Workspace workspace = new Workspace(options.data, workload)) {
            progress("running " + workload.name() + "; the logs are in " + workspace.logs());
            int schedules = options.loadProcesses == 0
                    ? sizing.schedules()
                    : Math.min(options.loadProcesses, workload.sessions());
            int shares = options.loadProcesses == 0 && options.loadPort == 0 ? sizing.loadShares() : schedules;
            Path clusterFile = options.cluster;
            // First, since a new cluster is refused where there are logs already.
            LocalCluster local = clusterFile == null ? makeCluster(workspace) : null;
            Files.writeString(
                    Files.createDirectories(workspace.logs()).resolve("workload.toml"), WorkloadFile.format(workload));
            Testbed testbed;
            if (local != null) {
                start(local);
                clusterFile = local.clusterFile();
                testbed = new Testbed(local.cluster(), local);
            } else {
                testbed = new Testbed(new Cluster(ClusterFile.read(clusterFile)), null);
            }
            RunClock.setByWallClock(); // Again, since a cluster takes long to start.
            progress("the console is at " + Console.address(testbed.cluster().config()));
            if (options.loadPort != 0) {
                progress("waiting for " + (shares + sizing.subscriberShares() + sizing.audienceShares())
                        + " load processes");
            }
            LoadGenerator load = workspace.hosts(new LoadGenerator(
                    schedules,
                    shares,
                    sizing.subscriberShares(),
                    sizing.audienceShares(),
                    sizing.sharesPerLoadProcess(shares),
                    options.loadPort,
                    sizing.compilerFlags(),
                    sizing.needsWarmUp(),
                    workspace.evidence(),
                    workspace.logs()));
            String operatorPassword = Passwords.beside(clusterFile).of(Market.OPERATOR_SESSION);
            Report report = new Run(
                            workload,
                            workspace,
                            testbed,
                            load,
                            new DeclaredOutages(options.outages),
                            options.faults,
                            this::progress)
                    .perform(operatorPassword, Setup.of(testbed.cluster().config(), this::unusualFlags));
            publish(report, workspace);
            return report;
        }
    }

    private LocalCluster makeCluster(Workspace workspace) {
        ClusterLayout cluster = sizing.cluster(layout(), workspace.directory()).basePort(options.basePort);
        if (options.gateways != 0) {
            cluster.nodes(NodeRole.ORDERS, options.gateways);
        }
        options.settings.forEach(cluster::set);
        if (options.tls) {
            cluster.withKeys();
        }
        return workspace.hosts(LocalCluster.create(cluster, sizing::launch));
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
        out.println();
        out.println(Summary.of(report));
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
