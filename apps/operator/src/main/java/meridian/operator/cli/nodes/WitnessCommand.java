package meridian.operator.cli.nodes;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "witness", description = "Show the witnesses, or change them. Give both options to replace one.")
public final class WitnessCommand extends OperatorCommand {
    private static final int MAX_WITNESSES = 5;
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    @Option(names = "--add", paramLabel = "NODE", description = "A matching replica that is ready.")
    private String added;

    @Option(
            names = "--remove",
            paramLabel = "NODE",
            description = "A witness, running or not. It must still be in the cluster file.")
    private String removed;

    // Lets a witness go when there is no spare; there is no gain to measure. It is off because two witnesses cannot
    // outvote a wrong one. Give it only until a third can be added (journal/004).
    @Option(names = "--fewer-than-three", description = "Go on although too few would be left to outvote a wrong one.")
    private boolean fewerThanThree;

    @Override
    public Integer call() {
        Cluster cluster = venue().cluster();
        List<Integer> witnesses = witnessIds();
        List<Change> changes = new ArrayList<>();
        if (added != null) {
            changes.add(new Change(cluster.node(added), true));
        }
        if (removed != null) {
            changes.add(
                    witnesses.size() == MAX_WITNESSES ? 0 : changes.size(), new Change(cluster.node(removed), false));
        }
        requireEnoughLeft(witnesses, changes);
        for (Change change : changes) {
            List<Integer> before = witnesses;
            witnesses = QuorumChange.during(cluster, NodeRole.MATCHING, () -> apply(before, change));
        }
        List<String> names = witnessIds().stream()
                .map(id -> cluster.config().node(id).map(NodeConfig::name).orElse("node " + id))
                .toList();
        out().println("Witnesses: " + String.join(", ", names));
        return 0;
    }

    private void requireEnoughLeft(List<Integer> witnesses, List<Change> changes) {
        Set<Integer> left = new HashSet<>(witnesses);
        int before = left.size();
        for (Change change : changes) {
            if (change.witness()) {
                left.add(change.node().id());
            } else {
                left.remove(change.node().id());
            }
        }
        if (left.size() < Math.min(before, 3) && !fewerThanThree) {
            throw new OperatorException("only " + left.size()
                    + " would be left, too few to outvote a wrong witness; add another, or pass --fewer-than-three");
        }
    }

    /** The core cannot know who is running, and a set without a working majority would stop all output. Returns the new set. */
    private List<Integer> apply(List<Integer> before, Change change) {
        int id = change.node().id();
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
                    change.node().name() + " is not a matching replica that is ready" + NodeStatus.troubles(matching));
        }
        long working = after.stream().filter(ready::contains).count();
        if (working <= after.size() / 2) {
            throw new OperatorException("only " + working + " of the " + after.size() + " witnesses would be ready"
                    + NodeStatus.troubles(matching));
        }
        // A repeat of a removal must succeed, but a mistaken name must not pass for one.
        String removal = before.contains(id) ? " is no longer a witness" : " was not a witness";
        request(
                change.node().name() + (change.witness() ? " is a witness" : removal),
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

    private List<Integer> witnessIds() {
        return NodeStatus.witnessIds(matching());
    }

    private List<NodeStatus> matching() {
        Cluster cluster = venue().cluster();
        return cluster.statuses(cluster.config().nodes(NodeRole.MATCHING));
    }

    private record Change(NodeConfig node, boolean witness) {}
}
