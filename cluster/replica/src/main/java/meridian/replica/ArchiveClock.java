package meridian.replica;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.replica.archive.OutputArchive;
import meridian.replica.peer.PeerClient;

/** Tells the archive, once a second, how far the retention period has moved. For the replica's thread. */
final class ArchiveClock {
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long KEEP_ALL = Long.MIN_VALUE;

    private final OutputArchive archive;
    private final StorageWatch own;
    private final PeerClient peers;
    private final List<NodeConfig> matching;
    private long dueNanos;
    private long asked;

    ArchiveClock(Node node, OutputArchive archive, StorageWatch own, PeerClient peers) {
        this.archive = archive;
        this.own = own;
        this.peers = peers;
        matching = node.site().nodes(NodeRole.MATCHING);
        dueNanos = node.clock().nanoTime();
    }

    /** A core that waits for room sees neither time pass nor the period change, which are what make room. So another is asked. */
    @SuppressWarnings("FutureReturnValueIgnored") // If one replica does not answer, the next is asked in its turn.
    void poll(long nowNanos) {
        if (nowNanos - dueNanos < 0) {
            return;
        }
        dueNanos = nowNanos + INTERVAL_NANOS;
        if (archive.awaitsRoom()) {
            peers.keepFromSecond(matching.get((int) (asked++ % matching.size())))
                    .thenAccept(this::tell);
        } else {
            tell(own.keepFromSecond());
        }
    }

    private void tell(Optional<Long> keepFromSecond) {
        archive.keepFrom(keepFromSecond.orElse(KEEP_ALL));
    }
}
