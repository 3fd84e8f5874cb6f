package meridian.sequencer.apply;

import java.util.concurrent.CompletableFuture;
import meridian.platform.Miniature;
import meridian.platform.Node;
import meridian.platform.Setting;
import meridian.sequencer.raft.CommittedLog;
import org.agrona.collections.LongArrayQueue;

/**
 * Saves a checkpoint now and then, once a majority has confirmed it, and compacts the Raft log. The log is kept back to
 * the checkpoint before, so that a member that was away briefly needs nothing else.
 */
final class Checkpointer {
    /** An entry counts as this much larger, so that an idle venue's ticks add up too. */
    private static final int ENTRY_OVERHEAD_BYTES = Miniature.size(1024, 64);

    /** How much log a follower that is catching up can hold back. With none, it could chase the leader for ever. */
    private static final int MAX_CHECKPOINTS_OF_LOG = 16;

    private final Node node;
    private final CheckpointFile file;
    private final CommittedLog raft;
    private final long everyBytes;
    private final LongArrayQueue earlierIndices = new LongArrayQueue();

    private long bytesSinceLast;
    private Checkpoint unconfirmed;
    private CompletableFuture<Boolean> saving = CompletableFuture.completedFuture(true);

    Checkpointer(Node node, CheckpointFile file, CommittedLog raft) {
        this.node = node;
        this.file = file;
        this.raft = raft;
        // Copying the tables stops a member's stream for some milliseconds. With periods of their own, the others carry
        // on.
        long usualBytes = 2 * node.cluster().bytes(Setting.SEGMENT_MB);
        everyBytes = usualBytes - usualBytes / 61 * (node.config().id() % 8);
    }

    void onEntry(int bytes) {
        bytesSinceLast += bytes + ENTRY_OVERHEAD_BYTES;
    }

    boolean isDue(long appliedIndex, long wantedIndex) {
        boolean wanted = wantedIndex > file.newest().position().index() && appliedIndex >= wantedIndex;
        return unconfirmed == null && (wanted || bytesSinceLast >= everyBytes);
    }

    void begin(Checkpoint checkpoint) {
        unconfirmed = checkpoint;
        bytesSinceLast = 0;
    }

    void saveIfConfirmed(long confirmedIndex) {
        if (unconfirmed != null && unconfirmed.position().index() <= confirmedIndex) {
            Checkpoint confirmed = unconfirmed;
            unconfirmed = null;
            saving = CompletableFuture.supplyAsync(() -> save(confirmed), node.background());
        }
    }

    boolean isSaving() {
        return !saving.isDone();
    }

    /** Whether the last checkpoint showed the tables to be damaged. Throws if it could not be written. */
    boolean foundDamage() {
        return saving.isDone() && !saving.join();
    }

    void reset() {
        unconfirmed = null;
        bytesSinceLast = 0;
        saving = CompletableFuture.completedFuture(true);
    }

    private boolean save(Checkpoint checkpoint) {
        if (!checkpoint.state().isIntact()) {
            return false;
        }
        long previousIndex = file.newest().position().index();
        earlierIndices.addLong(previousIndex);
        long overdueIndex = earlierIndices.size() > MAX_CHECKPOINTS_OF_LOG ? earlierIndices.pollLong() : -1;
        file.save(checkpoint);
        raft.compact(checkpoint.position(), previousIndex, overdueIndex);
        return true;
    }
}
