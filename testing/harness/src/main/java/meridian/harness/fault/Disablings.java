package meridian.harness.fault;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import meridian.harness.load.RunClock;
import meridian.harness.watch.Testbed;
import meridian.harness.workload.Fault;
import meridian.operator.OperatorException;
import meridian.operator.cluster.NodeStatus;
import meridian.platform.NodeConfig;

/** Faults that take nodes out of service, and perhaps later give them back. */
final class Disablings {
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
            return FaultOutcome.lasting(fault, episode.names(), episode.beganNanos);
        }
        return end(episode, episode.beganNanos);
    }

    Episode begin(Fault fault) throws InterruptedException, ExecutionException {
        List<NodeStatus> claimed = victims.claim(fault);
        long beganNanos = RunClock.now();
        try {
            List<Long> keptSequences = atOnce(claimed, victim -> () -> injuries.inflict(fault.action(), victim));
            return new Episode(fault, claimed, Collections.min(keptSequences), beganNanos);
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
        long newest = testbed.head();
        long kept = episode.keptSequence == Injuries.NOTHING_TO_CATCH_UP ? newest : episode.keptSequence;
        long head = Math.max(newest, kept);
        long undoneNanos = RunClock.now();
        atOnce(episode.victims, victim -> Executors.callable(() -> giveBack(episode.fault, victim.node(), head + 1)));
        return FaultOutcome.overNow(episode.fault, episode.names(), beganNanos, undoneNanos, head - kept);
    }

    private void giveBack(Fault fault, NodeConfig node, long sequenceToReach) {
        injuries.undo(fault.action(), node);
        testbed.enable(node);
        recovery.await(node, sequenceToReach);
        victims.release(node, fault);
    }

    private <T> List<T> atOnce(List<NodeStatus> nodes, Function<NodeStatus, Callable<T>> task)
            throws InterruptedException, ExecutionException {
        List<T> results = new ArrayList<>();
        for (Future<T> result : threads.invokeAll(nodes.stream().map(task).toList())) {
            results.add(result.get());
        }
        return results;
    }
}
