package meridian.sequencer.intake;

import java.util.Arrays;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * The time that a leader stamps: its monotonic clock, set by a majority of the members' wall clocks. One wild clock is
 * outvoted; with no majority, time runs on. Every member keeps one, ready to lead.
 *
 * <p>A leader's never steps back. While it is ahead of the clocks it runs a little slow, and each entry records that <em>lead</em> for a cold
 * start. A shared time server can mislead a majority, so a long step forward is not taken until an operator accepts it.
 *
 * <p>A clock is given as its <em>offset</em>: its time less this member's monotonic time. Any thread may call.
 */
public final class VenueClock {
    /** Clocks this close together agree. */
    static final long TOLERANCE_NANOS = 250_000_000;

    static final long LONGEST_STEP_NANOS = TimeUnit.SECONDS.toNanos(10);
    /** When every member has restarted, no monotonic clock has measured the outage. */
    static final long LONGEST_OUTAGE_NANOS = TimeUnit.DAYS.toNanos(1);
    /** It loses one nanosecond in so many. Any more, and an idle client's estimate would drift too far between two notices. */
    static final long SLEW = 500;

    /** What the time rests on, weakest first. */
    public enum Basis {
        OWN_CLOCK,
        /** It runs on from the newest entry, so it is behind by any outage since. */
        LOG,
        AGREEMENT
    }

    /** From that moment the offset sinks to the floor, and stays there. */
    private record Course(long sinceNanos, long startNanos, long floorNanos) {
        static Course steady(long offsetNanos) {
            return new Course(0, offsetNanos, offsetNanos);
        }

        long offsetAt(long nowNanos) {
            return Math.max(floorNanos, startNanos - Math.max(0, nowNanos - sinceNanos) / SLEW);
        }
    }

    private volatile Course course;
    private volatile Basis basis = Basis.OWN_CLOCK;
    private volatile boolean heardMajority;
    private volatile long leadNanos;
    /** False while the lead is still that of the newest entry. */
    private boolean leadIsMeasured;

    private volatile long ownErrorNanos;
    private volatile long refusedStepNanos;
    /** The offset on which a majority of clocks agrees, or else that of the latest clock, since any of them may be right. */
    private long latestOffsetNanos;

    /** The own clock stands in only until there is anything better. */
    public VenueClock(long ownOffsetNanos) {
        course = Course.steady(ownOffsetNanos);
        latestOffsetNanos = ownOffsetNanos;
    }

    public long timeNanos(long nowNanos) {
        return nowNanos + course.offsetAt(nowNanos);
    }

    /** How far venue time was ahead of the clocks, when a majority last agreed. It is negative while a step is refused. */
    public long leadNanos() {
        return leadNanos;
    }

    public Basis basis() {
        return basis;
    }

    /** @param missedNanos how much of an outage it may lack. It is empty once a majority of clocks has set the time */
    record Reading(long nanos, OptionalLong missedNanos) {}

    synchronized Reading read(long nowNanos) {
        long missedNanos = Math.max(0, latestOffsetNanos - course.offsetAt(nowNanos));
        return new Reading(
                timeNanos(nowNanos), basis == Basis.AGREEMENT ? OptionalLong.empty() : OptionalLong.of(missedNanos));
    }

    /** Until then it may have missed an outage that the clocks could measure. */
    public boolean isSet() {
        return heardMajority || basis == Basis.AGREEMENT;
    }

    /** An entry has been stamped with this time, so it is no earlier now. */
    public synchronized void onStamped(long stampNanos, long stampLeadNanos, long nowNanos) {
        leadNanos = leadIsMeasured ? leadNanos : stampLeadNanos;
        notBefore(stampNanos - nowNanos, Basis.LOG, nowNanos);
    }

    /** A member that has seen no agreement since its start goes by the venue time of a peer that has more than its own clock. */
    public synchronized void onPeer(long venueOffsetNanos, Basis peerBasis, long nowNanos) {
        if (basis != Basis.AGREEMENT && peerBasis != Basis.OWN_CLOCK) {
            notBefore(venueOffsetNanos, peerBasis, nowNanos);
        }
    }

