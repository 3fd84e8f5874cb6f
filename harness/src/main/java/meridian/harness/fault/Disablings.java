package meridian.harness.fault;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.function.ToLongFunction;
import meridian.harness.load.RunClock;
import meridian.harness.watch.Testbed;
import meridian.harness.workload.Fault;
import meridian.operator.OperatorException;
import meridian.operator.cluster.NodeStatus;
import meridian.platform.NodeConfig;

/** Faults that take nodes out of service, and perhaps later give them back. */
final class Disablings {
    /** How long the effects of a node's loss are put down to it, if it never comes back. */
    private static final long AFTERMATH_NANOS = Duration.ofSeconds(3).toNanos();

    /** @param keptSequence the oldest number that any of the victims is left at */
    record Episode(Fault fault, List<NodeStatus> victims, long keptSequence, long beganNanos) {
        List<String> names() {
            return victims.stream().map(NodeStatus::name).toList();
        }
    }

    private final Testbed testbed;
    private final Victims victims;
    private final Health health;
    private final Injuries injuries;
    private final Recovery recovery;
    private final ExecutorService threads;

    Disablings(
            Testbed testbed,
            Victims victims,
            Health health,
            Injuries injuries,
            Recovery recovery,
            ExecutorService threads) {
        this.testbed = testbed;
        this.victims = victims;
        this.health = health;
        this.injuries = injuries;
        this.recovery = recovery;
        this.threads = threads;
    }

    FaultOutcome run(Fault fault, long phasesEndNanos) throws InterruptedException, ExecutionException {
        Episode episode = begin(fault);
        boolean forGood = fault.forS() == null;
        // A pause that was slow to land must still last its time.
        long landedNanos =
                fault.action() == Fault.Action.PAUSE ? RunClock.now() - Injuries.SILENCE.toNanos() : episode.beganNanos;
        recovery.holdUntil(forGood ? phasesEndNanos : landedNanos + Math.round(fault.forS() * 1e9));
        // Without a service nothing could be drained or checked, so even a fault for good ends with the phases.
        if (forGood && !health.lacksAService()) {
            return new FaultOutcome(
                    fault, episode.names(), true, episode.beganNanos, episode.beganNanos + AFTERMATH_NANOS, 0, 0);
        }
        return end(episode, episode.beganNanos);
    }

    Episode begin(Fault fault) throws InterruptedException, ExecutionException {
        List<NodeStatus> claimed = victims.claim(fault);
        long beganNanos = RunClock.now();
        try {
            long keptSequence = leastOfAllAtOnce(claimed, victim -> injuries.inflict(fault.action(), victim));
            return new Episode(fault, claimed, keptSequence, beganNanos);
        } catch (ExecutionException didNotLand) {
            claimed.forEach(victim -> withdraw(fault, victim.node(), didNotLand));
            throw didNotLand;
        }
    }

    /** Half a fault, left in place, would bury the real complaint under its consequences. */
    private void withdraw(Fault fault, NodeConfig node, Exception didNotLand) {
        try {
            injuries.undo(fault.action(), node);
        } catch (OperatorException nothingToUndo) {
            didNotLand.addSuppressed(nothingToUndo);
        }
        testbed.enable(node);
        victims.release(node, fault);
    }

    FaultOutcome end(Episode episode, long beganNanos) throws InterruptedException, ExecutionException {
        long head = Math.max(testbed.head(), episode.keptSequence);
        long undoneNanos = RunClock.now();
        leastOfAllAtOnce(episode.victims, victim -> {
            injuries.undo(episode.fault.action(), victim.node());
            testbed.enable(victim.node());
            recovery.await(victim.node(), head + 1);
            victims.release(victim.node(), episode.fault);
            return 0;
        });
        long overNanos = RunClock.now();
        long caughtUpMillis = Duration.ofNanos(overNanos - undoneNanos).toMillis();
        return new FaultOutcome(
                episode.fault,
                episode.names(),
                true,
                beganNanos,
                overNanos,
                caughtUpMillis,
                head - episode.keptSequence);
    }

    private long leastOfAllAtOnce(List<NodeStatus> nodes, ToLongFunction<NodeStatus> action)
            throws InterruptedException, ExecutionException {
        List<Callable<Long>> tasks = new ArrayList<>();
        nodes.forEach(node -> tasks.add(() -> action.applyAsLong(node)));
        long least = Long.MAX_VALUE;
        for (Future<Long> result : threads.invokeAll(tasks)) {
            least = Math.min(least, result.get());
        }
        return least;
    }
}
