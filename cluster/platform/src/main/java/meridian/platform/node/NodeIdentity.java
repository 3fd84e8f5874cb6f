package meridian.platform.node;

import java.io.IOException;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.disk.DataFormat;
import meridian.platform.net.Link;
import meridian.platform.net.PeerHandshake;

/** A node's cluster and versions, as its links name them. A version that it learns to be final is marked in its directory. */
final class NodeIdentity implements PeerHandshake.Identity {
    /** A refused node is dialled again many times a second. */
    private static final long REPORT_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final Node node;
    private final AtomicInteger finalVersion;
    private final AtomicLong reportDueNanos;
    private final Queue<String> olderTools = new ConcurrentLinkedQueue<>();

    NodeIdentity(Node node) {
        this.node = node;
        finalVersion = new AtomicInteger(DataFormat.finalVersion(node.config().directory()));
        reportDueNanos = new AtomicLong(node.clock().nanoTime());
        node.admin().fact("older_tools", () -> Set.copyOf(olderTools));
        node.admin().gauge("format_version", "The cluster version of this node's links and files", finalVersion::get);
    }

    @Override
    public long clusterId() {
        return node.cluster().id();
    }

    @Override
    public int finalVersion() {
        return finalVersion.get();
    }

    /** A front end may be in a stranger's hands, and must not be able to stop a node, or to close the way back from an upgrade. */
    @Override
    public void onLaterFinalVersion(int version, int peerId) {
        if (peerId != Link.UNPROVEN
                && node.member(peerId).map(NodeConfig::isFrontEnd).orElse(true)) {
            return;
        }
        if (version > newestVersion()) {
            node.halt("the venue needs cluster version " + version + ", which is final, so run a newer release");
        }
        onVersionFinal(version);
    }

    void onVersionFinal(int version) {
        if (version > finalVersion.get()
                && version <= newestVersion()
                && finalVersion.getAndAccumulate(version, Math::max) < version) {
            node.background().execute(this::markDirectory);
        }
    }

    /** Nothing waits for this. Without the mark an older binary starts, but is refused by its peers and by each newer file. */
    private synchronized void markDirectory() {
        try {
            DataFormat.markFinal(node.config().directory(), finalVersion.get());
        } catch (IOException e) {
            node.admin().event("format_unmarked", 0, "its 'format' file cannot be written: " + e);
        }
    }

    @Override
    public Runnable onOlderTool(String host) {
        olderTools.add(host);
        return () -> olderTools.remove(host);
    }

    @Override
    public void onRefusal(String event, String why) {
        long dueNanos = reportDueNanos.get();
        long nowNanos = node.clock().nanoTime();
        if (nowNanos - dueNanos >= 0 && reportDueNanos.compareAndSet(dueNanos, nowNanos + REPORT_INTERVAL_NANOS)) {
            node.admin().event(event, 0, why);
        }
    }
}
