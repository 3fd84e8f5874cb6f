package meridian.replica.archive;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import meridian.platform.Admin;
import meridian.platform.Node;
import meridian.platform.Setting;
import meridian.platform.net.Network;
import meridian.replica.lineage.Stamp;
import meridian.replica.lineage.StampedFiles;
import meridian.replica.peer.ArchivedFiles;
import meridian.replica.peer.OutputKind;
import meridian.replica.peer.PeerClient;

/**
 * All certified output, on a snapshotter's disk. It is served by a thread of its own, and so also while the replica is
 * writing a snapshot, catching up or fenced.
 */
public final class OutputArchive {
    private static final long MAX_BATCH_BYTES = 32 << 20;
    private static final int LEAST_CHUNKS = 16;
    private static final long EARLY_CUT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final Node node;
    private final ChunkStores stores;

    /** That of responses and reports, by which a core resumes and gaps are replayed. */
    private final ChunkStore store;

    private final ArchiveRoom room;
    private final int batchBytes;
    private final BooleanSupplier mayServe;
    private volatile long coreStart;
    private volatile boolean cutWanted;
    private long earlyCutNanos;

    private OutputArchive(Node node, BooleanSupplier mayServe, LongSupplier freeBytes) throws IOException {
        this.node = node;
        this.mayServe = mayServe;
        long keptBytes = node.cluster().bytes(Setting.OUTPUT_ARCHIVE_MB);
        stores = new ChunkStores(
                node.config().directory(),
                keptBytes,
                (chunk, damage) -> node.admin().event("archive_damaged", chunk.throughSequence(), damage));
        store = stores.of(OutputKind.PRIVATE);
        batchBytes = (int) Math.min(MAX_BATCH_BYTES, keptBytes / LEAST_CHUNKS);
        room = new ArchiveRoom(node, freeBytes, batchBytes);
        requireOwnFormat();
        this.earlyCutNanos = node.clock().nanoTime() - EARLY_CUT_NANOS;
    }

    /** Files of another format would otherwise be taken for damaged, and replaced. */
    private void requireOwnFormat() throws IOException {
        Chunk oldest = store.holdings().after(0);
        try {
            if (oldest != null) {
                new ChunkReader().streamsIn(oldest.path(store.directory()));
            }
        } catch (ChunkReader.OtherFormatException e) {
            throw new IOException(oldest.path(store.directory()) + ": " + e.getMessage(), e);
        } catch (IOException damaged) {
            // It is reported, and mended, once the archive runs.
        }
    }

    /** @param mayServe whether the files are known to be of this venue's history. Any thread may ask */
    public static OutputArchive start(Node node, BooleanSupplier mayServe) {
        return start(node, mayServe, () -> node.freeBytes(node.config().directory()));
    }

    static OutputArchive start(Node node, BooleanSupplier mayServe, LongSupplier freeBytes) {
        OutputArchive archive;
        try {
            archive = new OutputArchive(node, mayServe, freeBytes);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot open the output archive: " + e.getMessage(), e);
        }
        ChunkStore store = archive.store;
        Admin admin = node.admin();
        admin.gauge("archived", "The last record whose output is archived", store::throughSequence);
        admin.gauge(
                "archived_after",
                "The archive has no gap after this record",
                () -> store.holdings().gaplessAfter(archive.coreStart));
        admin.fact("archive_expired_through", store.holdings()::expiredThrough);
        admin.gauge("archive_bytes", "The size of the archived responses and reports", store.holdings()::bytes);
        admin.gauge(
                "market_data_bytes",
                "The size of the archived market data",
                archive.stores.of(OutputKind.MARKET_DATA).holdings()::bytes);
        admin.gauge(
                "archive_unmended",
                "Damaged files of output that await a sound copy",
                () -> archive.stores.all().stream()
                        .mapToLong(each -> each.holdings().damaged().size())
                        .sum());
        admin.gauge(
                "archive_awaits_room",
                "1 while the core waits for room on the disk",
                () -> archive.awaitsRoom() ? 1 : 0);
        admin.readiness(
                "archive",
                () -> archive.awaitsRoom()
                        ? Optional.of("waiting for room in " + store.directory())
                        : Optional.empty());
        ArchiveUpkeep upkeep = new ArchiveUpkeep(node, archive.stores, archive.room);
        Network network = node.newNetwork();
        node.run(
                "archive",
                network,
                new ArchiveServer(node, network, archive.stores, upkeep, mayServe, () -> archive.cutWanted = true));
        return archive;
    }

    /** Responses, reports and records from before this second of running time may go. For any thread. */
    public void keepFrom(long second) {
        stores.keepFrom(second);
    }

    public boolean awaitsRoom() {
        return room.isLacking();
    }

    public ArchivedFiles files() {
        return stores;
    }

    public List<StampedFiles> stampedFiles() {
        return List.copyOf(stores.all());
    }

    /** @param isForeign whether a stamp is known to be of another history. It is asked on the replica's thread */
    public ArchiveRefill newRefill(PeerClient peers, Executor replicaThread, Predicate<Stamp> isForeign) {
        return new ArchiveRefill(node, stores, room, peers, replicaThread, isForeign);
    }

    /** @param earliestStart gives the earliest number from which a core can replay, if the stream starts at a given one */
    public ArchiveReplay newReplay(
            ArchiveRefill refill, PeerClient peers, LongFunction<CompletableFuture<Long>> earliestStart) {
        return new ArchiveReplay(node, store, refill, peers, earliestStart);
    }

    /** A core that starts at or before this number leaves no gap. An empty archive may start anywhere. */
    public long resumeAfter() {
        return store.throughSequence() == 0 ? Long.MAX_VALUE : store.throughSequence();
    }

    /** For the output of a core that has applied this much. The writer before it must have been closed. */
    public ArchiveWriter writerAfter(long sequence, ArchiveWriter.LastRecord lastRecord) {
        coreStart = sequence;
        if (sequence > resumeAfter()) {
            node.admin()
                    .event(
                            "archive_gap",
                            sequence,
                            "the output since " + resumeAfter() + " must be copied from another snapshotter");
        }
        return new ArchiveWriter(
                stores, room, sequence, lastRecord, batchBytes, node.background(), this::takeCutWanted, mayServe);
    }

    /** Whether somebody has asked for output that may still be in memory. */
    private boolean takeCutWanted() {
        if (!cutWanted || node.clock().nanoTime() - earlyCutNanos < EARLY_CUT_NANOS) {
            return false;
        }
        cutWanted = false;
        earlyCutNanos = node.clock().nanoTime();
        return true;
    }
}
