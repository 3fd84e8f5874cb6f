package meridian.replica;

import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import meridian.platform.Node;
import meridian.platform.NodeRole;
import meridian.replica.certify.Attester;
import meridian.replica.host.RoleLine;
import meridian.replica.host.Standing;
import meridian.replica.snapshot.LaterSnapshot;
import meridian.replica.snapshot.SavedState;

/**
 * The replica's thread's part in one core's life. It publishes and certifies the output, says when the roles may serve, and finds
 * the reasons to give the core up.
 */
final class Supervision {
    private static final long UPKEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private final Node node;
    private final ReplicaParts parts;
    private final Cores cores;
    private final Future<?> warmUp;
    private final Follower follower;
    private final Agreement agreement;
    private final OutputFlow flow;
    private final LaterSnapshot laterSnapshot;
    private final FinalVersionWatch finalVersion;
    private final TwinWatch twinWatch; // One for each core, since a replay meets this node's earlier lives again.
    private final ProceedPace proceedPace = new ProceedPace();
    private final WitnessMove witnessMove;
    private long nextUpkeepNanos;

    Supervision(
            Node node,
            ReplicaParts parts,
            Cores cores,
            Future<?> warmUp,
            Follower follower,
            List<RoleLine> lines,
            Attester.Audience gateways) {
        this.node = node;
        this.parts = parts;
        this.cores = cores;
        this.warmUp = warmUp;
        this.follower = follower;
        nextUpkeepNanos = node.clock().nanoTime();
        agreement = new Agreement(node, parts.relays, gateways, parts.peers, follower, lines);
        flow = new OutputFlow(follower.publishing(), parts.output, lines, parts.coreThread::wakeUp);
        laterSnapshot = new LaterSnapshot(parts.loader, parts.output, follower.applied(), nextUpkeepNanos);
        finalVersion = new FinalVersionWatch(node);
        witnessMove = new WitnessMove(node, parts.announcer);
        twinWatch = new TwinWatch(node.incarnation());
    }

    /** Returns how long this thread may wait for news. */
    long poll(long nowNanos) {
        if (follower.standing().failure() != null && !parts.saving.isReadingCore()) {
            throw follower.standing().failure();
        }
        flow.poll(agreement.mayWaitForWitnesses(nowNanos));
        long head = Math.max(parts.relays.head(), parts.coreThread.head());
        agreement.poll(nowNanos, head, flow.isHalfFullOfUncertified());
        long idleNanos = Math.min(flow.idleNanos(), agreement.idleNanos());
        if (parts.poison.poll()) {
            idleNanos = 0;
            parts.coreThread.wakeUp();
        }
        if (parts.saving.poll(nowNanos, follower, agreement)) {
            parts.coreThread.wakeUp();
        }
        if (parts.snapshotting != null) {
            parts.snapshotting.poll(nowNanos, follower, agreement.progress(), parts.coreThread.oldest());
        }
        if (nowNanos - nextUpkeepNanos >= 0) {
            nextUpkeepNanos = nowNanos + UPKEEP_NANOS;
            upkeep(nowNanos, head);
        }
        return follower.summary().wantsToProceed() ? Math.min(idleNanos, nextUpkeepNanos - nowNanos) : idleNanos;
    }

    private void upkeep(long nowNanos, long head) {
        boolean warm = warmUp.isDone();
        if (warm && !parts.fencing.savingEvidence()) {
            long archiveBytes = parts.snapshotting == null ? 0 : parts.snapshotting.heapBytes();
            parts.memory.poll(
                    nowNanos, follower.summary(), archiveBytes); // Before the roles open, where possible: it may pause.
        }
        if (parts.snapshotting == null) {
            parts.keeper.poll(
                    nowNanos,
                    follower.applied(),
                    follower.summary().storage(),
                    follower.summary().lastChange(),
                    parts.coreThread.oldest(),
                    Long.MAX_VALUE,
                    () -> Long.MAX_VALUE);
        }
        parts.storage.update(follower, agreement.progress().current(nowNanos));
        if (follower.summary().wantsToProceed()
                && agreement.isWitness()
                && agreement.progress().current(nowNanos)
                && proceedPace.asks(
                        nowNanos,
                        follower.summary().sequence(),
                        follower.summary().lastOwnProceed())) {
            parts.announcer.proceed();
        }
        witnessMove.poll(follower, agreement.progress(), nowNanos);
        lookForTwin();
        finalVersion.poll(follower);
        decideWhetherLive(nowNanos, warm);
        parts.status.onHeldBack(parts.snapshotting != null && parts.snapshotting.holdsCoreBack());
        parts.status.onAwaitedWitness(agreement.awaitedWitness());
        parts.status.onEcho(nowNanos, agreement.echo());
        parts.status.update(nowNanos, follower, agreement.progress(), head);
        if (!parts.saving.isReadingCore() && !skipAhead(nowNanos, head)) {
            review(nowNanos);
        }
    }

