package meridian.sequencer.intake;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * The time that a leader stamps: its monotonic clock, set by a majority of the members' wall clocks. One wild clock is
 * outvoted; with no majority, time runs on. Every member keeps one, ready to lead.
 *
 * <p>Venue time never goes back, so after a wrong step forward it would stand still until the world had caught up. A shared
 * time server can mislead a majority, so a long step is not taken until an operator accepts it.
 *
 * <p>A clock is given as its <em>offset</em>: its time less this member's monotonic time. Any thread may call.
 */
public final class VenueClock {
    /** Clocks this close together agree. */
    static final long TOLERANCE_NANOS = 250_000_000;

    static final long LONGEST_STEP_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** When every member has restarted, no monotonic clock has measured the outage. */
    static final long LONGEST_OUTAGE_NANOS = TimeUnit.DAYS.toNanos(1);

    /**
     * The most that is allowed for an outage whose length the clocks do not settle, if a majority says that so much has passed.
     * Index prices age in venue time, and those from before must not count as fresh.
     */
    static final long UNMEASURED_OUTAGE_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** What the time rests on, weakest first. */
    public enum Basis {
        OWN_CLOCK,
        /** It runs on from the newest entry, so it is behind by any outage since. */
        LOG,
        AGREEMENT
    }

    private volatile long offsetNanos;
    private volatile Basis basis = Basis.OWN_CLOCK;
    private volatile boolean heardMajority;
    private volatile boolean outageNoted;
    private volatile long ownErrorNanos;
    private volatile long refusedStepNanos;

    /** The own clock stands in only until there is anything better. */
    public VenueClock(long ownOffsetNanos) {
        offsetNanos = ownOffsetNanos;
    }

    public long timeNanos(long monotonicNanos) {
        return monotonicNanos + offsetNanos;
    }

    public Basis basis() {
        return basis;
    }

    /** Whether {@link #UNMEASURED_OUTAGE_NANOS} is in its time already, by its own doing or a peer's. */
    public boolean hasAllowedForOutage() {
        return outageNoted;
    }

    /** Until then it may have missed a whole outage, and a stamp would make the prices from before that look new. */
    public boolean isSet() {
        return heardMajority || basis == Basis.AGREEMENT;
    }

    /** An entry has been stamped with this time, so it is no earlier now. */
    public synchronized void onStamped(long stampOffsetNanos) {
        if (basis == Basis.OWN_CLOCK) {
            offsetNanos = stampOffsetNanos;
            basis = Basis.LOG;
        } else if (stampOffsetNanos > offsetNanos) {
            offsetNanos = stampOffsetNanos;
        }
    }

    /** A member that has seen no agreement since its start goes by the venue time of a peer that knows better. */
    public synchronized void onPeer(long venueOffsetNanos, Basis peerBasis, boolean allowsForOutage) {
        if (peerBasis == Basis.LOG && basis != Basis.AGREEMENT) {
            onStamped(venueOffsetNanos);
            outageNoted |= allowsForOutage;
        } else if (peerBasis.compareTo(basis) > 0) {
            offsetNanos = venueOffsetNanos;
            basis = peerBasis;
        }
    }

    /** @param peerOffsetsNanos the wall clocks of the other members, as last heard */
    public synchronized void adjust(long ownOffsetNanos, long[] peerOffsetsNanos, int members) {
        long[] offsets = Arrays.copyOf(peerOffsetsNanos, peerOffsetsNanos.length + 1);
        offsets[peerOffsetsNanos.length] = ownOffsetNanos;
        Arrays.sort(offsets);
        long median = offsets[(offsets.length - 1) / 2];
        int majority = members / 2 + 1;
        if (agreeing(offsets, ownOffsetNanos) >= majority) {
            stepTo(ownOffsetNanos);
        } else if (agreeing(offsets, median) >= majority) {
            stepTo(median);
        } else {
            refusedStepNanos = 0;
            if (basis == Basis.OWN_CLOCK && offsets.length >= Math.max(members, 3)) {
                offsetNanos = median; // A new cluster has to begin somewhere.
            }
        }
        if (basis == Basis.LOG && !outageNoted && offsets.length >= majority) {
            long passedNanos = offsets[offsets.length - majority] - offsetNanos;
            outageNoted = passedNanos > LONGEST_STEP_NANOS;
            offsetNanos += outageNoted ? Math.min(passedNanos, UNMEASURED_OUTAGE_NANOS) : 0;
        }
        ownErrorNanos = ownOffsetNanos - offsetNanos;
        heardMajority |= offsets.length >= majority;
    }

    private void stepTo(long agreedOffsetNanos) {
        long stepNanos = agreedOffsetNanos - offsetNanos;
        long longestNanos = basis == Basis.LOG ? LONGEST_OUTAGE_NANOS : LONGEST_STEP_NANOS;
        boolean credible = basis == Basis.OWN_CLOCK || (-LONGEST_STEP_NANOS <= stepNanos && stepNanos <= longestNanos);
        refusedStepNanos = credible ? 0 : stepNanos;
        if (credible) {
            offsetNanos = agreedOffsetNanos;
            basis = Basis.AGREEMENT;
        }
    }

    /** How far a majority of clocks is ahead of venue time, if that is too far to follow; otherwise 0. */
    public long refusedStepNanos() {
        return refusedStepNanos;
    }

    /** An operator says that the clocks are right. Returns the step. The other members learn of it from the stamps. */
    public synchronized long acceptStep() {
        long stepNanos = refusedStepNanos;
        if (stepNanos <= 0) {
            throw new IllegalStateException(
                    stepNanos == 0
                            ? "no majority of clocks is waiting to be followed"
                            : "the clocks are behind venue time, which never goes back");
        }
        offsetNanos += stepNanos;
        basis = Basis.AGREEMENT;
        refusedStepNanos = 0;
        return stepNanos;
    }

    /** How far this member's wall clock is ahead of venue time. */
    public long ownErrorNanos() {
        return ownErrorNanos;
    }

    private static long agreeing(long[] offsets, long offset) {
        return Arrays.stream(offsets)
                .filter(other -> Math.abs(other - offset) <= TOLERANCE_NANOS)
                .count();
    }
}
