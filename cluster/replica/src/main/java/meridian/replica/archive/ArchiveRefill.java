package meridian.replica.archive;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.disk.SharedDisk;
import meridian.replica.lineage.Stamp;
import meridian.replica.peer.ArchivedFiles;
import meridian.replica.peer.PeerClient;

/**
 * Copies from other snapshotters the output that this one missed, by being wiped or long away, or that it has
 * found damaged. It sweeps from the newest
 * gap to the oldest, with one part of one file in flight. For the replica's thread; files are touched in the background.
 */
public final class ArchiveRefill {
    private static final long PAUSE_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long PAUSE_AFTER_DAMAGE_NANOS = TimeUnit.MINUTES.toNanos(5);

    private final Node node;
    private final ChunkStore store;
    private final PeerClient peers;
    private final Executor replicaThread;
    private final Predicate<Stamp> isForeign;
    private final List<NodeConfig> others;
    private final Path draft;
    /** The gaps that the last whole sweep of each peer set out to fill. */
    private final Map<NodeConfig, List<Chunk>> sought = new HashMap<>();

    private List<Chunk> seeking;
    private Stamp draftStamp; // Null unless the draft is sound.
    private boolean busy;
    private boolean learning;
    private boolean metDamage;
    private long sweeps;
    private long nextSweepNanos;
    private volatile long copied;

    ArchiveRefill(Node node, ChunkStore store, PeerClient peers, Executor replicaThread, Predicate<Stamp> isForeign) {
        this.isForeign = isForeign;
        this.node = node;
        this.store = store;
        this.peers = peers;
        this.replicaThread = replicaThread;
        others = node.cluster().nodes(NodeRole.SNAPSHOTTER).stream()
                .filter(other -> other.id() != node.config().id())
                .toList();
        draft = store.directory().resolve("copy.draft");
        nextSweepNanos = node.clock().nanoTime();
        node.admin().counter("archive_chunks_copied", "Files of output copied from other snapshotters", () -> copied);
    }

    /** @param coreStart this node's own core makes all the output after this number */
    public void poll(long nowNanos, long coreStart) {
        if (busy || others.isEmpty() || nowNanos - nextSweepNanos < 0) {
            return;
        }
        busy = true;
        metDamage = false;
        NodeConfig peer = others.get((int) (sweeps++ % others.size()));
        long throughSequence = Math.max(coreStart, store.throughSequence());
        seeking = store.holdings().gaps(0, throughSequence);
        if (!learning) {
            learnEngines(peer, 0);
        }
        sweep(peer, throughSequence);
    }

    /** An engine that is away is named by no front end, so a new disk can hear of it only from a peer. The next sweep asks again. */
    private void learnEngines(NodeConfig peer, long skipped) {
        learning = true;
        peers.knownEngines(peer, skipped).whenComplete((described, failure) -> {
            learning = false;
            if (failure == null && described.length > 0) {
                store.engines().adopt(described);
                learnEngines(peer, skipped + described.length / ArchivedFiles.NUMBERS_OF_AN_ENGINE);
            }
        });
    }

    /** Whether every other snapshotter has been asked for this gap, and had no sound copy. */
    boolean cannotFill(Chunk gap) {
        return others.stream()
                .allMatch(peer -> sought.getOrDefault(peer, List.of()).stream().anyMatch(each -> each.covers(gap)));
    }

    /** A peer that is away, or that drops a file meanwhile, merely ends this sweep. */
    private void sweep(NodeConfig peer, long throughSequence) {
        Chunk gap = store.holdings().newestGap(throughSequence);
        if (gap == null) {
            sought.put(peer, seeking);
            rest();
            return;
        }
        peers.newestChunk(peer, gap.afterSequence(), gap.throughSequence())
                .thenCompose(bounds -> bounds.length < 4
                        ? CompletableFuture.completedFuture(gap.afterSequence())
                        : copy(peer, new Chunk(bounds[0], bounds[1], bounds[2], bounds[3]))
                                .thenApply(done -> bounds[0]))
                .whenComplete((reached, failure) -> {
                    if (failure == null && reached < throughSequence) {
                        sweep(peer, reached);
                    } else {
                        sought.remove(peer);
                        rest();
                    }
                });
    }

    private void rest() {
        busy = false;
        nextSweepNanos = node.clock().nanoTime() + (metDamage ? PAUSE_AFTER_DAMAGE_NANOS : PAUSE_NANOS);
    }

    private CompletableFuture<Void> copy(NodeConfig peer, Chunk chunk) {
        sought.remove(peer);
        return inBackground(() -> SharedDisk.delete(draft))
                .thenCompose(cleared -> fetch(peer, chunk, 0))
                .thenCompose(fetched -> inBackground(() -> examine(peer, chunk)))
                .thenCompose(examined -> draftStamp == null || isForeign.test(draftStamp)
                        ? CompletableFuture.completedFuture(null)
                        : inBackground(() -> adopt(chunk)));
    }

    private CompletableFuture<Void> fetch(NodeConfig peer, Chunk chunk, long offset) {
        return peers.chunkPart(peer, chunk.id(), offset)
                .thenCompose(part -> part.length == 0
                        ? CompletableFuture.completedFuture(null)
                        : inBackground(() -> append(part))
                                .thenCompose(written -> fetch(peer, chunk, offset + part.length)));
    }

    private void append(byte[] part) throws IOException {
        try (OutputStream out = SharedDisk.appendInBursts(draft)) {
            out.write(part);
        }
    }

    private void examine(NodeConfig peer, Chunk chunk) throws IOException {
        draftStamp = null;
        if (Files.size(draft) != chunk.bytes()) {
            return; // It was thinned again meanwhile.
        }
        try {
            ChunkReader reader = new ChunkReader();
            reader.verify(draft);
            draftStamp = reader.stampOf(draft);
        } catch (ChunkReader.DamagedException damage) {
            metDamage = true;
            node.admin()
                    .event(
                            "archive_damaged",
                            chunk.throughSequence(),
                            "at " + peer.name() + ": " + damage.getMessage());
        }
    }

    private void adopt(Chunk chunk) throws IOException {
        store.publish(draft, chunk);
        copied++;
    }

    private CompletableFuture<Void> inBackground(FileWork work) {
        Runnable task = () -> {
            try {
                work.run();
            } catch (IOException e) {
                node.admin().event("archive_copy_failed", 0, e.toString());
                throw new UncheckedIOException(e);
            }
        };
        return CompletableFuture.runAsync(task, node.background())
                .whenCompleteAsync((done, failure) -> {}, replicaThread);
    }

    private interface FileWork {
        void run() throws IOException;
    }
}
