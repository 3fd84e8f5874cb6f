package meridian.replica;

import java.util.concurrent.CompletableFuture;
import meridian.core.Core;
import meridian.core.DamagedStateException;
import meridian.replica.snapshot.Rescue;
import meridian.replica.snapshot.SnapshotWriter;

/** Saves the core whenever it has stopped for that: a snapshotter's at a marker, and any replica's in a {@link Rescue}. For the replica's thread. */
final class Saving {
    private final SnapshotWriter writer;
    private final Rescue rescue;

    private CompletableFuture<Void> copying;

    Saving(SnapshotWriter writer, Rescue rescue) {
        this.writer = writer;
        this.rescue = rescue;
    }

    /** Returns whether the core's thread has something new to do. */
    boolean poll(long nowNanos, Follower follower, Agreement agreement) {
        writer.publishThrough(follower.certifier().certified());
        if (rescue.isOnlyCopy() && agreement.isStalled(nowNanos)) {
            writer.keepUncertified();
        }
        if (follower.isLentOut()) {
            return saveAndGiveBack(follower);
        }
        if (rescue.isWanted() && !rescue.holdsLastState()) {
            writer.forgetLastState();
        }
        if (rescue.isWanted() && agreement.progress().reachedHead() && !writer.isWriting() && !writer.hasDraft()) {
            rescue.onBegun();
            follower.askToLendOut();
            return true;
        }
        return false;
    }

    /** Whether another thread is reading the core. */
    boolean isReadingCore() {
        return copying != null && !copying.isDone();
    }

    void abandon() {
        copying = null;
        writer.discardDrafts();
    }

    private boolean saveAndGiveBack(Follower follower) {
        if (copying == null) {
            Core core = follower.core();
            copying = writer.isWriting()
                    ? null
                    : writer.save(follower.publishing().stampAt(core.sequence()), () -> core.freeze(writer.memory()));
        } else if (copying.isDone()) {
            Throwable damage = copying.handle((done, failure) -> failure).join();
            copying = null;
            if (damage != null) {
                throw new DamagedStateException("found while saving a snapshot: " + damage.getCause());
            }
            follower.giveBack();
            return true;
        }
        return false;
    }
}
