package meridian.harness.fault;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import meridian.harness.load.RunClock;
import meridian.harness.watch.Findings;
import meridian.harness.watch.Monitor;
import meridian.harness.watch.Monitor.Fence;
import meridian.harness.watch.Testbed;
import meridian.harness.workload.Fault;
import meridian.operator.cluster.Await;
import meridian.operator.cluster.NodeStatus;
import meridian.platform.NodeConfig;

/** Damages a node's memory, and waits for it to be fenced and rebuilt. Each corruption explains one fence. */
final class Corruptions {
    private static final long DETECTION_PATIENCE_NANOS = Duration.ofSeconds(60).toNanos();
    private static final Duration LOOK_INTERVAL = Duration.ofMillis(100);
    private static final long CLOCK_TOLERANCE_MILLIS = 100;

    private final Testbed testbed;
    private final Monitor monitor;
    private final Victims victims;
    private final Recovery recovery;
    private final long seed;
    private final Map<Fence, Long> detectionMillis = new ConcurrentHashMap<>();

    Corruptions(Testbed testbed, Monitor monitor, Victims victims, Recovery recovery, long seed) {
        this.testbed = testbed;
        this.monitor = monitor;
        this.victims = victims;
        this.recovery = recovery;
        this.seed = seed;
    }

    FaultOutcome run(Fault fault) {
        NodeStatus victim = victims.claim(fault).get(0);
        NodeConfig node = victim.node();
        long beganNanos = RunClock.now();
        try {
            testbed.cluster().fault(node, "corrupt", Map.of("seed", damageSeed(fault)));
            testbed.enable(node);
            awaitFence(victim, beganNanos);
            long fencedNanos = RunClock.now();
            long head = testbed.head();
            recovery.await(node, head + 1);
            long messagesBehind = Math.max(0, head - victim.sequence());
            return FaultOutcome.overNow(fault, List.of(node.name()), beganNanos, fencedNanos, messagesBehind);
        } finally {
            testbed.enable(node);
            victims.release(node, fault);
        }
    }

    OptionalLong detectionMillis(Fence fence) {
        return detectionMillis.containsKey(fence) ? OptionalLong.of(detectionMillis.get(fence)) : OptionalLong.empty();
    }

    /** Differs from one fault of a run to the next, and is the same when the run is repeated. */
    private long damageSeed(Fault fault) {
        return seed * 1_000_003 + Math.round(fault.atS() * 1_000);
    }

    private void awaitFence(NodeStatus victim, long beganNanos) {
        long beganMillis = Duration.ofNanos(beganNanos).toMillis();
        for (; RunClock.now() - beganNanos < DETECTION_PATIENCE_NANOS; Await.pause(LOOK_INTERVAL)) {
            NodeStatus status = monitor.note(testbed.cluster().status(victim.node()));
            Optional<Fence> fence = monitor.fences().stream()
                    .filter(known -> known.replica().equals(victim.name()))
                    .filter(known -> !detectionMillis.containsKey(known))
                    .filter(known -> known.epochMillis() >= beganMillis - CLOCK_TOLERANCE_MILLIS)
                    .findFirst();
            if (fence.isPresent()) {
                detectionMillis.put(fence.get(), Math.max(0, fence.get().epochMillis() - beganMillis));
                return;
            }
            if (status.answered() && status.number("pid") != victim.number("pid")) {
                return; // Another fault has killed it, and the damage with it.
            }
        }
        testbed.violation(Findings.Kind.NOT_FENCED, victim.name() + " was corrupted and never fenced");
    }
}
