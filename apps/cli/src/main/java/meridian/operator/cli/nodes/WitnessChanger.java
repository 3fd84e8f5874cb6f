package meridian.operator.cli.nodes;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import meridian.operator.OperatorException;
import meridian.operator.cli.OperatorCommand;
import meridian.operator.cluster.Await;
import meridian.operator.cluster.Cluster;
import meridian.operator.cluster.NodeStatus;
import meridian.operator.upgrade.Maintenance;
import meridian.operator.upgrade.QuorumChange;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.protocol.sbe.RejectReason;

/** A command that changes the witnesses, one at a time. */
abstract class WitnessChanger extends OperatorCommand {
    static final int MAX_WITNESSES = 5;
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    void applyInTurn(List<Integer> first, List<Change> changes) {
        List<Integer> witnesses = first;
        for (Change change : changes) {
            List<Integer> before = witnesses;
            witnesses = QuorumChange.during(venue().cluster(), NodeRole.MATCHING, () -> apply(before, change));
        }
    }

    /** The core cannot know who is running, and a set without a working majority would stop all output. Returns the new set. */
    private List<Integer> apply(List<Integer> before, Change change) {
        int id = change.id();
        List<Integer> after = new ArrayList<>(before);
        after.remove(Integer.valueOf(id));
        if (change.witness()) {
            after.add(id);
        }
        List<NodeStatus> matching = Maintenance.onceTheDrainedHaveStopped(venue().cluster()).stream()
                .filter(status -> status.node().has(NodeRole.MATCHING))
                .toList();
        List<Integer> ready = matching.stream()
                .filter(NodeStatus::ready)
                .map(status -> status.node().id())
                .toList();
        if (change.witness() && !ready.contains(id)) {
            throw new OperatorException(
                    change.name() + " is not a matching replica that is ready" + NodeStatus.troubles(matching));
        }
        long working = after.stream().filter(ready::contains).count();
        if (working <= after.size() / 2) {
            throw new OperatorException("only " + working + " of the " + after.size() + " witnesses would be ready"
                    + NodeStatus.troubles(matching));
        }
        // A repeat of a removal must succeed, but a mistaken name must not pass for one.
        String removal = before.contains(id) ? " is no longer a witness" : " was not a witness";
        request(
                change.name() + (change.witness() ? " is a witness" : removal),
                operator -> operator.setWitness(id, change.witness(), before.size()),
                Map.of(
                        RejectReason.InvalidField,
                        "there can be only 1 to " + MAX_WITNESSES
                                + " witnesses, or somebody has just changed them; look again"));
        Await.until(
                "the change to show",
                PATIENCE,
                () -> Await.unless(witnessIds().contains(id) == change.witness(), "the witnesses are " + witnessIds()));
        return after;
    }

    List<Integer> witnessIds() {
        return NodeStatus.witnessIds(matching());
    }

    private List<NodeStatus> matching() {
        Cluster cluster = venue().cluster();
        return cluster.statuses(cluster.config().nodes(NodeRole.MATCHING));
    }

    /** A witness that is to go may have left the cluster file, and then has only its ID. */
    record Change(int id, String name, boolean witness) {
        Change(NodeConfig node, boolean witness) {
            this(node.id(), node.name(), witness);
        }
    }
}
