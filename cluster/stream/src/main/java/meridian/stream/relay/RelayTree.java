package meridian.stream.relay;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import meridian.platform.NodeConfig;

/**
 * A relay's place among the others, which follows from the cluster file. Every machine's first relay comes before any machine's
 * second. The first few are roots and listen to the sequencers, whose work therefore does not grow with the cluster.
 *
 * @param upstream the relays that it usually may take blocks from, best first: its parent, then the roots
 * @param others all the rest, for when none of those has the stream
 */
record RelayTree(boolean isRoot, List<NodeConfig> upstream, List<NodeConfig> others) {
    private static final int ROOTS = 4;
    private static final int CHILDREN = 6;

    static RelayTree placeOf(NodeConfig relay, List<NodeConfig> listed) {
        List<NodeConfig> relays = machinesInTurn(listed);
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
        List<NodeConfig> others = relays.stream()
                .filter(other -> !other.equals(relay) && !upstream.contains(other))
                .toList();
        return new RelayTree(index < ROOTS, List.copyOf(upstream), others);
    }

    /** For a root of the standby site, best first: the other site's relays, of which each root prefers another, and then its own site's. */
    List<NodeConfig> acrossSites(NodeConfig relay, List<NodeConfig> ofBothSites) {
        Map<Boolean, List<NodeConfig>> bySite =
                machinesInTurn(ofBothSites).stream().collect(Collectors.partitioningBy(relay::sharesASiteWith));
        List<NodeConfig> sources = new ArrayList<>(bySite.get(false));
        Collections.rotate(sources, -bySite.get(true).indexOf(relay));
        sources.addAll(upstream);
        return sources;
    }

    private static List<NodeConfig> machinesInTurn(List<NodeConfig> relays) {
        Map<String, Integer> seen = new HashMap<>();
        Map<NodeConfig, Integer> placeOnMachine = new HashMap<>();
        relays.forEach(relay -> placeOnMachine.put(relay, seen.merge(relay.host(), 1, Integer::sum)));
        return relays.stream().sorted(Comparator.comparing(placeOnMachine::get)).toList();
    }
}
