package meridian.replica;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import meridian.core.DamagedStateException;
import meridian.core.UnknownVersionException;
import meridian.core.view.NodeView;
import meridian.platform.Node;
import meridian.platform.NodeRole;
import meridian.replica.certify.Attester;
import meridian.replica.host.RoleHost;
import meridian.replica.host.RoleLine;
import meridian.replica.snapshot.SavedState;
import meridian.stream.StreamTail;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica's cores, one after another. It loads one, gives it up when it is wrong or of no use, and loads the next. For the replica's thread. */
final class Cores {
    private static final Logger LOG = LoggerFactory.getLogger(Cores.class);
    private static final long SNAPSHOTTER_START_NANOS = TimeUnit.SECONDS.toNanos(15);
    private static final long RELOAD_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Node node;
    private final ReplicaParts parts;
    private final StreamTail records; // For the core's thread.
    private final List<RoleHost> roles;
    private final Future<?> warmUp;
    private final Attester.Audience gateways;
    private final long startNanos;

    private Supervision life; // None while loading or fenced.
    private boolean wantsCore = true;
    private boolean startedWithoutSnapshot;
    private long nextLoadNanos;

    Cores(
            Node node,
            ReplicaParts parts,
            StreamTail records,
            List<RoleHost> roles,
            Future<?> warmUp,
            Attester.Audience gateways) {
        this.node = node;
        this.parts = parts;
        this.records = records;
        this.roles = roles;
        this.warmUp = warmUp;
        this.gateways = gateways;
        startNanos = node.clock().nanoTime();
        nextLoadNanos = startNanos;
    }

    /** Null while there is no core. */
    Supervision present() {
        return life;
    }

    /** Returns how long this thread may wait for news. */
    long poll(long nowNanos) {
        if (life == null) {
            if (wantsCore && parts.diskCheck.allowsLoading() && nowNanos - nextLoadNanos >= 0) {
                load(nowNanos);
            }
            return Long.MAX_VALUE;
        }
        try {
            return life.poll(nowNanos);
        } catch (UnknownVersionException e) {
            stopOrAwaitSnapshot(e, nowNanos);
        } catch (DamagedStateException e) {
            fence(e.getMessage(), List.of());
        }
        return Long.MAX_VALUE;
    }

    /**
     * Rules that were rolled back stay in history, and only a later snapshot gets an older binary past them. When a whole
     * cluster starts, the snapshotters may have yet to make one.
     */
    private void stopOrAwaitSnapshot(UnknownVersionException unknown, long nowNanos) {
        boolean mayLookAgain = (startedWithoutSnapshot || parts.snapshotting != null) && mayAwaitASnapshot(nowNanos);
        life.follower().publishing().finishUnheard();
        node.admin()
                .event(
                        "rebuild",
                        life.follower().applied(),
                        unknown.getMessage() + "; looking for a snapshot from after a rollback");
        giveUpCore(
                ReplicaState.LOADING,
                stopped ->
                        whenDone(parts.loader.loadPastARollback(stopped.applied(), parts.output), (later, failure) -> {
                            if (failure == null && later.isPresent()) {
                                followFrom(later.get());
                            } else if (failure == null && mayLookAgain) {
                                wantsCore = true;
                            } else {
                                haltUnlessASnapshotMayCome(unknown.getMessage());
                            }
                        }));
    }

    private boolean mayAwaitASnapshot(long nowNanos) {
        return nowNanos - startNanos < SNAPSHOTTER_START_NANOS
                && !node.site().nodes(NodeRole.SNAPSHOTTER).isEmpty();
    }

    private void haltUnlessASnapshotMayCome(String unknownRules) {
        if (parts.loader.missedASnapshotter()) {
            LOG.warn("{}; a snapshotter that does not answer may hold a snapshot from after a rollback", unknownRules);
            wantsCore = true;
        } else if (parts.loader.foundNoneAtASnapshotter()
                && mayAwaitASnapshot(node.clock().nanoTime())) {
            LOG.warn(
                    "{}; no snapshotter has a snapshot, so a witness may yet save one from after a rollback",
                    unknownRules);
            wantsCore = true;
        } else {
            node.halt(unknownRules);
        }
    }

