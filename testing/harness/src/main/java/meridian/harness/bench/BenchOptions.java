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

    // Keeps logs to study a run that passed; there is no gain to measure, and no journal entry. It is off because a
    // failed run keeps its logs anyway, and the rest would pile up. Turn it on to compare two runs.
    @Option(names = "--keep", description = "Keep the nodes' logs and the sequence even if the run passes.")
    boolean keep;

    // Ends a long run sooner: at peak the check otherwise takes nearly as long again as the phases. It is off because
    // the
    // checker then takes processors from the venue. Turn it on where the benchmark has a machine of its own
    // (journal/550).
    @Option(names = "--check-meanwhile", description = "Let the checker work during the phases too.")
    boolean checkMeanwhile;

    // Tests the venue as it is deployed; it gains no speed. It is off because one machine cannot carry both ends of TLS
    // at peak: failover.toml then had 398,855 late outcomes. Turn it on to test handshakes, keys and moves
    // (journal/032, journal/bugs/P3).
    @Option(names = "--tls", description = "Give the cluster keys, so that clients and nodes use TLS.")
    boolean tls;

    // Spread lets each role fail or restart alone; no gain in speed was found. It is off because it runs 13 copies of
    // the core against 5, and in one run at peak its p99 was 1,163 ms against 344. Choose it when the roles have
    // machines of their own, or to test that layout (journal/160).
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

    @Option(
            names = "--from-release",
            paramLabel = "DIR",
            description = "Start the cluster on this unpacked release. A 'roll' then goes from that to this build.")
    Path fromRelease;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting of the cluster file.")
    public Map<Setting, Long> settings = new LinkedHashMap<>();

    @Option(
            names = "--cluster",
            paramLabel = "FILE",
            description =
                    "Use this running, empty cluster, with its passwords file beside it, instead of starting one.")
    Path cluster;

    @Option(
            names = "--machines",
            paramLabel = "FILE",
            description = "Run the venue and the load on these machines, by ssh. See docs/bench.md.")
    Path machines;

    @Option(
            names = "--pack",
            paramLabel = "DIR",
            description =
                    "With --machines, where there is no ssh: only write what they need here, and say how to run it.")
    Path pack;

    @Option(
            names = "--outages",
            paramLabel = "FILE",
            description =
                    "When faults from outside left the cluster without a quorum: lines of 'FROM TO', in seconds since the Unix epoch. 'FROM TO NODE' says when one risk replica was under a fault. Read after the phases.")
    Path outages;

    @Option(
            names = "--faults",
            paramLabel = "FILE",
            description =
                    "Leave the workload's faults to be made from outside. The file has a line for each, with the time at which it began, in seconds since the Unix epoch. Read after the phases.")
    Path faults;

    @Option(
            names = "--start-at",
            paramLabel = "SECONDS",
            description =
                    "Begin the phases at this time, in seconds since the Unix epoch. Default: once the books are filled.")
    Long startAt;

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
