package meridian.harness.fault;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import meridian.client.OperatorClient;
import meridian.core.Core;
import meridian.harness.load.RunClock;
import meridian.harness.watch.Monitor;
import meridian.harness.watch.Testbed;
import meridian.harness.workload.Fault;
import meridian.operator.OperatorException;
import meridian.operator.cluster.Await;
import meridian.operator.cluster.NodeStatus;
import meridian.operator.local.Distribution;
import meridian.operator.upgrade.RollingUpgrade;
import meridian.operator.upgrade.WindDown;
import meridian.operator.venue.Venue;
import meridian.platform.NodeConfig;
import meridian.protocol.version.KnownVersions;
import meridian.reference.check.Evidence.Outage;

/** What operators do on purpose: hand over the lead, replace the binaries, switch the rules. */
final class Changes {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final Duration SUCCESSION_PATIENCE = Duration.ofSeconds(2);
    /** Another fault has made it give up the lead. That does not count as this handover, so its successor is asked. */
    private static final Pattern ALREADY_LEAVING = Pattern.compile("a handover is under way|is not the leader");

    private final Testbed testbed;
    private final Monitor monitor;
    private final OperatorClient operator;
    private final Consumer<String> progress;
    /** Rules wait for the binaries that hold them, and a rollback for its upgrade. */
    private final Lock oneVersionChangeAtATime = new ReentrantLock(true);

    private final List<RuleSwitch> switches = new CopyOnWriteArrayList<>();
    private final List<Absence> absences = new CopyOnWriteArrayList<>();
    private long turnBeganNanos;

    /** Null until the first roll. */
    private Distribution older;

    Changes(Testbed testbed, Monitor monitor, OperatorClient operator, Consumer<String> progress) {
        this.testbed = testbed;
        this.monitor = monitor;
        this.operator = operator;
        this.progress = progress;
    }

    List<RuleSwitch> switches() {
        return switches;
    }

    List<Absence> absences() {
        return absences;
    }

    FaultOutcome transfer(Fault fault) {
        NodeStatus before = claimLeader();
        long beganNanos = RunClock.now();
        boolean asked = true;
        try {
            testbed.cluster().action(before.node(), "transfer", Map.of());
        } catch (OperatorException refusal) {
            if (!ALREADY_LEAVING.matcher(refusal.getMessage()).find()) {
                throw refusal;
            }
            asked = false;
        } finally {
            testbed.enable(before.node());
        }
        if (!asked) {
            awaitSuccessor(before);
            return transfer(fault);
        }
        // Another fault may fell its successor, and have it elected again.
        if (monitor.note(testbed.awaitLeader(PATIENCE)).number("term") == before.number("term")) {
            throw new OperatorException(before.name() + " still leads");
        }
        return over(fault, List.of(before.node()), beganNanos);
    }

    private void awaitSuccessor(NodeStatus leaving) {
        Await.until(
                "a successor",
                SUCCESSION_PATIENCE,
                () -> Await.unless(
                        testbed.awaitLeader(PATIENCE).number("term") > leaving.number("term"),
                        leaving.name() + " refused to hand over, and still leads"));
    }

    /** Or a fault that is due at the same moment could kill it before it has heard the order. */
    private NodeStatus claimLeader() {
        NodeStatus leader;
        do {
            leader = monitor.note(testbed.awaitLeader(PATIENCE));
        } while (!testbed.disable(leader.node()));
        return leader;
    }

    FaultOutcome roll(Fault fault) {
        oneVersionChangeAtATime.lock();
        try {
            long beganNanos = RunClock.now();
            List<NodeConfig> nodes = testbed.enabled();
            nodes.forEach(testbed::doom);
            turnBeganNanos = beganNanos;
            Distribution target = targetOf(fault, nodes.get(0));
            new RollingUpgrade(testbed.processes(), target, progress.andThen(this::noteTurn)).run();
            String build = target.buildId();
            for (NodeStatus status : testbed.cluster().statuses(testbed.enabled())) {
                if (status.answered() && !status.text("build").equals(build)) {
                    throw new OperatorException(status.name() + " still runs the other binary");
                }
            }
            return over(fault, nodes, beganNanos);
        } finally {
            oneVersionChangeAtATime.unlock();
        }
    }

    private Distribution targetOf(Fault roll, NodeConfig anyNode) {
        if (older == null) {
            older = testbed.processes()
                    .process(anyNode.name())
                    .launch()
                    .orElseThrow()
                    .distribution();
        }
        return roll.action() == Fault.Action.ROLL ? Distribution.current() : older;
    }

    /** A roll names each node once it has caught up. Only in its own turn may a node be behind. */
    private void noteTurn(String progressLine) {
        Outage turn = new Outage(turnBeganNanos, RunClock.now());
        turnBeganNanos = turn.toNanos();
        testbed.cluster().config().nodes().stream()
                .filter(node -> progressLine.contains(" " + node.name() + " "))
                .forEach(node -> absences.add(new Absence(node.name(), turn)));
    }

    FaultOutcome switchRules(Fault fault) throws InterruptedException, ExecutionException, TimeoutException {
        int version = fault.action() == Fault.Action.UPGRADE ? Core.newestRules() : Core.newestRules() - 1;
        oneVersionChangeAtATime.lock();
        try {
            long beganNanos = RunClock.now();
            long sequence = operator.activate(version)
                    .get(PATIENCE.toSeconds(), TimeUnit.SECONDS)
                    .sequence();
            FaultOutcome outcome = over(fault, List.of(), beganNanos);
            switches.add(new RuleSwitch(sequence, version, testbed.hashesOfLiveReplicas(sequence)));
            return outcome;
        } finally {
            oneVersionChangeAtATime.unlock();
        }
    }

    FaultOutcome switchVersion(Fault fault) {
        int newest = KnownVersions.ALL.newest();
        oneVersionChangeAtATime.lock();
        try {
            long beganNanos = RunClock.now();
            switch (fault.action()) {
                case ACTIVATE_VERSION -> Venue.outcome(operator.setVersion(newest));
                case FINALISE_VERSION -> Venue.outcome(operator.finaliseVersion(newest));
                default -> WindDown.to(newest - 1, operator);
            }
            return over(fault, List.of(), beganNanos);
        } finally {
            oneVersionChangeAtATime.unlock();
        }
    }

    private static FaultOutcome over(Fault fault, List<NodeConfig> nodes, long beganNanos) {
        return FaultOutcome.overNow(fault, nodes.stream().map(NodeConfig::name).toList(), beganNanos, beganNanos, 0);
    }
}
