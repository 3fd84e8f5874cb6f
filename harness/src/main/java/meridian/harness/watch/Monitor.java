package meridian.harness.watch;

import com.fasterxml.jackson.databind.JsonNode;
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
import meridian.harness.load.RunClock;
import meridian.operator.cluster.NodeStatus;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;

/** Looks at the cluster twice a second, for elections, fences, crashes and what its processes use. */
public final class Monitor implements AutoCloseable {
    private static final long INTERVAL_MILLIS = 500;
    /** Replicas remember their fences, so they need not be disturbed as often as sequencers. */
    private static final int LOOKS_PER_REPLICA_LOOK = 4;

    public record Fence(String replica, long firstDivergentSequence, long epochMillis, String reason) {}

    private final Testbed testbed;
    private final List<ProcessHandle> load;
    private final ScheduledExecutorService timers = Executors.newScheduledThreadPool(2);
    private final Usage usage = new Usage();
    private final Map<NodeConfig, ProcessHandle> lastSeen = new HashMap<>();
    private final Set<Long> ledTerms = ConcurrentHashMap.newKeySet();
    private final Set<Fence> fences = new CopyOnWriteArraySet<>();

    private volatile LongPredicate isMeasured = nanos -> false;
    private long sampledNanos = RunClock.now();
    private long measuredNanos;
    private int looks;

    public Monitor(Testbed testbed, List<ProcessHandle> load) {
        this.testbed = testbed;
        this.load = load;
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
        return usage.cpuCores(measuredNanos);
    }

    public synchronized Map<String, Long> maxRssMb() {
        return usage.maxRssMb();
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
            if (before != null && !before.equals(process) && !testbed.isDoomed(before)) {
                testbed.violation(node.name() + " ended by itself; its log ends:\n"
                        + testbed.processes().process(node.name()).lastWords());
            }
            if (process != null) {
                usage.sample(node.role().label(), process, measured);
            }
        }
        load.forEach(process -> usage.sample("load", process, measured));
        usage.sample("bench", ProcessHandle.current(), measured);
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
