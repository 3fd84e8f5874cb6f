package meridian.replica;

import meridian.platform.Node;

/** Tells the node of a version that one core has found to be final, once that is certified, since it cannot be taken back. */
final class FinalVersionWatch {
    private final Node node;
    private int seen;
    private long seenAt;

    FinalVersionWatch(Node node) {
        this.node = node;
    }

    void poll(Follower follower) {
        CoreSummary core = follower.summary();
        if (core.version().finalised() != seen) {
            seen = core.version().finalised();
            seenAt = core.sequence();
        }
        if (follower.standing().certified() >= seenAt) {
            node.onVersionFinal(seen);
        }
    }
}
