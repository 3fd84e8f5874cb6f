package meridian.operator.cli.nodes;

import java.time.Duration;
import java.util.Optional;
import meridian.operator.cli.ClusterCommand;
import meridian.operator.cluster.Cluster;
import meridian.operator.local.Distribution;
import meridian.operator.local.LocalCluster;
import meridian.operator.upgrade.Maintenance;
import meridian.operator.upgrade.RollingUpgrade;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Replacing binaries while trading: all at once for a local cluster, or step by step under a service manager. */
public final class UpgradeCommands {
    private UpgradeCommands() {}

    @Command(
            name = "upgrade",
            description = "Replace a local cluster's processes one at a time. Run it again to resume.")
    public static final class Upgrade extends ClusterCommand {
        @Option(
                names = "--to",
                paramLabel = "NAME",
                description = "current (the default), previous, or an unpacked release.")
        private String distribution = "current";

        @Override
        public Integer call() {
            try (LocalCluster cluster = target.localCluster()) {
                Distribution chosen = Distribution.named(distribution);
                int replaced = new RollingUpgrade(cluster, chosen, out()::println).run();
                out().printf("Every node runs build %s; %d were replaced.%n", chosen.buildId(), replaced);
            }
            return 0;
        }
    }

    abstract static class NodeStep extends ClusterCommand {
        @Parameters(paramLabel = "NODE", description = "Its name in the cluster file.")
        String name;

        @Option(
                names = "--timeout",
                paramLabel = "SECONDS",
                description = "How long to wait. Default: ${DEFAULT-VALUE}.")
        int timeoutSeconds = 120;

        @Override
        public Integer call() {
            Cluster cluster = target.cluster();
            return step(
                    new Maintenance(cluster, Duration.ofSeconds(timeoutSeconds), err()::println), cluster.node(name));
        }

        abstract int step(Maintenance maintenance, NodeConfig node);
    }

    @Command(
            name = "drain",
            description = "Move a node's leadership or sessions to others, once they can do without it.")
    public static final class Drain extends NodeStep {
        @Option(names = "--undo", description = "Put a drained node back in service.")
        private boolean undo;

        @Override
        int step(Maintenance maintenance, NodeConfig node) {
            if (!undo) {
                maintenance.drain(node);
                out().println(name + " is ready to stop.");
            } else if (maintenance.undrain(node)) {
                out().println(name + " is back in service.");
            } else {
                out().println("The drain of " + name + " has ended, but it does not answer."
                        + (node.has(NodeRole.ORDERS) ? " If it wakes, repeat this to open it again." : ""));
            }
            return 0;
        }
    }

    @Command(
            name = "await-ready",
            description =
                    "Wait until a node is caught up and agreeing. After a drain and a restart, this ends the drain.")
    public static final class AwaitReady extends NodeStep {
        @Override
        int step(Maintenance maintenance, NodeConfig node) {
            maintenance.awaitReady(node);
            out().println(name + " is ready.");
            return 0;
        }
    }

    @Command(
            name = "ready-to-stop",
            description = "Exit 0 if a node can be stopped now without harm, or else say why not.")
    public static final class ReadyToStop extends ClusterCommand {
        @Parameters(paramLabel = "NODE", description = "Its name in the cluster file.")
        private String name;

        @Override
        public Integer call() {
            Cluster cluster = target.cluster();
            NodeConfig node = cluster.node(name);
            Optional<String> whyNot = new Maintenance(cluster, Duration.ZERO)
                    .safetyOfStopping(node)
                    .whyNotReadyToStop(node);
            out().println(name
                    + whyNot.map(reason -> " must not stop: " + reason).orElse(" is ready to stop") + ".");
            return whyNot.isEmpty() ? 0 : 1;
        }
    }

    @Command(name = "snapshot", description = "Have the snapshotters save the state now, and wait for it.")
    public static final class Snapshot extends ClusterCommand {
        // Keeps the history from getting a binary too soon. It is off because an ordinary snapshot should not wait for
        // a database. Give it in a roll that follows a switch of rules or version (journal/bugs/CM9).
        @Option(
                names = "--await-history",
                description =
                        "After a switch of rules or version, also wait until the SQL history has passed it, as a roll must.")
        private boolean awaitsHistory;

        @Override
        public Integer call() {
            Maintenance maintenance = new Maintenance(target.cluster(), Duration.ofMinutes(5), err()::println);
            long sequence = maintenance.takeSnapshot();
            out().printf("There is a certified snapshot at sequence %d.%n", sequence);
            if (awaitsHistory && maintenance.lastSwitch() > 0) {
                maintenance.awaitHistoryThrough(sequence);
                Cluster cluster = target.cluster();
                cluster.statuses(cluster.config().nodes(NodeRole.HISTORY)).stream()
                        .filter(history -> !history.answered())
                        .forEach(
                                history -> err().println(
                                                "Warning: " + history.name()
                                                        + " does not answer, so it may not have passed the switch. Let it catch up on the release that it ran."));
            }
            return 0;
        }
    }
}
