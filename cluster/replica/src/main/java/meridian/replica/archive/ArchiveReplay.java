package meridian.replica.archive;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.replica.peer.Availability;
import meridian.replica.peer.PeerClient;

/**
 * Finds out, in rounds, which gaps the stream can still fill, and says when the core should go back for one that no other
 * snapshotter has. For the replica's thread.
 */
public final class ArchiveReplay {
    public static final long NOT_DUE = Long.MAX_VALUE;

    private static final long ROUND_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** Longer than the pause between sweeps, since a peer may have come by the output since the last. */
    private static final int ROUNDS_OF_PATIENCE = 3;
    /** Two may begin to count a sweep apart, and the second needs another sweep to find what the first has made in a moment. */
    private static final int ROUNDS_BETWEEN_TURNS = 6;
    /** A replay fails again for as long as its snapshot is damaged, or this binary lacks its rules. */
    private static final int MOST_DOUBLINGS = 10;

    private final Node node;
    private final ChunkStore store;
    private final ArchiveRefill refill;
    private final PeerClient peers;
    private final LongFunction<CompletableFuture<Long>> earliestStart;
    private final List<NodeConfig> others;
    /** Snapshotters may serve a role, so those with the same gap must not go back together. */
    private final int turn;

    private boolean busy;
    private long nextRoundNanos;
    private long roundsWaited;
    private int attempts;
    private long dueAfter = NOT_DUE;

    ArchiveReplay(
            Node node,
            ChunkStore store,
            ArchiveRefill refill,
            PeerClient peers,
            LongFunction<CompletableFuture<Long>> earliestStart) {
        this.node = node;
        this.store = store;
        this.refill = refill;
        this.peers = peers;
        this.earliestStart = earliestStart;
        others = node.site().nodes(NodeRole.SNAPSHOTTER).stream()
                .filter(other -> other.id() != node.config().id())
                .toList();
        turn = (int)
                others.stream().filter(other -> other.id() < node.config().id()).count();
        nextRoundNanos = node.clock().nanoTime();
        node.admin()
                .gauge(
                        "archive_replayable_gaps",
                        "Gaps in the archive that the stream can still fill, and is kept for",
                        () -> store.replayableGaps(store.throughSequence()).size());
    }

    /**
     * @param coreStart this node's own core makes all the output after this number
     * @param current a core that the witnesses do not follow may be the last copy of the state, and is never given up for this
     */
    public void poll(long nowNanos, long coreStart, long oldestRecord, boolean current) {
        if (busy || nowNanos - nextRoundNanos < 0) {
            return;
        }
        nextRoundNanos = nowNanos + ROUND_NANOS;
        dueAfter = NOT_DUE;
        long through = Math.max(coreStart, store.throughSequence());
        long inReachAfter = Math.max(oldestRecord - 1, store.holdings().expiredThrough());
        if (store.holdings().gaps(inReachAfter, through).isEmpty()) {
            store.replayableAfter(inReachAfter);
            roundsWaited = 0;
            attempts = 0;
            return;
        }
        busy = true;
        CompletableFuture<Long> replayableAfter = earliestStart.apply(oldestRecord);
        CompletableFuture<Availability> leastAvailable = CompletableFuture.completedFuture(Availability.SERVING);
        for (NodeConfig other : others) {
            replayableAfter = replayableAfter.thenCombine(peers.givenUpThrough(other), Math::max);
            leastAvailable = leastAvailable.thenCombine(
                    peers.availability(other, 0), (one, next) -> one.compareTo(next) < 0 ? one : next);
        }
        replayableAfter
                .thenAccept(store::replayableAfter)
                .thenAcceptBoth(leastAvailable, (known, peer) -> decide(through, current, peer))
                .whenComplete((done, failure) -> busy = false);
    }

    /** A snapshotter that is absent may have the output, or be making it. */
    private void decide(long through, boolean current, Availability others) {
        List<Span> gaps = store.replayableGaps(through);
        if (others == Availability.ABSENT || gaps.isEmpty() || !refill.cannotFill(gaps.get(0))) {
            roundsWaited = 0;
        } else if (current
                && others == Availability.SERVING
                && ++roundsWaited > (ROUNDS_OF_PATIENCE + ROUNDS_BETWEEN_TURNS * turn) << attempts) {
            dueAfter = gaps.get(0).afterSequence();
        }
    }

    public boolean isDue() {
        return dueAfter != NOT_DUE;
    }

    /** For each load of a core. Returns the number at or before which it should start, or {@link #NOT_DUE}. */
    public long begin() {
        long after = dueAfter;
        attempts = Math.min(MOST_DOUBLINGS, attempts + (isDue() ? 1 : 0));
        roundsWaited = 0;
        dueAfter = NOT_DUE;
        return after;
    }
}
