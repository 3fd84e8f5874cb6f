package meridian.harness.machines;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import meridian.harness.workload.Fault;
import meridian.harness.workload.WorkloadFile;
import meridian.operator.cluster.Await;
import meridian.operator.cluster.Cluster;
import meridian.platform.NodeConfig;
import meridian.platform.config.ClusterFile;
import meridian.platform.config.TextFile;

/**
 * One machine's part in the rolls of a packed run, which the benchmark cannot make. It runs in the {@link Bundle}, and its output is
 * input for that machine's {@code start}.
 */
public final class RollSchedule {
    private RollSchedule() {}

    /** The arguments are this machine's name, and when the phases begin, in seconds since the Unix epoch. */
    public static void main(String[] arguments) throws IOException {
        Instant start = Instant.ofEpochSecond(Long.parseLong(arguments[1]));
        Cluster cluster = new Cluster(ClusterFile.read(Path.of(Bundle.CLUSTER_FILE)));
        List<Fault> rolls = WorkloadFile.parse(TextFile.read(Path.of(Bundle.WORKLOAD_FILE))).faults().stream()
                .filter(fault ->
                        fault.action() == Fault.Action.ROLL || fault.action() == Fault.Action.ROLL_BACK_BINARIES)
                .sorted(Comparator.comparingDouble(Fault::atS))
                .toList();
        for (int index = 0; index < rolls.size(); index++) {
            Fault fault = rolls.get(index);
            Duration untilDue = Duration.between(Instant.now(), start.plusMillis(Math.round(fault.atS() * 1e3)));
            Await.pause(untilDue.isNegative() ? Duration.ZERO : untilDue);
            boolean forward = fault.action() == Fault.Action.ROLL;
            RemoteRoll roll = new RemoteRoll(cluster, forward);
            takeOwnSteps(roll, arguments[0], Machines.verbOfRoll(forward));
            if (index + 1 < rolls.size()) {
                roll.await(roll.steps().size() - 1);
            }
        }
    }

    private static void takeOwnSteps(RemoteRoll roll, String host, String verb) {
        for (int step = 0; step < roll.steps().size(); step++) {
            List<NodeConfig> own = roll.steps().get(step).stream()
                    .filter(node -> node.host().equals(host))
                    .toList();
            if (own.isEmpty()) {
                continue;
            }
            if (step > 0) {
                roll.await(step - 1);
            }
            roll.replace(step, own, node -> System.out.println(verb + " " + node.name()));
        }
    }
}
