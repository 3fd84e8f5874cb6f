package meridian.harness.fault;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import meridian.client.OperatorClient;
import meridian.harness.load.RunClock;
import meridian.harness.traffic.Timeline;
import meridian.harness.watch.Findings;
import meridian.harness.watch.Monitor;
import meridian.harness.watch.Testbed;
import meridian.harness.workload.Fault;
import meridian.harness.workload.Fault.Action;
import meridian.harness.workload.Workload;
import meridian.operator.cluster.NodeStatus;
import meridian.platform.Daemons;
import meridian.platform.NodeConfig;
import meridian.reference.check.Evidence.Outage;

/** A workload's faults. Each has a thread, so that they overlap as the workload says and a slow one delays no other. */
public final class Faults implements AutoCloseable {
    private final Workload workload;
    private final Testbed testbed;
    private final Path outsideFile;
    private final Consumer<String> progress;
    private final ExecutorService threads = Executors.newCachedThreadPool(new Daemons("fault"));
    private final Health health;
    private final OldDisks oldDisks;
    private final Corruptions corruptions;
    private final Disablings disablings;
    private final Changes changes;
    private final Recovery recovery;
    private final Map<Integer, Disablings.Episode> downFromStart = new ConcurrentHashMap<>();
    private final List<Future<FaultOutcome>> outcomes = new ArrayList<>();
    private OutsideFaults outside;

    /** @param outsideFile where whoever makes the faults notes their times; null to make them here */
    public Faults(
            Workload workload,
            Testbed testbed,
            Monitor monitor,
            OperatorClient operator,
            Path outsideFile,
            Consumer<String> progress) {
        this.outsideFile = outsideFile;
        this.workload = workload;
        this.testbed = testbed;
        this.progress = progress;
        List<NodeConfig> witnesses = testbed.cluster().statuses(testbed.enabledReplicas()).stream()
                .filter(NodeStatus::witnesses)
                .map(NodeStatus::node)
                .toList();
        health = new Health(testbed.cluster().config(), witnesses);
        oldDisks = new OldDisks(testbed);
        Victims victims = new Victims(testbed, monitor, health, workload.seed());
        recovery = new Recovery(testbed, monitor);
        corruptions = new Corruptions(testbed, monitor, victims, recovery, workload.seed());
        disablings = new Disablings(testbed, victims, health, new Injuries(testbed, oldDisks), recovery, threads);
        changes = new Changes(testbed, monitor, operator, progress);
    }

    /** Which node a {@code stale_disk} will fall on is not known yet, so all of its role are copied. */
    public void copyDisks() {
        workload.faults().stream()
                .filter(fault -> fault.action() == Action.STALE_DISK && outsideFile == null)
                .flatMap(fault -> Victims.candidates(testbed, fault).stream())
                .distinct()
                .forEach(node -> {
                    oldDisks.keep(node);
                    testbed.processes().awaitReady(Duration.ofMinutes(1));
                });
    }

    public void stopThoseDownFromStart() throws Exception {
        for (int index = 0; index < workload.faults().size(); index++) {
            if (workload.faults().get(index).action() == Action.DOWN_FROM_START && outsideFile == null) {
                downFromStart.put(index, disablings.begin(workload.faults().get(index)));
            }
        }
    }

    public void schedule(long startNanos, long endNanos) {
        if (outsideFile != null) {
            outside = new OutsideFaults(outsideFile, startNanos, endNanos);
            workload.faults()
                    .forEach(fault -> progress.accept("from outside: " + fault + " is due at "
                            + OutsideFaults.seconds(startNanos + Math.round(fault.atS() * 1e9))));
            return;
        }
        for (int index = 0; index < workload.faults().size(); index++) {
            Fault fault = workload.faults().get(index);
            Disablings.Episode alreadyDown = downFromStart.get(index);
            long dueNanos = startNanos + Math.round(fault.atS() * 1e9);
            outcomes.add(threads.submit(() -> attempt(fault, dueNanos, () -> switch (fault.action()) {
                case KILL, PAUSE, ISOLATE, WIPE, STALE_DISK -> disablings.run(fault, endNanos);
                case DOWN_FROM_START -> disablings.end(alreadyDown, RunClock.now());
                case CORRUPT_STATE -> corruptions.run(fault);
                case TRANSFER -> changes.transfer(fault);
                case UPGRADE, ROLLBACK -> changes.switchRules(fault);
                case ROLL, ROLL_BACK_BINARIES -> changes.roll(fault);
                case ACTIVATE_VERSION, ROLL_BACK_VERSION, FINALISE_VERSION -> changes.switchVersion(fault);
            })));
        }
    }

    private FaultOutcome attempt(Fault fault, long dueNanos, Callable<FaultOutcome> action)
            throws InterruptedException {
        RunClock.sleepUntil(dueNanos);
        progress.accept(fault.toString());
        try {
            FaultOutcome outcome = action.call();
            progress.accept(fault + " is over"
                    + (outcome.nodes().size() == 1 ? " (" + outcome.nodes().get(0) + ")" : ""));
            return outcome;
        } catch (Exception e) {
            Throwable cause = e instanceof ExecutionException ? e.getCause() : e;
            testbed.violation(Findings.Kind.FAULT_DID_NOT_LAND, fault + " did not land: " + cause.getMessage());
            return FaultOutcome.didNotLand(fault, dueNanos);
        }
    }

    /** Waits until every fault is over. They come in the workload's order. */
    public List<FaultOutcome> outcomes() throws InterruptedException, ExecutionException {
        if (outside != null) {
            return outside.outcomes(workload.faults(), testbed.findings());
        }
        List<FaultOutcome> all = new ArrayList<>();
        for (Future<FaultOutcome> outcome : outcomes) {
            all.add(outcome.get());
        }
        return all;
    }

    /** For faults from outside, whose victims are not known. */
    public void awaitEveryReplica() {
        long head = testbed.head();
        testbed.enabledReplicas().forEach(replica -> recovery.await(replica, head));
    }

    public List<Outage> outages() {
        return health.outages();
    }

    /** For when every fault is over. */
    public LagJudge lagJudge(long startNanos, DeclaredOutages declared) throws IOException {
        List<Absence> absences = new ArrayList<>(changes.absences());
        absences.addAll(declared.absences());
        Timeline timeline = new Timeline(workload.phases());
        return new LagJudge(testbed.cluster().config(), health, timeline, startNanos, declared.read(), absences);
    }

    public List<RuleSwitch> switches() {
        return changes.switches().stream()
                .sorted(Comparator.comparingLong(RuleSwitch::sequence))
                .toList();
    }

    /** How long after its corruption a replica was fenced; empty if nothing that we did explains the fence. */
    public OptionalLong detectionMillis(Monitor.Fence fence) {
        return corruptions.detectionMillis(fence);
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }
}
