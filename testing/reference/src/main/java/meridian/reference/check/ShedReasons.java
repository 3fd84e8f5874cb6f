package meridian.reference.check;

import java.util.EnumSet;
import java.util.Set;
import meridian.protocol.sbe.RejectReason;

/** The reasons for which a valid order is turned away through no fault of its sender's. The load and the checker count by this one list. */
public final class ShedReasons {
    private static final Set<RejectReason> REASONS = EnumSet.of(
            // For want of time.
            RejectReason.Overloaded,
            RejectReason.DeadlinePassed,
            RejectReason.VenueRestarted,
            RejectReason.RateLimit,
            // For want of price feeds or a risk replica.
            RejectReason.StaleIndex,
            RejectReason.NoPriceQuorum,
            RejectReason.NoRiskReplica,
            // For want of disk or memory.
            RejectReason.DisksLow,
            RejectReason.DisksFull,
            RejectReason.VenueFull);

    private ShedReasons() {}

    /** @param reason null for a request that was not rejected */
    public static boolean contains(RejectReason reason) {
        return REASONS.contains(reason);
    }
}
