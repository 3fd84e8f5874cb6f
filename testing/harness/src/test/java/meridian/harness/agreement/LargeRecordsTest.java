package meridian.harness.agreement;

import static meridian.harness.agreement.RunningVenue.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import meridian.operator.cluster.Await;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalCluster;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.config.ClusterLayout;
import meridian.platform.net.Network;
import meridian.platform.node.LiveNode;
import meridian.stream.ingress.Ingress;
import meridian.stream.ingress.SequencerClient;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Far fewer records than any limit in messages, each as large as can be. The test writes them in a gateway's place. */
@Timeout(300)
@Tag("slow")
class LargeRecordsTest {
    private static final int MEGABYTE = 1 << 20;
    private static final int RETAIN_MB = 8;

    private LocalCluster cluster;

    @Test
    void historyIsKeptWithinItsSizeButOnlyOnceSnapshotsCoverIt(@TempDir Path directory) {
        ClusterLayout layout = new ClusterLayout(directory)
                .set(Setting.SEGMENT_MB, 1)
                .set(Setting.INITIAL_RETENTION_S, 1)
                .set(Setting.RETAIN_MB, RETAIN_MB);
        List.of(
                        NodeRole.SEQUENCER,
                        NodeRole.RELAY,
                        NodeRole.MATCHING,
                        NodeRole.SNAPSHOTTER,
                        NodeRole.GATEWAY,
                        NodeRole.ORDERS)
                .forEach(role -> layout.nodes(role, 1));
        try (LocalCluster local = LocalCluster.create(layout, node -> Launch.supervised())) {
            cluster = local;
            cluster.form(Set.of("gateway-1", "orders-1"));
            awaitReady("snapshotter-1");
            // Or it could be taken for the one that ends the first flood, and both floods would end in the same.
            await("the new venue's first snapshot", () -> number("snapshotter-1", "snapshot") > 0);

            floodAndAwaitSnapshot(4 * RETAIN_MB);
            assertThat(number("relay-1", "stream_oldest"))
                    .as("one snapshot is not enough to drop anything")
                    .isOne();

            floodAndAwaitSnapshot(RETAIN_MB / 2);
            for (String node : List.of("sequencer-1", "relay-1")) {
                await(node + " to drop history", () -> bytes(node, "stream") <= RETAIN_MB * MEGABYTE);
            }
            await("the Raft log to be compacted", () -> bytes("sequencer-1", "raft") <= RETAIN_MB * MEGABYTE);

            cluster.wipe("matching-1");
            cluster.start("matching-1");
            awaitReady("matching-1");
        }
    }

    /** The snapshotter is paused meanwhile, so that the flood ends in exactly one snapshot. */
    private void floodAndAwaitSnapshot(int megabytes) {
        long before = number("snapshotter-1", "snapshot");
        cluster.process("snapshotter-1").pause();
        try (LiveNode gateway = LiveNode.embedded(cluster.config(), "gateway-1");
                Network network = gateway.newNetwork();
                Ingress ingress = new SequencerClient(gateway, network)) {
            UnsafeBuffer junk = new UnsafeBuffer(new byte[Ingress.MAX_PAYLOAD_BYTES]);
            for (int bytes = 0; bytes < megabytes * MEGABYTE; bytes += junk.capacity()) {
                ingress.service(junk, 0, junk.capacity());
            }
            while (ingress.pendingBytes() > 0 && !Thread.currentThread().isInterrupted()) {
                ingress.poll(System.nanoTime());
                network.poll(1_000_000);
            }
        }
        cluster.process("snapshotter-1").resume();
        await("a snapshot", () -> number("snapshotter-1", "snapshot") > before);
    }

    /** Spares are bounded on their own. */
    private long bytes(String node, String directory) {
        return bytes(cluster.cluster().node(node).directory().resolve(directory).toFile());
    }

    private static long bytes(File file) {
        File[] children = file.listFiles(child -> !child.getName().equals("spare"));
        return children == null
                ? file.length()
                : Arrays.stream(children).mapToLong(LargeRecordsTest::bytes).sum();
    }

    private long number(String node, String gauge) {
        return cluster.cluster().status(cluster.cluster().node(node)).number(gauge);
    }

    private void awaitReady(String node) {
        await(node + " to be ready", () -> number(node, "up_and_ready") == 1);
    }

    private static void await(String goal, BooleanSupplier reached) {
        Await.until(goal, PATIENCE, () -> Await.unless(reached.getAsBoolean(), "not yet"));
    }
}
