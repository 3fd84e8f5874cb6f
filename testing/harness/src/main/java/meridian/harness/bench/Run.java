package meridian.harness.bench;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import meridian.client.OperatorClient;
import meridian.client.SessionConfig;
import meridian.harness.fault.DeclaredOutages;
import meridian.harness.fault.FaultOutcome;
import meridian.harness.fault.Faults;
import meridian.harness.fault.LagJudge;
import meridian.harness.load.Custodian;
import meridian.harness.load.FaultWindows;
import meridian.harness.load.IndexFeed;
import meridian.harness.load.LoadGenerator;
import meridian.harness.load.Measurements;
import meridian.harness.load.RunClock;
import meridian.harness.load.SlowOutcomes;
import meridian.harness.load.Step;
import meridian.harness.protocols.AnswerCheck;
import meridian.harness.protocols.Split;
import meridian.harness.protocols.WebServers;
import meridian.harness.report.Figures;
import meridian.harness.report.Report;
import meridian.harness.report.Summary;
import meridian.harness.traffic.Market;
import meridian.harness.traffic.OfflinePositions;
import meridian.harness.traffic.Opening;
import meridian.harness.traffic.Passwords;
import meridian.harness.traffic.Timeline;
import meridian.harness.watch.Findings;
import meridian.harness.watch.HostSteal;
import meridian.harness.watch.Monitor;
import meridian.harness.watch.SequenceCopy;
import meridian.harness.watch.Testbed;
import meridian.harness.workload.Workload;
import meridian.operator.OperatorException;
import meridian.operator.cluster.NodeStatus;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.net.ClusterTls;
import meridian.platform.net.NettyNetwork;
import meridian.platform.net.Network;
import meridian.platform.net.Tls;
import meridian.reference.check.Checker;
import meridian.reference.check.Evidence;
import meridian.reference.check.Evidence.HashReport;
import meridian.reference.check.Verdict;

/** One workload on one ready, empty cluster: open the market, fill it, trade through the faults, drain, and judge. */
final class Run {
    private static final Duration PATIENCE = Duration.ofMinutes(5);
    /** For steps that give up by themselves when the venue stalls. */
    private static final Duration UNLIMITED = Duration.ZERO;

    private static final long STARTING_SIGNAL_NANOS = Duration.ofMillis(500).toNanos();

    private final Split split;
    private final WebServers webServers;

    /** Its binary part. */
    private final Workload workload;

    private final Timeline timeline;
    private final Workspace workspace;
    private final Testbed testbed;
    private final LoadGenerator load;
    private final DeclaredOutages declaredOutages;
    private final BenchOptions options;
    private final Consumer<String> progress;
    private final Passwords passwords = Passwords.random();

    Run(
            Split split,
            WebServers webServers,
            Workspace workspace,
            Testbed testbed,
            LoadGenerator load,
            BenchOptions options,
            Consumer<String> progress) {
        this.options = options;
        declaredOutages = new DeclaredOutages(options.outages);
        this.split = split;
        this.webServers = webServers;
        workload = split.binary;
        this.workspace = workspace;
        this.testbed = testbed;
        this.load = load;
        this.progress = progress;
        timeline = new Timeline(workload.phases());
    }

    /** @param firstWrongRecord as in {@link Verdict} */
    record Result(Report report, OptionalLong firstWrongRecord) {}

    Result perform(String operatorPassword, Setup setup) throws Exception {
        AnswerCheck answers = new AnswerCheck(split);
        try (Checker checker = new Checker(workspace.evidence(), workload.audience() > 0, workload.accounts())
                        .showingAllTo(answers);
                SequenceCopy sequence = new SequenceCopy(this::peerNetwork, relays(), workspace.sequence(), checker)) {
            Observations seen = trade(operatorPassword, sequence);
            Summary.ofPhases(new Figures(timeline, seen.measurements()).phases())
                    .lines()
                    .forEach(phase -> progress.accept("not yet checked: " + phase));
            SlowOutcomes.describe(seen.measurements(), timeline).forEach(line -> progress.accept("slow: " + line));
            workspace.stopProcesses();
            progress.accept(
                    String.format("checking %,d records", seen.evidence().drainedThrough()));
            Verdict verdict = judge(checker, sequence, seen);
            answers.judge(load.recordings(), seen.evidence().outages(), testbed.findings());
            return new Result(seen.report(workload, setup, testbed, verdict), verdict.firstWrongRecord());
        }
    }

