package meridian.sequencer.raft;

import java.util.Collection;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import meridian.sequencer.rejoin.Position;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;

/**
 * What Ratis takes for our state machine. It holds no state: the applier reads committed entries from the log on its
 * own thread, which saves every order a hand-off and lets the applier go back and read them again.
 */
final class Hooks extends BaseStateMachine {
    private final Runnable onProgress;
    private final Runnable onCommit;
    private final Consumer<Throwable> onLogFailure;
    private volatile BooleanSupplier mayStand = () -> true;
    private volatile LogKeeper keeper = LogKeeper.NONE;
    private volatile SnapshotInfo snapshot;

    /**
     * @param onProgress called on any thread when the member's role has changed, or a leader has more on disk
     * @param onCommit called on the thread that finds more entries committed
     */
    Hooks(Position checkpoint, Runnable onProgress, Runnable onCommit, Consumer<Throwable> onLogFailure) {
        this.onProgress = onProgress;
        this.onCommit = onCommit;
        this.onLogFailure = onLogFailure;
        if (!checkpoint.equals(Position.NONE)) {
            onCheckpoint(checkpoint);
            setLastAppliedTermIndex(Protos.termIndex(checkpoint));
        }
    }

    /** To be called before the server starts. */
    Hooks keptBy(LogKeeper logKeeper) {
        keeper = logKeeper;
        return this;
    }

    Hooks standingOnlyIf(BooleanSupplier condition) {
        mayStand = condition;
        return this;
    }

    boolean mayStand() {
        return mayStand.getAsBoolean();
    }

    LogKeeper keeper() {
        return keeper;
    }

    void onCheckpoint(Position checkpoint) {
        snapshot = new FileListSnapshotInfo(List.of(), Protos.termIndex(checkpoint));
    }

    long checkpointIndex() {
        return snapshot == null ? RaftLog.INVALID_LOG_INDEX : snapshot.getIndex();
    }

    void onProgress() {
        onProgress.run();
    }

    void onCommit() {
        onCommit.run();
    }

    void onLogFailure(Throwable cause) {
        onLogFailure.accept(cause);
    }

    @Override
    public SnapshotInfo getLatestSnapshot() {
        return snapshot;
    }

    @Override
    public void notifyLeaderReady() {
        onProgress();
    }

    @Override
    public void notifyNotLeader(Collection<TransactionContext> pending) {
        onProgress();
    }
}