    /**
     * For a member that does not lead: its peers' venue times are no later than this. A time service that slews the wall clock speeds up
     * the monotonic one too. Nothing has been stamped with what was gained, so it is given back at once.
     */
    public synchronized void notFarBeyond(long peersOffsetNanos, long nowNanos) {
        if (basis == Basis.AGREEMENT && course.offsetAt(nowNanos) - peersOffsetNanos > TOLERANCE_NANOS) {
            course = Course.steady(peersOffsetNanos);
        }
    }

    private void notBefore(long offsetNanos, Basis source, long nowNanos) {
        boolean steps = basis == Basis.OWN_CLOCK || offsetNanos > course.offsetAt(nowNanos);
        if (source.compareTo(basis) > 0) {
            basis = source;
        }
        if (steps) {
            course = Course.steady(offsetNanos);
        }
    }

    /** @param peerOffsetsNanos the wall clocks of the other members, as last heard */
    public synchronized void adjust(long ownOffsetNanos, long[] peerOffsetsNanos, int members, long nowNanos) {
        long[] offsets = Arrays.copyOf(peerOffsetsNanos, peerOffsetsNanos.length + 1);
        offsets[peerOffsetsNanos.length] = ownOffsetNanos;
        Arrays.sort(offsets);
        long median = offsets[(offsets.length - 1) / 2];
        int majority = members / 2 + 1;
        if (agreeing(offsets, ownOffsetNanos) >= majority) {
            follow(ownOffsetNanos, nowNanos);
        } else if (agreeing(offsets, median) >= majority) {
            follow(median, nowNanos);
        } else {
            refusedStepNanos = 0;
            latestOffsetNanos = offsets[offsets.length - 1];
            if (basis == Basis.OWN_CLOCK && offsets.length >= Math.max(members, 3)) {
                course = Course.steady(median); // A new cluster has to begin somewhere.
            }
        }
        ownErrorNanos = ownOffsetNanos - course.offsetAt(nowNanos);
        heardMajority |= offsets.length >= majority;
    }

    private void follow(long agreedNanos, long nowNanos) {
        long offsetNanos = basis == Basis.OWN_CLOCK ? agreedNanos : course.offsetAt(nowNanos);
        boolean resumes = basis == Basis.LOG && !leadIsMeasured && isCredible(agreedNanos + leadNanos - offsetNanos);
        long wantedNanos = resumes ? agreedNanos + leadNanos : agreedNanos;
        if (isCredible(wantedNanos - offsetNanos)) {
            offsetNanos = Math.max(offsetNanos, wantedNanos);
            basis = Basis.AGREEMENT;
        }
        course = new Course(nowNanos, offsetNanos, Math.min(offsetNanos, agreedNanos));
        leadNanos = offsetNanos - agreedNanos;
        leadIsMeasured = true;
        latestOffsetNanos = agreedNanos;
        refusedStepNanos = Math.abs(leadNanos) > LONGEST_STEP_NANOS ? -leadNanos : 0;
    }

    private boolean isCredible(long stepNanos) {
        long longestNanos = basis == Basis.LOG ? LONGEST_OUTAGE_NANOS : LONGEST_STEP_NANOS;
        return -LONGEST_STEP_NANOS <= stepNanos && stepNanos <= longestNanos;
    }

    /** How far a majority of clocks is ahead of venue time, if that is more than a step either way; otherwise 0. */
    public long refusedStepNanos() {
        return refusedStepNanos;
    }

    /**
     * An operator says that the clocks are right. Returns the step. The other members learn of it from the stamps. Clocks that are
     * behind give no step, but end the doubt that follows a restart.
     */
    public synchronized long acceptStep() {
        long stepNanos = refusedStepNanos;
        if (stepNanos < 0 && basis != Basis.AGREEMENT) {
            basis = Basis.AGREEMENT;
            return 0;
        }
        if (stepNanos <= 0) {
            throw new IllegalStateException(
                    stepNanos == 0
                            ? (basis == Basis.AGREEMENT
                                    ? "no majority of clocks is waiting to be followed"
                                    : "no majority of clocks agrees. Start every sequencer, and mend the wrong clock")
                            : "the clocks are behind venue time, which never goes back");
        }
        basis = Basis.AGREEMENT; // First, so that whoever reads the new time finds its basis too.
        course = Course.steady(course.floorNanos() + stepNanos);
        leadNanos = 0;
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
