package meridian.sequencer.raft;

import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import meridian.sequencer.rejoin.Position;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;

/**
 * What Ratis takes for our state machine. It holds no state: the applier reads committed entries from the log on its
 * own thread, which saves every order a hand-off and lets the applier go back and read them again.
 */
final class Hooks extends BaseStateMachine {
    private static final CompletableFuture<Message> APPLIED = CompletableFuture.completedFuture(Message.EMPTY);
    private static final CompletableFuture<Void> READY = CompletableFuture.completedFuture(null);

    private final Runnable onRoleChange;
    private final Runnable onApplied;
    private final Consumer<Throwable> onLogFailure;
    private volatile SnapshotInfo snapshot;
    private volatile Thread logThread;
    private volatile SlowLane.Task beforeFlush = () -> {};

    Hooks(Position checkpoint, Runnable onRoleChange, Runnable onApplied, Consumer<Throwable> onLogFailure) {
        this.onRoleChange = onRoleChange;
        this.onApplied = onApplied;
        this.onLogFailure = onLogFailure;
        if (!checkpoint.equals(Position.NONE)) {
            onCheckpoint(checkpoint);
            setLastAppliedTermIndex(Protos.termIndex(checkpoint));
        }
    }

    void onCheckpoint(Position checkpoint) {
        snapshot = new FileListSnapshotInfo(List.of(), Protos.termIndex(checkpoint));
    }

    /** It runs on the log's thread, and if it fails, so does the log. */
    void beforeFlush(SlowLane.Task task) {
        beforeFlush = task;
    }

    /** Whether a thread that has written entries is still running. */
    boolean logThreadIsAlive() {
        return logThread != null && logThread.isAlive();
    }

    @Override
    public CompletableFuture<Void> flush(long logIndex) {
        logThread = Thread.currentThread();
        try {
            beforeFlush.run();
            return READY;
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    @Override
    public SnapshotInfo getLatestSnapshot() {
        return snapshot;
    }

    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        LogEntryProto entry = transaction.getLogEntry();
        updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
        onApplied.run();
        return APPLIED;
    }

    @Override
    public void notifyLeaderReady() {
        onRoleChange.run();
    }

    @Override
    public void notifyNotLeader(Collection<TransactionContext> pending) {
        onRoleChange.run();
    }

    @Override
    public void notifyLogFailed(Throwable cause, LogEntryProto entry) {
        onLogFailure.accept(cause);
    }
}
