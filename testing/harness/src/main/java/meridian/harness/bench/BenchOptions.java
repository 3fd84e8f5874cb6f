package meridian.harness.bench;

import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import meridian.operator.local.Layout;
import meridian.platform.Setting;
import picocli.CommandLine.Option;

/** Where and on what a workload runs. */
public final class BenchOptions {
    @Option(names = "--report", paramLabel = "OUT.json", description = "Write the report here, and as HTML beside it.")
    public Path report;

    @Option(
            names = "--data",
            paramLabel = "DIR",
            description = "Make the run's directory in here; it must be a real disk. Default: ${DEFAULT-VALUE}")
    public Path data = Path.of(".meridian", "bench");

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description = "The first of the cluster's ports. Default: free ones.")
    int basePort;

    @Option(names = "--keep", description = "Keep the nodes' logs even if the run passes.")
    boolean keep;

    @Option(names = "--tls", description = "Give the cluster keys, so that clients and nodes use TLS.")
    boolean tls;

    @Option(
            names = "--layout",
            paramLabel = "LAYOUT",
            description =
                    "compact, or spread, which gives each role processes of its own. Default: compact, unless the workload has 'replicas'.")
    Layout layout;

    @Option(
            names = "--gateways",
            paramLabel = "N",
            description = "Front ends for orders. Default: by the workload's sessions.")
    int gateways;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting of the cluster file.")
    public Map<Setting, Long> settings = new LinkedHashMap<>();

    @Option(
            names = "--cluster",
            paramLabel = "FILE",
            description =
                    "Use this running, empty cluster, with its passwords file beside it, instead of starting one.")
    Path cluster;

    @Option(
            names = "--outages",
            paramLabel = "FILE",
            description =
                    "When faults from outside left the cluster without a quorum: lines of 'FROM TO', in seconds since the Unix epoch. 'FROM TO NODE' says when one risk replica was under a fault. Read after the phases.")
    Path outages;

    @Option(
            names = "--load-processes",
            paramLabel = "N",
            description = "Processes of traders. Default: by the workload's sessions and rate.")
    int loadProcesses;

    @Option(
            names = "--load-port",
            paramLabel = "PORT",
            description =
                    "Start no load here, but wait for N + 1 times 'meridian load HOST PORT', and for more if the workload has an audience. The port is open to all, and hands out the run's passwords.")
    int loadPort;

    @Option(
            names = "--cores",
            paramLabel = "N",
            description = "Size the run for this many cores. Default: all of them; for chaos, 4.")
    public int cores;
}
