package meridian.replica;

import java.util.List;
import meridian.replica.host.RoleLine;
import meridian.replica.host.Standing;

/**
 * Lets one core's output be published while the archive has room for it. While that has none, the core decides a
 * few batches more, and then waits too. For the replica's thread.
 */
final class OutputFlow {
    /** The roles and the archive do not say when they have made room. */
    private static final long HELD_BACK_NAP_NANOS = 500_000;

    private final Publishing publishing;
    private final Standing standing;
    private final CoreOutput output;
    private final RoleLine[] lines;
    private final Runnable wakeCore;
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
        boolean archiveHasRoom = output.advanceArchive(standing.applied(), standing.certified());
        heldBack = !archiveHasRoom || (waitsForWitnesses && isHalfFullOfUncertified());
        if (!heldBack && publishing.hasMore()) {
            if (publishing.publish()) {
                wakeCore.run();
            }
            for (RoleLine line : lines) {
                line.onApplied();
            }
        }
        overflows = false;
        for (RoleLine line : lines) {
            overflows |= line.refill();
        }
    }

    boolean isHalfFullOfUncertified() {
        return output.isHalfFullAfter(standing.certified());
    }

    long idleNanos() {
        if (!publishing.hasMore()) {
            return overflows ? HELD_BACK_NAP_NANOS : Long.MAX_VALUE;
        }
        return heldBack ? HELD_BACK_NAP_NANOS : 0;
    }
}
