package meridian.replica.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.Network;
import meridian.platform.net.Wire;
import meridian.platform.node.LiveNode;
import meridian.replica.snapshot.SnapshotStore;
import org.agrona.CloseHelper;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** On real sockets, with both ends on the test's thread. */
class DownloadTest implements LinkHandler {
    private static final long SEQUENCE = 7;
    private static final int PART_BYTES = 4_000;

    private final byte[] snapshot = new byte[3 * PART_BYTES + 500];
    private final ByteArrayOutputStream copy = new ByteArrayOutputStream();
    private final List<Integer> partSizes = new ArrayList<>();
    private final Set<byte[]> buffers = Collections.newSetFromMap(new IdentityHashMap<>());
    private final List<Link> links = new ArrayList<>();
    private int closedLinks;
    private LiveNode node;
    private Network network;
    private PeerServer server;
    private PeerClient client;
    private Path file;

    @BeforeEach
    void offerASnapshot(@TempDir Path directory) throws IOException {
        ClusterConfig cluster =
                new ClusterLayout(directory).nodes(NodeRole.SNAPSHOTTER, 1).build();
        node = LiveNode.embedded(cluster, "snapshotter-1");
        network = node.newNetwork();
        SnapshotStore store = new SnapshotStore(Files.createDirectories(directory.resolve("snapshots")));
        new Random(1).nextBytes(snapshot);
        file = Files.write(store.file(SEQUENCE), snapshot);
        server = new PeerServer(store, null, Optional::empty, Runnable::run, Runnable::run);
        network.listen(node.config().peerAddress(), Wire.PEER, this);
        client = new PeerClient(network, node.clock());
    }

    @AfterEach
    void stop() {
        CloseHelper.closeAll(network, node);
    }

    @Test
    void aSnapshotComesInSmallPartsOverOneLinkAndThroughOneBuffer() {
        CompletableFuture<Void> done = download().into(this::keep);
        runUntil(() -> done.isDone() && closedLinks == links.size());

        assertThat(done).isCompleted();
        assertThat(copy.toByteArray()).isEqualTo(snapshot);
        assertThat(partSizes).containsExactly(PART_BYTES, PART_BYTES, PART_BYTES, 500);
        assertThat(links).hasSize(1);
        assertThat(buffers).hasSize(1);
    }

    @Test
    void aSmallPartDoesNotLimitTheNextAskersAnswer() {
        runUntil(download().into(this::keep)::isDone);

        CompletableFuture<byte[]> part = client.snapshotPart(node.config(), SEQUENCE, 0);
        runUntil(part::isDone);

        assertThat(part.join()).isEqualTo(snapshot);
    }

    @Test
    void aSnapshotThatIsRetiredMeanwhileFailsTheDownloadAndEndsItsLink() {
        CompletableFuture<Void> done = download().into(part -> {
            assertThat(file.toFile().delete()).isTrue();
            return keep(part);
        });
        runUntil(() -> done.isDone() && closedLinks == links.size());

        assertThat(done).isCompletedExceptionally();
        assertThat(partSizes).containsExactly(PART_BYTES);
    }

    private Download download() {
        return client.download(node.config(), SEQUENCE, PART_BYTES);
    }

    @SuppressWarnings("ByteBufferBackingArray") // Only the array's identity is wanted.
    private CompletableFuture<Void> keep(ByteBuffer part) {
        byte[] bytes = new byte[part.remaining()];
        partSizes.add(bytes.length);
        buffers.add(part.get(bytes).array());
        copy.writeBytes(bytes);
        return CompletableFuture.completedFuture(null);
    }

    private void runUntil(BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(2);
        while (!condition.getAsBoolean()) {
            assertThat(System.nanoTime() - deadlineNanos).isNegative();
            network.poll(100_000);
        }
    }

    @Override
    public void onOpen(Link link) {
        links.add(link);
    }

    @Override
    public void onFrame(Link link, DirectBuffer frame, int offset, int length) {
        server.onFrame(link, frame, offset, length);
    }

    @Override
    public void onClose(Link link, String reason) {
        closedLinks++;
    }
}
