package meridian.replica;

import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import meridian.platform.Node;
import meridian.platform.NodeRole;
import meridian.platform.net.Network;
import meridian.stream.block.HistoryEnd;
import meridian.stream.net.SightingReporter;

/**
 * Tells the sequencers how far this replica knows the history to have gone, in case they have started on old disks. While it hears no
 * leader, that keeps its site's sequencers from electing one. They may have done so already, so it also tells the next leader that it hears.
 */
final class Hearsay implements AutoCloseable {
    /** Long enough for a handshake on full processors. */
    private static final long AFTERWARDS_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final Supplier<HistoryEnd> seen;
    private final SightingReporter beforeAnElection;
    private final SightingReporter afterwards;
    private HistoryEnd seenBeforeTheSilence;
    private boolean heardALeader;
    private long leaderlessNanos;

    Hearsay(Node node, Network network, HistoryEnd seenBeforeStart, Supplier<HistoryEnd> seen) {
        this.seen = seen;
        seenBeforeTheSilence = seenBeforeStart;
        leaderlessNanos = node.clock().nanoTime();
        int id = node.config().id();
        beforeAnElection =
                new SightingReporter(node.clock(), network, node.site().nodes(NodeRole.SEQUENCER), id, seen);
        afterwards = new SightingReporter(
                node.clock(), network, node.cluster().nodes(NodeRole.SEQUENCER), id, () -> seenBeforeTheSilence);
    }

    void poll(boolean hearsALeader, long nowNanos) {
        if (hearsALeader) {
            beforeAnElection.close();
        } else {
            seenBeforeTheSilence = heardALeader ? seen.get() : seenBeforeTheSilence;
            leaderlessNanos = nowNanos;
            beforeAnElection.keepReporting(nowNanos);
        }
        heardALeader = hearsALeader;
        if (hearsALeader && seenBeforeTheSilence.sequence() > 0 && nowNanos - leaderlessNanos < AFTERWARDS_NANOS) {
            afterwards.keepReporting(nowNanos);
        } else {
            afterwards.close();
        }
    }

    @Override
    public void close() {
        beforeAnElection.close();
        afterwards.close();
    }
}
