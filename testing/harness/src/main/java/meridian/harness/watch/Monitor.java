package meridian.harness.watch;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import meridian.harness.load.Delay;
import meridian.harness.load.RunClock;
import meridian.operator.cluster.NodeStatus;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.node.ProcessorTime;

/** Looks at the cluster twice a second, for elections, fences, crashes and what its processes use. */
public final class Monitor implements AutoCloseable {
    private static final long INTERVAL_MILLIS = 500;
    /** Replicas remember their fences, so they need not be disturbed as often as sequencers. */
    private static final int LOOKS_PER_REPLICA_LOOK = 4;

    private static final long RISK_INTERVAL_MILLIS = 250;
    private static final long THREADS_INTERVAL_MILLIS = 1_000;

    public record Fence(String replica, long firstDivergentSequence, long epochMillis, String reason) {}

    private final Testbed testbed;
    private final List<ProcessHandle> load;
    private final ScheduledExecutorService timers;
    private final ThreadUsage threads = new ThreadUsage();
    private final List<RiskWatch> riskWatches = new ArrayList<>();
    private final Usage usage = new Usage();
    private final Map<NodeConfig, ProcessHandle> lastSeen = new HashMap<>();
    private final Set<Long> ledTerms = ConcurrentHashMap.newKeySet();
    private final Set<Fence> fences = new CopyOnWriteArraySet<>();

    private volatile LongPredicate isMeasured = nanos -> false;
    private long sampledNanos = RunClock.now();
    private long measuredNanos;
    private long threadsSampledNanos = RunClock.now();
    private int looks;

    public Monitor(Testbed testbed, List<ProcessHandle> load) {
        this.testbed = testbed;
        this.load = load;
        List<NodeConfig> risk = testbed.cluster().config().nodes(NodeRole.RISK);
        // A thread for each task, so that a node that does not answer holds up no other look.
        timers = Executors.newScheduledThreadPool(3 + risk.size());
        risk.forEach(this::watchRisk);
        timers.scheduleWithFixedDelay(this::sampleThreads, 0, THREADS_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        timers.scheduleAtFixedRate(this::sampleProcesses, 0, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        timers.scheduleWithFixedDelay(this::askNodes, 0, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Elections count from here, and processor time whenever the predicate holds for the {@link RunClock}. */
    public void startCounting(LongPredicate measured) {
        ledTerms.clear();
        testbed.cluster().leader().ifPresent(this::note);
        isMeasured = measured;
    }

    /** Takes in a status that somebody else asked for. */
    public NodeStatus note(NodeStatus status) {
        if (status.leads()) {
            ledTerms.add(status.number("term"));
        }
        for (JsonNode fence : status.json().path("fences")) {
            fences.add(new Fence(
                    status.name(),
                    fence.path("first_divergent_seq").asLong(),
                    fence.path("at_ms").asLong(),
                    fence.path("reason").asText()));
        }
        return status;
    }

    public int elections() {
        return Math.max(0, ledTerms.size() - 1);
    }

    public List<Fence> fences() {
        return List.copyOf(fences);
    }

    public synchronized Map<String, Double> cpuCores() {
        return threads.shareOut(usage.cpuCores(measuredNanos));
    }

    public synchronized Map<String, Long> maxRssMb() {
        return usage.maxRssMb();
    }

    /** All of the venue's processes. Those on other machines have only their own word for it. */
    public synchronized double venueCores() {
        return testbed.isLocal() ? usage.coresWithout(Set.of("load", "bench"), measuredNanos) : threads.cores();
    }

    public Map<String, ThreadUsage.Busiest> busiestThreads() {
        return threads.busiestByRole();
    }

    /** Whatever the cause, faults included. */
    public List<Delay> riskDelays() {
        return riskWatches.stream().flatMap(watch -> watch.delays().stream()).toList();
    }

    private void watchRisk(NodeConfig node) {
        RiskWatch watch = new RiskWatch(node.name(), RunClock.now());
        riskWatches.add(watch);
        Runnable look = () -> {
            long askedNanos = RunClock.now();
            watch.onStatus(testbed.cluster().status(node), askedNanos);
        };
        timers.scheduleWithFixedDelay(look, 0, RISK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void sampleThreads() {
        long nowNanos = RunClock.now();
        boolean measured = isMeasured.test(threadsSampledNanos + (nowNanos - threadsSampledNanos) / 2);
        threadsSampledNanos = nowNanos;
        for (NodeConfig node : testbed.enabled()) {
            testbed.cluster()
                    .view(node, ProcessorTime.VIEW, ProcessorTime.class)
                    .ifPresent(time -> threads.sample(node, time, measured));
        }
    }

    private void askNodes() {
        boolean all = looks++ % LOOKS_PER_REPLICA_LOOK == 0;
        ask(all ? testbed.enabled() : testbed.enabled(NodeRole.SEQUENCER));
    }

    private void ask(List<NodeConfig> nodes) {
        testbed.cluster().statuses(nodes).forEach(this::note);
    }

    private synchronized void sampleProcesses() {
        if (timers.isShutdown()) {
            return;
        }
        long nowNanos = RunClock.now();
        boolean measured = isMeasured.test(sampledNanos + (nowNanos - sampledNanos) / 2);
        measuredNanos += measured ? nowNanos - sampledNanos : 0;
        sampledNanos = nowNanos;
        for (NodeConfig node : testbed.cluster().config().nodes()) {
            ProcessHandle process = testbed.process(node).orElse(null);
            ProcessHandle before = lastSeen.put(node, process);
            if (before != null && !before.equals(process) && !testbed.isDoomed(node, before)) {
                testbed.violation(
                        Findings.Kind.PROCESS_ENDED,
                        node.name() + " ended by itself; its log ends:\n"
                                + testbed.processes().process(node.name()).lastWords());
            }
            if (process != null) {
                usage.sample(node.roles().stream().map(NodeRole::label).toList(), process, measured);
            }
        }
        load.forEach(process -> usage.sample(List.of("load"), process, measured));
        usage.sample(List.of("bench"), ProcessHandle.current(), measured);
    }

    public void lookOnceMore() {
        ask(testbed.enabled());
        sampleProcesses();
    }

    @Override
    public synchronized void close() {
        timers.shutdownNow();
    }
}
