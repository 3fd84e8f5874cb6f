package meridian.harness.fault;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import meridian.client.OperatorClient;
import meridian.core.Core;
import meridian.harness.load.RunClock;
import meridian.harness.machines.RemoteRoll;
import meridian.harness.watch.Monitor;
import meridian.harness.watch.RemoteProcesses;
import meridian.harness.watch.Testbed;
import meridian.harness.workload.Fault;
import meridian.operator.OperatorException;
import meridian.operator.cluster.Await;
import meridian.operator.cluster.NodeStatus;
import meridian.operator.local.Distribution;
import meridian.operator.upgrade.RollingUpgrade;
import meridian.operator.venue.Venue;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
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
            turnBeganNanos = beganNanos;
            if (testbed.isLocal()) {
                rollLocally(targetOf(fault, nodes.get(0)));
            } else {
                rollElsewhere(fault.action() == Fault.Action.ROLL);
            }
            return over(fault, nodes, beganNanos);
        } finally {
            oneVersionChangeAtATime.unlock();
        }
    }

    private void rollLocally(Distribution target) {
        new RollingUpgrade(testbed.processes(), target, progress.andThen(this::noteTurn)).run();
        String build = target.buildId();
        for (NodeStatus status : testbed.cluster().statuses(testbed.enabled())) {
            if (status.answered() && !status.text("build").equals(build)) {
                throw new OperatorException(status.name() + " still runs the other binary");
            }
        }
    }

    /** Processes that the benchmark has not started must be replaced by whoever has, and it only watches. */
    private void rollElsewhere(boolean forward) {
        RemoteRoll roll = new RemoteRoll(testbed.cluster(), forward);
        roll.requireSomethingToReplace();
        Optional<RemoteProcesses> processes = testbed.remoteProcesses();
        for (int step = 0; step < roll.steps().size(); step++) {
            List<NodeConfig> nodes = roll.steps().get(step);
            if (processes.isPresent()) {
                roll.replace(step, nodes, node -> processes.get().replace(node, forward));
            }
            roll.await(step);
            progress.accept("[%d/%d] replaced %s (%.1f s)"
                    .formatted(
                            step + 1,
                            roll.steps().size(),
                            nodes.stream().map(NodeConfig::name).collect(Collectors.joining(", ")),
                            (RunClock.now() - turnBeganNanos) / 1e9));
            endTurnOf(nodes::contains);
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

    /** A local roll names each node once it has caught up. */
    private void noteTurn(String progressLine) {
        endTurnOf(node -> progressLine.contains(" " + node.name() + " "));
    }

    /** A node may be behind only in its own turn, or in that of its machine's only relay. */
    private void endTurnOf(Predicate<NodeConfig> restarted) {
        Outage turn = new Outage(turnBeganNanos, RunClock.now());
        turnBeganNanos = turn.toNanos();
        ClusterConfig cluster = testbed.cluster().config();
        for (NodeConfig replica : cluster.replicas()) {
            boolean hadNoRelay = cluster.nodes(NodeRole.RELAY).stream()
                    .filter(relay -> relay.host().equals(replica.host()))
                    .allMatch(restarted);
            if (hadNoRelay || restarted.test(replica)) {
                absences.add(new Absence(replica.name(), turn));
            }
        }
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
                default -> Venue.outcome(operator.setVersion(newest - 1));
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
