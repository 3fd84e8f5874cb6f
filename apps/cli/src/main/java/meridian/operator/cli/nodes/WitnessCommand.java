package meridian.operator.cli.nodes;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import meridian.operator.OperatorException;
import meridian.operator.cluster.Cluster;
import meridian.platform.NodeConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "witness", description = "Show the witnesses, or change them. Give both options to replace one.")
public final class WitnessCommand extends WitnessChanger {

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
        applyInTurn(witnesses, changes);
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
                left.add(change.id());
            } else {
                left.remove(change.id());
            }
        }
        if (left.size() < Math.min(before, 3) && !fewerThanThree) {
            throw new OperatorException("only " + left.size()
                    + " would be left, too few to outvote a wrong witness; add another, or pass --fewer-than-three");
        }
    }
}
