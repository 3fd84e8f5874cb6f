package meridian.replica.snapshot;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import meridian.platform.ClusterConfig;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.disk.SharedDisk;
import meridian.replica.lineage.Stamp;
import meridian.replica.peer.ChunkName;
import meridian.replica.peer.Download;
import meridian.replica.peer.OutputKind;
import meridian.replica.peer.PeerClient;

/** Finds out which nodes hold which snapshots, and fetches them. Futures complete on the replica's thread. */
public final class SnapshotSources {
    /** One copy of a snapshot. */
    record Copy(long sequence, NodeConfig holder) {}

    private final Node node;
    private final SnapshotStore store;
    private final PeerClient peers;
    private final Executor replicaThread;
    private final Predicate<Stamp> isForeign;
    private final List<NodeConfig> standIns;

    public SnapshotSources(
            Node node, SnapshotStore store, PeerClient peers, Executor replicaThread, Predicate<Stamp> isForeign) {
        this.isForeign = isForeign;
        this.node = node;
        this.store = store;
        this.peers = peers;
        this.replicaThread = replicaThread;
        standIns = standIns(node.site());
    }

    /**
     * They hold the second copy while a snapshotter is away: the risk replicas, for which no order waits. Where those are the
     * snapshotters, it has to be one matching replica, on another machine if there is one.
     */
    static List<NodeConfig> standIns(ClusterConfig cluster) {
        List<NodeConfig> snapshotters = cluster.nodes(NodeRole.SNAPSHOTTER);
        List<NodeConfig> risk = cluster.nodes(NodeRole.RISK);
        if (risk.isEmpty() || !snapshotters.containsAll(risk)) {
            return risk.stream().filter(each -> !snapshotters.contains(each)).toList();
        }
        return cluster.nodes(NodeRole.MATCHING).stream()
                .filter(each -> !snapshotters.contains(each))
                .min(Comparator.comparing(each ->
                        snapshotters.stream().anyMatch(other -> other.host().equals(each.host()))))
                .stream()
                .toList();
    }

    boolean isStandIn() {
        return standIns.stream().anyMatch(each -> each.id() == node.config().id());
    }

    /** Asks those that hold snapshots while all is well. */
    CompletableFuture<Survey> survey() {
        return survey(node.site(), peer -> peer.has(NodeRole.SNAPSHOTTER) || standIns.contains(peer));
    }

    /** While every snapshotter is away, it is the witnesses that save. */
    CompletableFuture<Survey> surveyForTheNewest() {
        List<NodeConfig> snapshotters = node.site().nodes(NodeRole.SNAPSHOTTER);
        return survey().thenCompose(
                        usual -> !snapshotters.isEmpty() && usual.silent().containsAll(snapshotters)
                                ? surveyEveryReplica()
                                : CompletableFuture.completedFuture(usual));
    }

    CompletableFuture<Survey> surveyEveryReplica() {
        return survey(node.site(), NodeConfig::isReplica);
    }

    /** The other site is asked only if this one has nothing to start from, as when it is new. */
    CompletableFuture<Survey> surveyForAStart(long oldestRecord) {
        return surveyEveryReplica()
                .thenCompose(here ->
                        here.offersStart(oldestRecord) || !node.cluster().hasStandby()
                                ? CompletableFuture.completedFuture(here)
                                : surveyBothSites());
    }

    /** For the earliest start. A new site has none but those that its first replicas happened to load. */
    CompletableFuture<Survey> surveyBothSites() {
        return survey(node.cluster(), NodeConfig::isReplica);
    }

    /** For any thread. */
    CompletableFuture<Survey> surveyEveryReplicaSoon() {
        return CompletableFuture.supplyAsync(this::surveyEveryReplica, replicaThread)
                .thenCompose(survey -> survey);
    }

    /** The copies come newest first, and among equals this node's own first, then this machine's, then this site's. */
    private CompletableFuture<Survey> survey(ClusterConfig among, Predicate<NodeConfig> asked) {
        CompletableFuture<Survey> survey = heldBy(node.config(), inBackground(store::list));
        for (NodeConfig peer : among.nodes()) {
            if (asked.test(peer) && peer.id() != node.config().id()) {
                survey = survey.thenCombine(heldBy(peer, peers.snapshots(peer)), Survey::and);
            }
        }
        Comparator<Copy> order = Comparator.comparingLong((Copy copy) -> -copy.sequence())
                .thenComparing(copy -> !isOwn(copy))
                .thenComparing(
                        copy -> !copy.holder().host().equals(node.config().host()))
                .thenComparing(copy -> !copy.holder().sharesASiteWith(node.config()));
        return survey.thenApply(
                found -> new Survey(found.copies().stream().sorted(order).toList(), found.silent()));
    }

    private static CompletableFuture<Survey> heldBy(NodeConfig holder, CompletableFuture<long[]> answer) {
        return answer.handle((held, failure) ->
                failure == null ? new Survey(copies(held, holder), List.of()) : new Survey(List.of(), List.of(holder)));
    }