    private void load(long nowNanos) {
        wantsCore = false;
        nextLoadNanos = nowNanos + RELOAD_PAUSE_NANOS;
        parts.status.enter(ReplicaState.LOADING);
        long oldestRecord = parts.coreThread.oldest();
        CompletableFuture<SavedState> loading = parts.snapshotting == null
                ? parts.loader.load(
                        parts.output, oldestRecord, parts.fencing.disputedAt().orElse(Long.MAX_VALUE))
                : parts.snapshotting.load(parts.loader, parts.output, oldestRecord);
        whenDone(loading, (state, failure) -> {
            if (failure == null) {
                followFrom(state);
            } else {
                haltUnlessASnapshotMayCome(Objects.requireNonNullElse(
                        failure.getCause().getMessage(), failure.getCause().toString()));
            }
        });
    }

    private void followFrom(SavedState state) {
        long sequence = state.sequence();
        LOG.info("following from {}", sequence);
        startedWithoutSnapshot = sequence == 0;
        parts.diskCheck.onLoaded();
        Follower follower = new Follower(
                state,
                parts.poison.gateFor(state.core(), records::timelineAt),
                node.config().id(),
                records,
                parts.output,
                proposer -> parts.snapshotting != null && parts.snapshotting.savesMarkerOf(proposer));
        List<RoleLine> lines =
                roles.stream().map(role -> role.attach(follower.standing())).toList();
        life = new Supervision(node, parts, this, warmUp, follower, lines, gateways);
        parts.output.connect(
                lines.stream().map(RoleLine::ring).toList(),
                parts.snapshotting == null ? null : parts.snapshotting.begin(follower));
        parts.status.enter(ReplicaState.CATCHING_UP);
        parts.coreThread.follow(follower, life.flow(), lines);
    }

    void skipTo(SavedState later) {
        giveUpCore(ReplicaState.CATCHING_UP, stopped -> followFrom(later));
    }

    void fence(String reason, List<Integer> accusers) {
        giveUpCore(
                ReplicaState.FENCED, stopped -> parts.fencing.fence(stopped, reason, accusers, () -> wantsCore = true));
    }

    void rebuild(String reason, Consumer<Follower> whenStopped) {
        node.admin().event("rebuild", life.follower().applied(), reason);
        giveUpCore(ReplicaState.LOADING, whenStopped.andThen(stopped -> wantsCore = true));
    }

    /** Closes the roles, and goes on once the core's thread has let go. It does not wait for the roles' threads. */
    private void giveUpCore(ReplicaState state, Consumer<Follower> whenStopped) {
        Follower givenUp = life.follower();
        givenUp.standing().setLive(false);
        roles.forEach(RoleHost::detach);
        life = null;
        parts.storage.forget();
        parts.status.enter(state);
        whenDone(parts.coreThread.stop(), (stopped, never) -> {
            givenUp.publishing().finishUnheard();
            parts.saving.abandon();
            if (parts.snapshotting != null) {
                parts.snapshotting.abandon();
            }
            parts.memory.onGivenUp(givenUp.core());
            NodeView announced = givenUp.summary().announced();
            if (parts.poison.onCoreGivenUp(
                    givenUp.applied(), announced != null && announced.incarnation() == node.incarnation())) {
                wantsCore = true; // This one will stop before the record.
            } else {
                whenStopped.accept(givenUp);
            }
        });
    }

    /** Goes on on the replica's thread. */
    @SuppressWarnings("FutureReturnValueIgnored") // Posting a task cannot fail.
    private <T> void whenDone(CompletableFuture<T> work, BiConsumer<T, Throwable> then) {
        work.whenComplete((result, failure) -> parts.mailbox.execute(() -> then.accept(result, failure)));
    }
}
