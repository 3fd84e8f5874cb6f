package meridian.replica;

import java.util.List;
import meridian.replica.host.RoleLine;
import meridian.replica.host.Standing;

/**
 * Lets one core's output be published while the roles and the archive have room for it. While they have none, the core decides a
 * few batches more, and then waits too. For the replica's thread.
 */
final class OutputFlow {
    /** The roles and the archive do not say when they have made room. */
    private static final long HELD_BACK_NAP_NANOS = 500_000;

    private static final long LONGEST_CYCLE_NANOS = 25_000_000;

    private final Publishing publishing;
    private final Standing standing;
    private final CoreOutput output;
    private final RoleLine[] lines;
    private final Runnable wakeCore;
    private boolean heldBack;
    private long polledNanos;
    /** It leaves out this thread's own pauses. Those stop the roles too, and on a shared host they stop both replicas of a role. */
    private long awakeNanos;

    OutputFlow(Publishing publishing, CoreOutput output, List<RoleLine> lines, Runnable wakeCore) {
        this.publishing = publishing;
        this.output = output;
        this.lines = lines.toArray(RoleLine[]::new);
        this.wakeCore = wakeCore;
        standing = publishing.standing();
    }

    /** @param waitsForWitnesses whether to pause while half of a ring is uncertified, rather than overfill it */
    void poll(long nowNanos, boolean waitsForWitnesses) {
        boolean archiveHasRoom = output.advanceArchive(standing.applied(), standing.certified());
        awakeNanos += Math.min(Math.abs(nowNanos - polledNanos), LONGEST_CYCLE_NANOS);
        polledNanos = nowNanos;
        heldBack = !rolesHaveRoom() || !archiveHasRoom || (waitsForWitnesses && isHalfFullOfUncertified());
        if (!heldBack && publishing.hasMore()) {
            if (publishing.publish()) {
                wakeCore.run();
            }
            for (RoleLine line : lines) {
                line.onApplied();
            }
        }
    }

    private boolean rolesHaveRoom() {
        boolean room = true;
        for (RoleLine line : lines) {
            room &= !line.holdsCoreBack(awakeNanos);
        }
        return room;
    }

    boolean isHalfFullOfUncertified() {
        return output.isHalfFullAfter(standing.certified());
    }

    long idleNanos() {
        if (!publishing.hasMore()) {
            return Long.MAX_VALUE;
        }
        return heldBack ? HELD_BACK_NAP_NANOS : 0;
    }
}
