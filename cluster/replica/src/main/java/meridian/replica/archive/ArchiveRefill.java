package meridian.replica.archive;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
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
import meridian.replica.peer.OutputKind;
import meridian.replica.peer.PeerClient;

/**
 * Copies from other snapshotters the output that this one missed, by being wiped or long away, or that it has
 * found damaged. The other site's are asked too, since no replay makes what a migration or a restore has brought.
 * It sweeps from the newest gap to the oldest, with one part of one file in flight. For the replica's thread; files are touched in the background.
 */
public final class ArchiveRefill {
    private static final long PAUSE_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long PAUSE_AFTER_DAMAGE_NANOS = TimeUnit.MINUTES.toNanos(5);

    private final Node node;
    private final ChunkStores stores;
    private final ArchiveRoom room;
    private final PeerClient peers;
    private final Executor replicaThread;
    private final Predicate<Stamp> isForeign;
    private final List<NodeConfig> others;
    /** The gaps that the last whole sweep of each peer set out to fill. */
    private final Map<NodeConfig, List<Span>> sought = new HashMap<>();

    private List<Span> seeking;
    private Stamp draftStamp; // Null unless the draft is sound.
    private boolean busy;
    private boolean metDamage;
    private long sweeps;
    private long nextSweepNanos;
    private volatile long copied;

    ArchiveRefill(
            Node node,
            ChunkStores stores,
            ArchiveRoom room,
            PeerClient peers,
            Executor replicaThread,
            Predicate<Stamp> isForeign) {
        this.isForeign = isForeign;
        this.node = node;
        this.stores = stores;
        this.room = room;
        this.peers = peers;
        this.replicaThread = replicaThread;
        others = node.cluster().nodes(NodeRole.SNAPSHOTTER).stream()
                .filter(other -> other.id() != node.config().id())
                .sorted(Comparator.comparing(other -> !other.sharesASiteWith(node.config())))
                .toList();
        nextSweepNanos = node.clock().nanoTime();
        node.admin().counter("archive_chunks_copied", "Files of output copied from other snapshotters", () -> copied);
    }

    /** @param coreStart this node's own core makes all the output after this number */
    public void poll(long nowNanos, long coreStart) {
        if (busy || others.isEmpty() || room.isLacking() || nowNanos - nextSweepNanos < 0) {
            return;
        }
        busy = true;
        metDamage = false;
        NodeConfig peer = others.get((int) (sweeps++ % others.size()));
        // Market data first, so that an archive which shows no gap has that too.
        sweep(peer, OutputKind.MARKET_DATA, endOf(OutputKind.MARKET_DATA, coreStart))
                .exceptionally(failure -> null)
                .thenCompose(swept -> {
                    long through = endOf(OutputKind.PRIVATE, coreStart);
                    seeking = stores.of(OutputKind.PRIVATE).holdings().gaps(0, through);
                    return sweep(peer, OutputKind.PRIVATE, through);
                })
                .whenComplete((swept, failure) -> {
                    sought.put(peer, failure == null ? seeking : List.of());
                    rest();
                });
    }

    private long endOf(OutputKind kind, long coreStart) {
        return Math.max(coreStart, stores.of(kind).throughSequence());
    }

    /** Whether every other snapshotter of this site has been asked for this gap, and had no sound copy. */
    boolean cannotFill(Span gap) {
        return others.stream()
                .filter(node.config()::sharesASiteWith)
                .allMatch(peer -> sought.getOrDefault(peer, List.of()).stream().anyMatch(each -> each.covers(gap)));
    }

    /** A peer that is away, or that drops a file meanwhile, merely fails this sweep. */
    private CompletableFuture<Void> sweep(NodeConfig peer, OutputKind kind, long throughSequence) {
        CompletableFuture<Void> swept = new CompletableFuture<>();
        sweepOn(peer, kind, throughSequence, swept);
        return swept;
    }

    private void sweepOn(NodeConfig peer, OutputKind kind, long throughSequence, CompletableFuture<Void> swept) {
        Span gap = stores.of(kind).holdings().newestGap(throughSequence);
        if (gap == null) {
            swept.complete(null);
            return;
        }
        peers.newestChunk(peer, kind, gap.afterSequence(), gap.throughSequence())
                .thenCompose(found -> found.isEmpty()
                        ? CompletableFuture.completedFuture(gap.afterSequence())
                        : copy(peer, kind, Chunk.named(found.get())))
                .whenComplete((reached, failure) -> {
                    if (failure == null && reached < throughSequence) {
                        sweepOn(peer, kind, reached, swept);
                    } else {
                        swept.cancel(false);
                    }
                });
    }

    private void rest() {
        busy = false;
        nextSweepNanos = node.clock().nanoTime() + (metDamage ? PAUSE_AFTER_DAMAGE_NANOS : PAUSE_NANOS);
    }

    /** Gives the record after which the chunk begins, whether or not the copy was of use. */
    private CompletableFuture<Long> copy(NodeConfig peer, OutputKind kind, Chunk chunk) {
        sought.remove(peer);
        return inBackground(() -> clearDraft(kind))
                .thenCompose(cleared -> fetch(peer, kind, chunk, 0))
                .thenCompose(fetched -> inBackground(() -> examine(peer, draftOf(kind), chunk)))
                .thenCompose(examined -> draftStamp == null || isForeign.test(draftStamp)
                        ? CompletableFuture.completedFuture(null)
                        : inBackground(() -> adopt(kind, chunk)))
                .thenApply(done -> chunk.afterSequence());
    }

    private void clearDraft(OutputKind kind) throws IOException {
        SharedDisk.delete(draftOf(kind));
        if (!room.measure()) {
            throw new IOException("there is no room for a copy");
        }
    }

    private Path draftOf(OutputKind kind) {
        return stores.of(kind).directory().resolve("copy.draft");
    }

    private CompletableFuture<Void> fetch(NodeConfig peer, OutputKind kind, Chunk chunk, long offset) {
        return peers.chunkPart(peer, kind, chunk.throughSequence(), offset)
                .thenCompose(part -> part.length == 0
                        ? CompletableFuture.completedFuture(null)
                        : inBackground(() -> append(draftOf(kind), part))
                                .thenCompose(written -> fetch(peer, kind, chunk, offset + part.length)));
    }

    private void append(Path draft, byte[] part) throws IOException {
        try (OutputStream out = SharedDisk.appendInBursts(draft)) {
            out.write(part);
        }
    }

    private void examine(NodeConfig peer, Path draft, Chunk chunk) throws IOException {
        draftStamp = null;
        if (Files.size(draft) != chunk.bytes()) {
            return; // A copy that ends at the same record has taken its place, or it is cut short.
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

    private void adopt(OutputKind kind, Chunk chunk) throws IOException {
        stores.of(kind).publish(draftOf(kind), chunk);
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
