package meridian.harness.bench;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.Processors;

/**
 * Divides one machine's processors as separate machines would be divided. Sequencers and relays share a few. Each replica
 * that orders wait for has one. The other replicas share some, and the threads with clients' sockets have the rest.
 * No thread gets a lower priority: that shortens orders' waits only by leaving work undone (journal/037).
 */
final class Seating {
    static final Seating ANYWHERE = new Seating();

    /** Left to themselves the sequencers would make entries until their few processors were full (journal/039). */
    static final long ENTRY_INTERVAL_MICROS = 700;

    private static final int FOR_SEQUENCING = 3;
    /** Of a processor for each thread that shares. At peak one takes 0.45 to 0.7. */
    private static final double SHARE = 0.75;

    private final Map<String, String> seatsByNode = new HashMap<>();
    private String loadSeats;

    private Seating() {}

    /** {@link #ANYWHERE} if there are too few processors. */
    static Seating of(List<Integer> processors, ClusterConfig cluster, int witnesses, int socketThreads) {
        List<NodeConfig> onPath = Stream.concat(
                        cluster.nodes(NodeRole.GATEWAY).stream(),
                        cluster.nodes(NodeRole.MATCHING).stream().limit(witnesses))
                .toList();
        int offPath = cluster.replicas().size() - onPath.size();
        int forOffPath = (int) Math.ceil(SHARE * offPath);
        int forSockets = processors.size() - onPath.size() - forOffPath - FOR_SEQUENCING;
        if (forSockets < SHARE * socketThreads) {
            return ANYWHERE;
        }
        Queue<Integer> free = new ArrayDeque<>(processors);
        Map<NodeConfig, String> own = new HashMap<>();
        onPath.forEach(node -> own.put(node, take(free, 1)));
        String sockets = take(free, forSockets);
        // Sockets gain much from one more processor, and the other replicas seldom need their last.
        sockets += "," + free.element();
        String rest = take(free, forOffPath);
        String sequencing = take(free, FOR_SEQUENCING);

        Seating seating = new Seating();
        seating.loadSeats = "load=" + sockets;
        for (NodeConfig node : cluster.nodes()) {
            seating.seatsByNode.put(
                    node.name(),
                    node.isReplica()
                            ? "core=" + own.getOrDefault(node, rest) + "/clients=" + sockets + "/others=" + rest
                            : "others=" + sequencing);
        }
        return seating;
    }

    List<String> flagsFor(NodeConfig node) {
        return flags(seatsByNode.get(node.name()));
    }

    List<String> flagsForLoad() {
        return flags(loadSeats);
    }

    private static List<String> flags(String seats) {
        return seats == null ? List.of() : List.of("-D" + Processors.PROPERTY + "=" + seats);
    }

    private static String take(Queue<Integer> free, int count) {
        return Stream.generate(free::remove).limit(count).map(String::valueOf).collect(Collectors.joining(","));
    }
}
