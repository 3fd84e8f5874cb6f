package meridian.platform.memory;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import meridian.platform.Node;
import meridian.platform.NodeConfig;

/**
 * When one of several nodes that stand in for each other may stop to collect. They go by the time of day, so they need not
 * ask each other.
 */
record Turn(LongSupplier epochNanos, int place, int places) {
    private static final long LENGTH_NANOS = TimeUnit.SECONDS.toNanos(5);
    /** The rest of a turn is for the collection to end in. */
    private static final long OPEN_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final int MOST_PLACES = 8;

    static Turn of(Node node) {
        List<Integer> twins = node.site().nodes(node.config().role()).stream()
                .map(NodeConfig::id)
                .toList();
        int places = Math.max(1, Math.min(twins.size(), MOST_PLACES));
        return new Turn(
                node.clock()::epochNanos,
                Math.floorMod(twins.indexOf(node.config().id()), places),
                places);
    }

    boolean isNow() {
        return places == 1
                || Math.floorMod(epochNanos.getAsLong() - place * LENGTH_NANOS, places * LENGTH_NANOS) < OPEN_NANOS;
    }
}