    /** The sequence is kept if something was wrong, and also if the checker itself fails on it. */
    private Verdict judge(Checker checker, SequenceCopy sequence, Observations seen)
            throws IOException, InterruptedException {
        boolean keeps = true;
        try {
            sequence.finishChecking();
            Verdict verdict = checker.judge(seen.evidence());
            keeps = options.keep || verdict.hasMoreThanLateness();
            return verdict;
        } finally {
            if (keeps) {
                workspace.sequence().moveTo(workspace.keptSequence());
                progress.accept("the sequence is kept in " + workspace.keptSequence());
            }
        }
    }

    private Observations trade(String operatorPassword, SequenceCopy sequence) throws Exception {
        try (Monitor monitor = new Monitor(testbed, load.processes());
                OperatorClient operator = connect(Market.OPERATOR_SESSION, operatorPassword);
                Faults faults = new Faults(workload, testbed, monitor, operator, options.faults, progress)) {
            progress.accept("opening the market");
            new Opening(workload, passwords, operator).open();
            try (IndexFeed index = new IndexFeed(workload, id -> connect(id, passwords.of(id)));
                    Custodian custodian = new Custodian(
                            workload,
                            configOf(Market.CUSTODY_SESSION, passwords.of(Market.CUSTODY_SESSION)),
                            custodyRecording())) {
                long recordedAfter = prepare(faults, webServers.start(passwords, operator));

                if (!options.checkMeanwhile) {
                    sequence.suspendChecking();
                }
                System.gc(); // Or the checker's young objects would be moved in mid-run, by a thread for every core.
                long startNanos = awaitStart();
                progress.accept("trading for " + workload.seconds() + " s");
                index.startTimeline(startNanos);
                custodian.startTimeline(startNanos);
                webServers.measure(timeline, startNanos);
                monitor.startCounting(nanos -> timeline.isMeasured(nanos - startNanos));
                faults.schedule(startNanos, startNanos + timeline.endNanos());
                var openings = PhaseOpenings.start(workload, operator, startNanos);
                long stolenBefore = HostSteal.millis();
                load.perform(Step.RUN, startNanos, PATIENCE.plusNanos(10 * timeline.endNanos()));
                long stolenMillis = HostSteal.millis() - stolenBefore;
                openings.get(PATIENCE.toSeconds(), TimeUnit.SECONDS);
                List<FaultOutcome> outcomes = faults.outcomes();
                if (declaredOutages.file() != null || options.faults != null) {
                    faults.awaitEveryReplica();
                }

                Map<String, Long> withdrawals = custodian.finish();
                long drainedThrough = drain();
                List<HashReport> hashes = finalHashes();
                faults.switches().forEach(change -> hashes.addAll(change.hashes()));
                monitor.lookOnceMore();
                Measurements measurements = load.finish(new FaultWindows(outcomes.stream()
                        .filter(FaultOutcome::landed)
                        .map(outcome -> (outcome.beganNanos() - startNanos) / 1_000_000)
                        .toList()));
                sequence.copyThrough(testbed.head());
                Set<Integer> unrecorded = new HashSet<>(Market.priceFeeds(workload));
                unrecorded.add(Market.OPERATOR_SESSION);
                new OfflinePositions(workload).sessionIds().forEach(unrecorded::add);
                unrecorded.add(Market.CUSTODY_SESSION); // Like them, it leaves before the drain.
                unrecorded.addAll(split.sessionIds());
                var outages = new ArrayList<>(faults.outages());
                outages.addAll(declaredOutages.read());
                List<Path> recordings = new ArrayList<>(load.recordings());
                if (workload.hasWithdrawals()) {
                    recordings.add(custodyRecording());
                }
                var evidence = new Evidence(recordings, recordedAfter, drainedThrough, unrecorded, hashes, outages);
                LagJudge lagJudge = faults.lagJudge(startNanos, declaredOutages);
                return new Observations(
                        evidence,
                        measurements,
                        monitor,
                        faults,
                        outcomes,
                        lagJudge,
                        startNanos,
                        webServers.cores(),
                        stolenMillis,
                        withdrawals);
            }
        }
    }

