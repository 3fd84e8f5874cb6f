package meridian.harness.fault;

import java.time.Duration;
import java.util.Map;
import meridian.harness.watch.Testbed;
import meridian.harness.workload.Fault.Action;
import meridian.operator.OperatorException;
import meridian.operator.cluster.Await;
import meridian.operator.cluster.NodeStatus;
import meridian.platform.NodeConfig;
import meridian.platform.admin.AdminClient;

/** The ways to take a node out of service and to bring it back. Each throws unless it is seen to have worked. */
final class Injuries {
    static final Duration SILENCE = Duration.ofMillis(50);
    /** A front end starts from wherever its replicas are. */
    static final long NOTHING_TO_CATCH_UP = Long.MAX_VALUE;

    private static final Duration START_PATIENCE = Duration.ofSeconds(60);

    private final Testbed testbed;
    private final OldDisks oldDisks;

    Injuries(Testbed testbed, OldDisks oldDisks) {
        this.testbed = testbed;
        this.oldDisks = oldDisks;
    }

    /** Returns the newest sequence number that the node is left with. */
    long inflict(Action action, NodeStatus victim) {
        long keptSequence = harm(action, victim);
        return victim.node().isFrontEnd() ? NOTHING_TO_CATCH_UP : keptSequence;
    }

    private long harm(Action action, NodeStatus victim) {
        NodeConfig node = victim.node();
        switch (action) {
            case PAUSE -> pause(node);
            case ISOLATE -> isolate(node, true);
            case WIPE -> {
                kill(node);
                testbed.nodeProcesses().wipe(node);
                return 0;
            }
            case STALE_DISK -> {
                kill(node);
                return oldDisks.restore(node);
            }
            default -> kill(node);
        }
        return victim.sequence();
    }

    void undo(Action action, NodeConfig node) {
        switch (action) {
            case PAUSE -> testbed.nodeProcesses().resume(node);
            case ISOLATE -> isolate(node, false);
            default -> testbed.nodeProcesses().start(node);
        }
    }

    private void kill(NodeConfig node) {
        testbed.doom(node);
        testbed.nodeProcesses().kill(node);
    }

    private void pause(NodeConfig node) {
        testbed.nodeProcesses().pause(node);
        if (new AdminClient(testbed.cluster().config().keys())
                .status(node, SILENCE)
                .isPresent()) {
            throw new OperatorException(node.name() + " still answers");
        }
    }

    private void isolate(NodeConfig node, boolean on) {
        Await.until(
                node.name() + " to start",
                START_PATIENCE,
                () -> Await.unless(testbed.cluster().status(node).answered(), "no answer"));
        testbed.cluster().fault(node, "isolate", Map.of("on", on));
        if (testbed.cluster().status(node).json().path("isolated").asBoolean(!on) != on) {
            throw new OperatorException(node.name() + " does not say that it is " + (on ? "isolated" : "connected"));
        }
    }
}
