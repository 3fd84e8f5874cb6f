package meridian.replica;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import meridian.platform.Node;
import meridian.replica.certify.ChainHistory;
import meridian.replica.peer.PeerClient;

/** Owns up to a core that was wrong, in the sequence and to operators, and decides whether another is worth a try. */
final class Fencing {
    /** What this witness said at a number on which no majority agreed. */
    private record Dispute(long firstUncertified, long sequence, long chain) {}

    private final Node node;
    private final Announcer announcer;
    private final ReplicaStatus status;
    private final Mailbox mailbox;
    private final Inquest inquest;

    private Dispute undecided; // Until the replay reaches it.
    private CompletableFuture<Void> evidence = CompletableFuture.completedFuture(null);
    private long lastFailureAt = -1;

    Fencing(Node node, PeerClient peers, Announcer announcer, ReplicaStatus status, Mailbox mailbox) {
        this.node = node;
        this.announcer = announcer;
        this.status = status;
        this.mailbox = mailbox;
        inquest = new Inquest(node, peers);
    }

    /**
     * Runs {@code rebuild} on the replica's thread while the evidence is being saved, unless it halts the node instead.
     * It first waits for any earlier evidence, so that there are never more than two cores in memory. The core's thread
     * must have stopped following.
     */
    void fence(Follower fenced, String reason, List<Integer> accusers, Runnable rebuild) {
        long detectedMillis = epochMillis();
        inquest.firstDivergence(fenced.chains(), fenced.certifier().certified(), accusers)
                .thenApply(first -> {
                    announcer.fence(first);
                    status.fenced(first, reason, detectedMillis);
                    return first;
                })
                .thenCombine(evidence, (first, saved) -> first)
                .thenAcceptAsync(
                        first -> {
                            evidence = CompletableFuture.runAsync(
                                    () -> inquest.keepEvidence(fenced.core(), first, reason), node.background());
                            rebuildOrHalt(first, rebuild);
                        },
                        mailbox);
    }

    /** While this holds, the fenced core is still needed. */
    boolean savingEvidence() {
        return !evidence.isDone();
    }

    /** Remembers our newest hash, to be held against the replay's. */
    void noteDispute(Follower stopped) {
        ChainHistory chains = stopped.chains();
        undecided = new Dispute(stopped.certifier().certified() + 1, chains.newest(), chains.at(chains.newest()));
    }

    /** Only a core that starts at or before this number can settle the dispute, if there is one. */
    OptionalLong disputedAt() {
        return undecided == null ? OptionalLong.empty() : OptionalLong.of(undecided.sequence());
    }

    /** A wrong core is gone by now, but operators must still hear that this machine's memory failed. Returns whether it has just turned out so. */
    boolean settleDispute(ChainHistory chains) {
        if (undecided == null || chains.newest() < undecided.sequence()) {
            return false;
        }
        boolean wasWrong = chains.atOr(undecided.sequence(), undecided.chain()) != undecided.chain();
        if (wasWrong) {
            announcer.fence(undecided.firstUncertified());
            status.fenced(undecided.firstUncertified(), "its own replay disagreed with it", epochMillis());
        }
        undecided = null;
        return wasWrong;
    }

    private void rebuildOrHalt(long firstDivergence, Runnable rebuild) {
        if (firstDivergence == lastFailureAt) {
            String reason = "diverged at " + firstDivergence
                    + " again after a rebuild: the fault is in this binary, not in memory";
            evidence.thenRunAsync(() -> node.halt(reason), mailbox);
            return;
        }
        lastFailureAt = firstDivergence;
        rebuild.run();
    }

    private long epochMillis() {
        return TimeUnit.NANOSECONDS.toMillis(node.clock().epochNanos());
    }
}