    private void lookForTwin() {
        if (twinWatch.findsTwin(follower.summary().announced())) {
            node.admin().event("twin", 0, "another process keeps announcing itself under this node's ID");
        }
    }

    private void decideWhetherLive(long nowNanos, boolean warm) {
        Standing standing = follower.standing();
        // Waiting is no use when the witnesses have fallen silent, or are no longer the witnesses.
        boolean stuck = (flow.isHalfFullOfUncertified() || follower.certifier().changePending())
                && agreement.isStalled(nowNanos)
                && !agreement.awaitsAnswers(nowNanos);
        // A halted venue still owes the outcomes of the records before, and word of why there are no more.
        long haltedAt = follower.certifier().witnessesAreAhead() ? 0 : parts.poison.venueHaltedAt();
        standing.setHaltedAt(haltedAt);
        if (haltedAt != 0) {
            agreement.progress().onHalted();
        }
        if (!standing.live()) {
            boolean servesTheHalt = haltedAt == standing.certified() + 1;
            standing.setLive(warm && (agreement.progress().current(nowNanos) || servesTheHalt));
        } else if (stuck) {
            node.admin().event("stopped_serving", follower.applied(), "output could not be certified in time");
            standing.setLive(false);
        }
        ReplicaState state =
                standing.live() && agreement.allRolesServe() ? ReplicaState.LIVE : ReplicaState.CATCHING_UP;
        if (parts.status.enter(state) && state == ReplicaState.LIVE) {
            node.admin().event("live", standing.certified(), "caught up and agreeing");
        }
    }

    /** A snapshotter never skips: its archive would lack the output between. Nor does a replay that is to settle a dispute. */
    private boolean skipAhead(long nowNanos, long head) {
        boolean maySkip = !follower.standing().live()
                && parts.snapshotting == null
                && !parts.fencing.savingEvidence()
                && parts.fencing.disputedAt().isEmpty();
        long applied = follower.applied();
        SavedState later = laterSnapshot.poll(nowNanos, applied, maySkip ? Math.max(0, head - applied) : 0);
        if (later != null) {
            node.admin().event("skipped_ahead", applied, "to the snapshot at " + later.sequence());
            cores.skipTo(later);
        }
        return later != null;
    }

    /** The checks that can end this core's life. None is urgent: a wrong core's output is never certified anyway. */
    private void review(long nowNanos) {
        if (parts.fencing.settleDispute(follower.chains())) {
            parts.keeper.onFoundWrong();
        }
        List<Integer> accusers = follower.certifier().majorityAgainst();
        long oldest = parts.coreThread.oldest();
        if (follower.gate().missedRejection() != 0) {
            parts.keeper.onFoundWrong();
            cores.rebuild(
                    "it has applied record " + follower.gate().missedRejection() + ", which is rejected",
                    stopped -> {});
        } else if (!accusers.isEmpty()) {
            parts.keeper.onFoundWrong();
            cores.fence("witnesses " + accusers + " agree on another hash", accusers);
        } else if (agreement.isWitness() && follower.certifier().disputed() && agreement.isStalled(nowNanos)) {
            cores.rebuild(
                    "the witnesses differ and none has a majority; replaying settles it", parts.fencing::noteDispute);
        } else if (oldest > follower.applied() + 1) {
            cores.rebuild("the stream now starts at " + oldest + "; a snapshot is needed", stopped -> {});
        } else if (parts.snapshotting != null
                && parts.snapshotting.wantsEarlierCore()
                && agreement.progress().current(nowNanos)) {
            cores.rebuild(
                    "the archive has a gap that no other snapshotter can fill; replaying makes it again",
                    stopped -> {});
        } else if (parts.diskCheck.restsOnOtherHistory(follower)) {
            cores.rebuild("it started from files that are not of this venue's history", stopped -> {});
        } else if (node.config().has(NodeRole.MATCHING)
                && agreement.progress().reachedHead()
                && !follower.summary().started()) {
            parts.announcer.proposeGenesis(nowNanos);
        }
    }

    Follower follower() {
        return follower;
    }

    OutputFlow flow() {
        return flow;
    }

    Agreement agreement() {
        return agreement;
    }
}
