package meridian.core;

import java.util.ArrayList;
import java.util.List;

/**
 * When the last few starts of each node announced themselves. The state has only a node's newest announcement, so whoever looks at it
 * now and then can miss those of one start behind those of another. This is no part of the state: no rule reads it, and it begins
 * empty in each copy of the core.
 */
public final class RecentStarts {
    /** Stands for all of a node's starts that have made room for newer ones. It is no incarnation, since those have 32 bits. */
    public static final long FORGOTTEN = Long.MIN_VALUE;

    private static final int KEPT = 8;

    /** @param nanos the venue time of its newest announcement */
    public record Heard(long incarnation, long nanos) {}

    /** By node, oldest first. */
    private final List<List<Heard>> byNode = new ArrayList<>();

    RecentStarts() {}

    void onAnnouncement(int nodeId, int incarnation, long nowNanos) {
        while (byNode.size() <= nodeId) {
            byNode.add(new ArrayList<>());
        }
        List<Heard> starts = byNode.get(nodeId);
        starts.removeIf(start -> start.incarnation() == incarnation);
        starts.add(new Heard(incarnation, nowNanos));
        if (starts.size() > KEPT + 1) {
            starts.remove(0);
            starts.set(0, new Heard(FORGOTTEN, starts.get(0).nanos()));
        }
    }

    /** Oldest first. */
    public List<Heard> of(int nodeId) {
        return nodeId < byNode.size() ? List.copyOf(byNode.get(nodeId)) : List.of();
    }
}