    /** Puts a new snapshot in front of the copies, if a snapshotter that has just answered finds one worth taking. */
    CompletableFuture<List<Copy>> withFreshCopy(List<Copy> copies) {
        return copies.stream()
                .filter(copy -> copy.holder().has(NodeRole.SNAPSHOTTER) && !isOwn(copy))
                .findFirst()
                .map(newest -> peers.freshSnapshot(newest.holder())
                        .thenApply(sequence -> sequence <= copies.get(0).sequence()
                                ? copies
                                : Stream.concat(Stream.of(new Copy(sequence, newest.holder())), copies.stream())
                                        .toList()))
                .orElse(CompletableFuture.completedFuture(copies));
    }

    /** How far the furthest archive of another snapshotter that answers goes; 0 if none has any. */
    CompletableFuture<Long> archivedByOthers() {
        return node.site().nodes(NodeRole.SNAPSHOTTER).stream()
                .filter(peer -> peer.id() != node.config().id())
                .map(peer -> peers.newestChunk(peer, OutputKind.PRIVATE, 0, Long.MAX_VALUE)
                        .thenApply(found -> found.filter(this::isOfThisHistory)
                                .map(ChunkName::throughSequence)
                                .orElse(0L))
                        .exceptionally(silent -> 0L))
                .reduce(CompletableFuture.completedFuture(0L), (one, other) -> one.thenCombine(other, Math::max));
    }

    private boolean isOfThisHistory(ChunkName chunk) {
        return !isForeign.test(new Stamp(chunk.throughSequence(), 0, chunk.timelineId()));
    }

    /**
     * How far a second archive does without the stream. Where the snapshotters have machines of their own, only one on
     * another machine counts.
     */
    CompletableFuture<Long> inASecondArchive() {
        List<NodeConfig> others = node.site().nodes(NodeRole.SNAPSHOTTER).stream()
                .filter(peer -> peer.id() != node.config().id())
                .toList();
        List<NodeConfig> elsewhere = others.stream()
                .filter(peer -> !peer.host().equals(node.config().host()))
                .toList();
        return (elsewhere.isEmpty() ? others : elsewhere)
                .stream()
                        .map(peers::needsHistoryAfter)
                        .reduce((one, other) -> one.thenCombine(other, Math::max))
                        .orElse(CompletableFuture.completedFuture(Long.MAX_VALUE));
    }

    /** The earliest number from which a core can replay. A snapshotter that is silent may hold any snapshot. */
    public CompletableFuture<Long> earliestStart(long oldestRecord) {
        return oldestRecord <= 1
                ? CompletableFuture.completedFuture(0L)
                : surveyBothSites()
                        .thenApply(survey -> survey.silent().stream().anyMatch(this::isAwaited)
                                ? oldestRecord - 1
                                : survey.earliestStart(oldestRecord).orElse(oldestRecord - 1));
    }

    /** The venue keeps no history for a standby's sake. */
    private boolean isAwaited(NodeConfig silent) {
        return silent.has(NodeRole.SNAPSHOTTER) && (node.standsBy() || silent.sharesASiteWith(node.config()));
    }

    /** A holder has checked its files at its start, but may have been running since before the histories parted. */
    void refuseOtherHistory(Stamp stamp) {
        if (isForeign.test(stamp)) {
            throw new IllegalStateException("the snapshot is not of this venue's history");
        }
    }

    int ownId() {
        return node.config().id();
    }

    boolean isOwn(Copy copy) {
        return copy.holder().id() == node.config().id();
    }

    /** Copies a peer's snapshot into a draft, unverified. */
    CompletableFuture<Path> fetch(Copy copy) {
        // A part comes by the link, and is read by the thread, that orders wait for.
        int partBytes = node.config().executesOrders() ? SharedDisk.BURST_BYTES : Download.ANY_SIZE;
        return inBackground(store::newDraft)
                .thenCompose(draft -> download(copy, partBytes, part -> SnapshotStore.append(draft, part))
                        .thenApply(done -> draft)
                        .whenComplete((done, failure) -> {
                            if (failure != null) {
                                node.background().execute(() -> SnapshotStore.discard(draft));
                            }
                        }));
    }

    /** For loading, which must not depend on room on this node's disk. The caller closes the result. */
    CompletableFuture<SnapshotInMemory> fetchIntoMemory(Copy copy) {
        SnapshotInMemory file = new SnapshotInMemory();
        return download(copy, Download.ANY_SIZE, file::append)
                .thenApply(done -> file)
                .whenComplete((done, failure) -> {
                    if (failure != null) {
                        file.close();
                    }
                });
    }

    private CompletableFuture<Void> download(Copy copy, int partBytes, Consumer<ByteBuffer> keep) {
        return peers.download(copy.holder(), copy.sequence(), partBytes)
                .into(part -> runInBackground(() -> keep.accept(part)));
    }

    <T> CompletableFuture<T> inBackground(Supplier<T> work) {
        return CompletableFuture.supplyAsync(work, node.background())
                .whenCompleteAsync((result, failure) -> {}, replicaThread);
    }

    CompletableFuture<Void> runInBackground(Runnable work) {
        return inBackground(() -> {
            work.run();
            return null;
        });
    }

    private static List<Copy> copies(long[] sequences, NodeConfig holder) {
        return LongStream.of(sequences)
                .mapToObj(sequence -> new Copy(sequence, holder))
                .toList();
    }
}
