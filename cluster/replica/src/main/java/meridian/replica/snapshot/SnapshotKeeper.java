package meridian.replica.snapshot;

import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import meridian.platform.Miniature;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.replica.snapshot.SnapshotSources.Copy;
import meridian.stream.ingress.Ingress;
import meridian.stream.log.StreamSize;

/**
 * A snapshotter's housekeeping, in rounds: checks some of its files, copies from a peer what it lacks, and lets go of
 * history that snapshots safely replace. A stand-in does the same for just those snapshots that too few snapshotters hold,
 * so that history can go on being dropped while one is away.
 */
public final class SnapshotKeeper {
    private static final long ROUND_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final int ROUNDS_PER_CHECK = 5;
    /** A check takes the files in turn until it has read this much, so a small venue has all of them checked each time. */
    private static final int BYTES_PER_CHECK = Miniature.size(16 << 20, 1);

    /** Snapshotters finish the same snapshot at slightly different times. */
    private static final int ROUNDS_BEFORE_STANDING_IN = 3;

    /** Copying disturbs a witness, so it lets a snapshotter be away for five minutes first. */
    private static final int ROUNDS_BEFORE_A_WITNESS_STANDS_IN = Miniature.size(150, ROUNDS_BEFORE_STANDING_IN);

    /** Inside the retention window only the oldest snapshot is needed; the rest merely shorten a replay. */
    private static final int MAX_SNAPSHOTS = 8;

    /** The stream is dropped only up to the snapshot before last, so several must fit within its size. */
    private static final int SNAPSHOTS_PER_SIZE_LIMIT = 4;

    private final Node node;
    private final SnapshotStore store;
    private final SnapshotSources sources;
    private final Ingress ingress;
    private boolean busy;
    private long nextRoundNanos;
    private long rounds;
    private long checks;
    private long released;
    private long scarceRounds;
    private volatile StreamSize streamSize = StreamSize.UNKNOWN;

    public SnapshotKeeper(Node node, SnapshotStore store, SnapshotSources sources, Ingress ingress) {
        this.node = node;
        this.store = store;
        this.sources = sources;
        this.ingress = ingress;
        nextRoundNanos = node.clock().nanoTime();
    }

    /** @param ownThrough snapshots up to here are no longer expected from this node's own core */
    public void poll(long nowNanos, long head, long ownThrough) {
        if (busy || nowNanos - nextRoundNanos < 0) {
            return;
        }
        busy = true;
        long round = rounds++;
        sources.runInBackground(() -> {
                    checkSome(round);
                    streamSize = measureStream();
                })
                .thenCompose(checked -> sources.survey())
                .thenCompose(copies -> tidy(copies, head, ownThrough))
                .whenComplete((done, failure) -> {
                    if (failure != null) {
                        node.admin().event("snapshot_upkeep_failed", head, String.valueOf(failure.getCause()));
                    }
                    busy = false;
                    nextRoundNanos = node.clock().nanoTime() + ROUND_NANOS;
                });
    }

    /** Whether so many bytes have followed the marker that the stream's size calls for another, however few records that is. */
    public boolean wantsMarker(long lastMarker) {
        return streamSize.bytesAfter(lastMarker) >= node.cluster().bytes(Setting.RETAIN_MB) / SNAPSHOTS_PER_SIZE_LIMIT;
    }

    /** Every node's stream has the same bytes, so that of this machine's foremost relay stands for all. */
    private StreamSize measureStream() {
        return node.cluster().nodes(NodeRole.RELAY).stream()
                .filter(relay -> relay.host().equals(node.config().host()))
                .map(relay -> StreamSize.of(relay.directory()))
                .max(Comparator.comparingLong(StreamSize::newestSegment))
                .orElse(StreamSize.UNKNOWN);
    }

    private void checkSome(long round) {
        long[] held = round % ROUNDS_PER_CHECK == 0 ? store.list() : new long[0];
        long bytes = 0;
        for (int count = 0; count < held.length && bytes < BYTES_PER_CHECK; count++) {
            long sequence = held[held.length - 1 - (int) (checks++ % held.length)];
            bytes += store.file(sequence).toFile().length();
            check(sequence);
        }
    }

    private void check(long sequence) {
        try {
            SnapshotStore.verify(store.file(sequence));
        } catch (UncheckedIOException e) {
            node.admin().event("snapshot_damaged", sequence, e.getCause().toString());
            store.setAside(sequence);
        }
    }

    private CompletableFuture<Void> tidy(List<Copy> copies, long head, long ownThrough) {
        List<NodeConfig> snapshotters = node.cluster().nodes(NodeRole.SNAPSHOTTER);
        int wantedCopies = Math.min(2, snapshotters.size());
        Retention retention = Retention.of(
                Retention.independentCopies(copies, snapshotters),
                wantedCopies,
                head - node.cluster().get(Setting.RETAIN_MESSAGES),
                streamSize.excessThrough(node.cluster().bytes(Setting.RETAIN_MB)),
                MAX_SNAPSHOTS);
        if (!node.config().has(NodeRole.SNAPSHOTTER)) {
            return standIn(copies, retention.kept(), wantedCopies);
        }
        if (retention.base() > released) {
            released = retention.base();
            ingress.releaseHistoryBefore(released + 1);
        }
        return holdOnly(retention.kept(), copies, ownThrough);
    }

    private CompletableFuture<Void> standIn(List<Copy> copies, Set<Long> kept, int wantedCopies) {
        List<Long> atSnapshotters = copies.stream()
                .filter(copy -> copy.holder().has(NodeRole.SNAPSHOTTER))
                .map(Copy::sequence)
                .toList();
        Set<Long> scarce = kept.stream()
                .filter(sequence -> Collections.frequency(atSnapshotters, sequence) < wantedCopies)
                .collect(Collectors.toSet());
        scarceRounds = scarce.isEmpty() ? 0 : scarceRounds + 1;
        int patience =
                node.config().has(NodeRole.MATCHING) ? ROUNDS_BEFORE_A_WITNESS_STANDS_IN : ROUNDS_BEFORE_STANDING_IN;
        return holdOnly(scarce, copies, scarceRounds < patience ? 0 : Long.MAX_VALUE);
    }

    /** Retires the others, and copies the newest of these that is missing here, unless it is after {@code copyThrough}. */
    private CompletableFuture<Void> holdOnly(Set<Long> wanted, List<Copy> copies, long copyThrough) {
        List<Long> own =
                copies.stream().filter(sources::isOwn).map(Copy::sequence).toList();
        CompletableFuture<Void> pruned = sources.runInBackground(() ->
                own.stream().filter(sequence -> !wanted.contains(sequence)).forEach(store::retire));
        return copies.stream()
                .filter(copy -> copy.sequence() <= copyThrough && wanted.contains(copy.sequence()))
                .filter(copy -> !own.contains(copy.sequence()))
                .findFirst()
                .map(missing -> pruned.thenCompose(done -> copy(missing)))
                .orElse(pruned);
    }

    private CompletableFuture<Void> copy(Copy copy) {
        return sources.fetch(copy, true)
                .thenCompose(draft -> sources.runInBackground(() -> {
                    try {
                        SnapshotStore.verify(draft);
                        store.publish(draft, copy.sequence());
                        node.admin()
                                .event(
                                        "snapshot_copied",
                                        copy.sequence(),
                                        "from " + copy.holder().name());
                    } finally {
                        SnapshotStore.delete(draft);
                    }
                }));
    }
}
