package meridian.stream.relay;

import java.util.ArrayList;
import java.util.List;
import meridian.platform.NodeConfig;

/**
 * A relay's place among the others, which follows from their order in the cluster file. The first few are roots and
 * listen to the sequencers, whose work therefore does not grow with the cluster.
 *
 * @param upstream the relays that it may take blocks from, best first: its parent, then the roots
 */
record RelayTree(boolean isRoot, List<NodeConfig> upstream) {
    private static final int ROOTS = 4;
    private static final int CHILDREN = 6;

    static RelayTree placeOf(NodeConfig relay, List<NodeConfig> relays) {
        int index = relays.indexOf(relay);
        int roots = Math.min(ROOTS, relays.size());
        List<NodeConfig> upstream = new ArrayList<>();
        if (index >= ROOTS * (1 + CHILDREN)) {
            upstream.add(relays.get((index - ROOTS) / CHILDREN));
        }
        // Starting at a different root deals out the children, and the orphans of a dead parent, evenly.
        for (int i = 0; i < roots; i++) {
            upstream.add(relays.get((index + i) % roots));
        }
        upstream.remove(relay);
        return new RelayTree(index < ROOTS, List.copyOf(upstream));
    }
}
