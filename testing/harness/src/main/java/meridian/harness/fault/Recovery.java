package meridian.harness.fault;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import meridian.harness.load.RunClock;
import meridian.harness.watch.Findings;
import meridian.harness.watch.Monitor;
import meridian.harness.watch.Testbed;
import meridian.operator.cluster.Await;
import meridian.operator.cluster.NodeStatus;
import meridian.platform.NodeConfig;

/** Watches a node come back. */
final class Recovery {
    private static final Duration LOOK_INTERVAL = Duration.ofMillis(50);
    /** For a node that gets no further, while no other fault stands in its way. */
    private static final long PATIENCE_NANOS = Duration.ofSeconds(90).toNanos();

    private final Testbed testbed;
    private final Monitor monitor;
    private final AtomicInteger nodesDueBack = new AtomicInteger();

    Recovery(Testbed testbed, Monitor monitor) {
        this.testbed = testbed;
        this.monitor = monitor;
    }

    /** Lets a fault run its time. Others' recoveries may depend on its end, so their patience starts only then. */
    void holdUntil(long nanos) throws InterruptedException {
        nodesDueBack.incrementAndGet();
        RunClock.sleepUntil(nanos);
        nodesDueBack.decrementAndGet();
    }

    /** Returns when the node is ready and has the given record, unless it is a front end and keeps none, or has been reported for not getting there. */
    void await(NodeConfig node, long sequence) {
        long leastBehind = Long.MAX_VALUE;
        for (long progressNanos = RunClock.now(); ; Await.pause(LOOK_INTERVAL)) {
            NodeStatus status = monitor.note(testbed.cluster().status(node));
            if (status.ready() && (node.isFrontEnd() || status.sequence() >= sequence)) {
                return;
            }
            long behind = Math.max(sequence, status.number("head")) - status.sequence();
            if (behind < leastBehind || nodesDueBack.get() > 0) {
                leastBehind = Math.min(behind, leastBehind);
                progressNanos = RunClock.now();
            } else if (RunClock.now() - progressNanos > PATIENCE_NANOS) {
                testbed.violation(
                        Findings.Kind.NOT_RECOVERED,
                        node.name() + " did not recover: "
                                + status.whyNotReady().orElse(behind + " behind"));
                return;
            }
        }
    }
}
