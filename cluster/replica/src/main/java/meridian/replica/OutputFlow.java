package meridian.replica;

import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import meridian.replica.host.RoleLine;
import meridian.replica.host.Standing;

/**
 * Lets one core's output be published while the archive has room for it. While that has none, the core decides a
 * few batches more, and then waits too. For the replica's thread, apart from {@link #publishAtOnce}.
 */
final class OutputFlow {
    /** The roles and the archive do not say when they have made room. */
    private static final long HELD_BACK_NAP_NANOS = 500_000;

    /** A core with a backlog is what the venue waits for, so it is spared the waking of this thread (journal/1851). */
    private static final long BACKLOG_NAP_NANOS = 1_000_000;

    private final Publishing publishing;
    private final Standing standing;
    private final CoreOutput output;
    private final RoleLine[] lines;
    private final Runnable wakeCore;
    /** Held by whichever thread publishes. The core's thread never waits for it. */
    private final Lock turn = new ReentrantLock();

    private boolean heldBack;
    private boolean overflows;

    OutputFlow(Publishing publishing, CoreOutput output, List<RoleLine> lines, Runnable wakeCore) {
        this.publishing = publishing;
        this.output = output;
        this.lines = lines.toArray(RoleLine[]::new);
        this.wakeCore = wakeCore;
        standing = publishing.standing();
    }

    /** @param waitsForWitnesses whether to pause while half of a ring is uncertified, rather than overfill it */
    void poll(boolean waitsForWitnesses) {
        turn.lock();
        try {
            pollInTurn(waitsForWitnesses);
        } finally {
            turn.unlock();
        }
    }

    /**
     * For the core's thread, when it has decided a few records and has no more. It can publish those sooner than another thread could
     * wake to do so, and a gateway that runs ahead then needs nothing of the replica's thread. See {@code journal/1071}.
     */
    void publishAtOnce() {
        if (output.isArchived() || !aRoleRunsAhead() || !turn.tryLock()) {
            return;
        }
        try {
            if (!heldBack && publishing.waiting() == 1 && !output.isHalfFullAfter(standing.certified())) {
                publish();
            }
        } finally {
            turn.unlock();
        }
    }

    private boolean aRoleRunsAhead() {
        for (RoleLine line : lines) {
            if (line.runsAhead()) {
                return true;
            }
        }
        return false;
    }

    private void pollInTurn(boolean waitsForWitnesses) {
        boolean archiveHasRoom = output.advanceArchive(standing.applied(), standing.certified());
        heldBack = !archiveHasRoom || (waitsForWitnesses && isHalfFullOfUncertified());
        if (!heldBack && publishing.hasMore()) {
            publish();
        }
        overflows = false;
        for (RoleLine line : lines) {
            overflows |= line.refill();
        }
    }

    private void publish() {
        if (publishing.publish()) {
            wakeCore.run();
        }
        for (RoleLine line : lines) {
            line.onApplied();
        }
    }

    boolean isHalfFullOfUncertified() {
        turn.lock();
        try {
            return output.isHalfFullAfter(standing.certified());
        } finally {
            turn.unlock();
        }
    }

    long idleNanos() {
        if (!publishing.hasMore()) {
            return overflows ? HELD_BACK_NAP_NANOS : publishing.expectsMore() ? BACKLOG_NAP_NANOS : Long.MAX_VALUE;
        }
        return heldBack ? HELD_BACK_NAP_NANOS : 0;
    }
}
