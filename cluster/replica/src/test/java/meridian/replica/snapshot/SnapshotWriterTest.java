package meridian.replica.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import meridian.core.Core;
import meridian.core.DamagedStateException;
import meridian.platform.ClusterConfig;
import meridian.platform.Node;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.platform.node.LiveNode;
import meridian.replica.lineage.Stamp;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The test plays the replica's thread, so it knows what has been done when the core may go on. */
class SnapshotWriterTest {
    private static final long SEQUENCE = 7;
    private static final Stamp STAMP = new Stamp(SEQUENCE, 0, 0);

    private final BlockingQueue<Runnable> replicaThread = new LinkedBlockingQueue<>();
    private final Core core = new Core((channel, key, number, message, offset, length) -> {});
    private LiveNode node;
    private SnapshotStore store;
    private SnapshotWriter writer;

    @BeforeEach
    void start(@TempDir Path directory) {
        ClusterConfig cluster = new ClusterLayout(directory)
                .nodes(NodeRole.RELAY, 1)
                .nodes(NodeRole.SNAPSHOTTER, 1)
                .build();
        node = LiveNode.embedded(cluster, "snapshotter-1");
        store = new SnapshotStore(node.config().directory().resolve("snapshots"));
        writer = new SnapshotWriter(node, store, new SnapshotSources(node, store, null, replicaThread::add, null));
    }

    @AfterEach
    void stop() {
        node.close();
    }

    @Test
    void theCoreGoesOnBeforeItsCopyHasBeenWritten() throws InterruptedException {
        CompletableFuture<Void> stop = writer.save(STAMP, core::freeze);
        runUntil(stop::isDone);

        assertThat(stop).isCompleted();
        assertThat(writer.isWriting()).isTrue();
        assertThat(writer.hasDraft()).isFalse();
        expectPublication();
    }

    /** A stop that fails is taken for damage, and fences the replica. */
    @Test
    void aWantOfMemoryForTheCopyFailsOnlyThatSnapshot() throws InterruptedException {
        CompletableFuture<Void> stop = writer.save(STAMP, () -> {
            throw new OutOfMemoryError("Cannot reserve direct buffer memory");
        });
        runUntil(stop::isDone);

        assertThat(stop).isCompleted();
        assertThat(node.admin().status().get("events").toString()).contains("snapshot_failed");
        assertThat(writer.isWriting()).isFalse();
        writer.save(STAMP, core::freeze);
        expectPublication();
    }

    @Test
    void damageFailsTheStop() throws InterruptedException {
        CompletableFuture<Void> stop = writer.save(STAMP, () -> {
            throw new DamagedStateException("a row does not match its seal");
        });
        runUntil(stop::isDone);

        assertThat(stop).isCompletedExceptionally();
    }

    @Test
    void aDraftThatCannotBeDeletedHaltsNothing() throws InterruptedException, IOException {
        Executor onThisThread = replicaThread::add;
        Node inline = (Node) Proxy.newProxyInstance(
                Node.class.getClassLoader(),
                new Class<?>[] {Node.class},
                (proxy, method, arguments) ->
                        method.getName().equals("background") ? onThisThread : method.invoke(node, arguments));
        writer = new SnapshotWriter(inline, store, new SnapshotSources(inline, store, null, replicaThread::add, null));
        var unused = writer.save(STAMP, core::freeze);
        runUntil(writer::hasDraft);
        Path snapshots = node.config().directory().resolve("snapshots");
        Files.move(snapshots, snapshots.resolveSibling("aside"));
        Files.createFile(snapshots);

        writer.discardDrafts();

        assertThat(replicaThread)
                .isNotEmpty()
                .allSatisfy(task -> assertThatCode(task::run).doesNotThrowAnyException());
    }

    private void expectPublication() throws InterruptedException {
        runUntil(writer::hasDraft);
        writer.publishThrough(SEQUENCE);
        runUntil(() -> writer.published() == SEQUENCE);
        assertThat(store.list()).containsExactly(SEQUENCE);
    }

    private void runUntil(BooleanSupplier done) throws InterruptedException {
        while (!done.getAsBoolean()) {
            Runnable task = replicaThread.poll(1, TimeUnit.MINUTES);
            assertThat(task).isNotNull();
            task.run();
        }
    }
}