    /** Returns when the phases are to begin, which is in a moment. */
    private long awaitStart() throws InterruptedException {
        long soonestNanos = RunClock.now() + STARTING_SIGNAL_NANOS;
        long startNanos = options.startAt == null ? soonestNanos : TimeUnit.SECONDS.toNanos(options.startAt);
        if (startNanos < soonestNanos) {
            throw new OperatorException("the books were filled "
                    + (1 + TimeUnit.NANOSECONDS.toSeconds(soonestNanos - startNanos)) + " s too late for --start-at");
        }
        RunClock.sleepUntil(startNanos - STARTING_SIGNAL_NANOS);
        return startNanos;
    }

    /** Returns the number up to which the sequence is unrecorded history. */
    private long prepare(Faults faults, List<InetSocketAddress> webAddresses) throws Exception {
        faults.copyDisks();
        progress.accept(String.format("connecting %,d sessions", split.whole.sessions()));
        load.assign(split, passwords, testbed.cluster().config(), webAddresses);
        load.perform(Step.CONNECT, 0, PATIENCE);
        if (workload.offlinePositions() > 0) {
            progress.accept(String.format("opening %,d offline positions", workload.offlinePositions()));
            load.perform(Step.OPEN_OFFLINE_POSITIONS, 0, UNLIMITED);
        }
        progress.accept(String.format("placing %,d orders", workload.restingOrders()));
        load.perform(Step.OPEN_POSITIONS, 0, UNLIMITED);
        load.perform(Step.FILL_BOOKS, 0, UNLIMITED);
        faults.stopThoseDownFromStart();
        if (workload.historyMessages() > 0) {
            progress.accept(String.format("sequencing %,d messages of history", workload.historyMessages()));
            load.perform(Step.MAKE_HISTORY, 0, UNLIMITED);
        }
        load.perform(Step.WATCH, testbed.head(), UNLIMITED);
        return workload.historyMessages() == 0 ? 0 : testbed.head();
    }

    private long drain() {
        progress.accept("draining");
        load.perform(Step.AWAIT_OUTCOMES, 0, UNLIMITED);
        long head = testbed.head();
        load.perform(Step.DRAIN, head, UNLIMITED);
        return head;
    }

    /** Every replica that no fault still holds down must by now be live. */
    private List<HashReport> finalHashes() {
        List<HashReport> hashes = new ArrayList<>(testbed.hashesOfLiveReplicas(testbed.head()));
        for (NodeStatus replica : testbed.cluster().statuses(testbed.enabledReplicas())) {
            if (hashes.stream().noneMatch(hash -> hash.replica().equals(replica.name()))) {
                testbed.violation(
                        Findings.Kind.NO_FINAL_HASH,
                        replica.name() + " gave no hash at the end: "
                                + replica.whyNotReady().orElse("it is behind"));
            }
        }
        return hashes;
    }

    private OperatorClient connect(int sessionId, String password) {
        return OperatorClient.connect(configOf(sessionId, password), PATIENCE);
    }

    private Path custodyRecording() {
        return workspace.evidence().resolve("custody.recording");
    }

    private SessionConfig configOf(int sessionId, String password) {
        Tls tls = ClusterTls.forClient(testbed.cluster().config());
        var config = new SessionConfig(testbed.cluster().addresses(NodeRole.GATEWAY), sessionId, password);
        return config.over(() -> new NettyNetwork(tls));
    }

    /** Only nodes may read the stream, so on a cluster with keys this borrows the first relay's. */
    private Network peerNetwork() {
        ClusterConfig cluster = testbed.cluster().config();
        return new NettyNetwork(
                ClusterTls.forNode(cluster, cluster.nodes(NodeRole.RELAY).get(0).name()));
    }

    private List<InetSocketAddress> relays() {
        return testbed.cluster().config().nodes(NodeRole.RELAY).stream()
                .map(NodeConfig::peerAddress)
                .toList();
    }
}
