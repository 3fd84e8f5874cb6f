package meridian.sequencer.intake;

import java.util.Arrays;

/**
 * The time that a leader stamps: its monotonic clock, set by a majority of the members' wall clocks. One wild clock is
 * outvoted; with no majority, time runs on from the last agreement. Every member keeps one, ready to lead.
 *
 * <p>A clock is given as its <em>offset</em>: its wall time less this member's monotonic time.
 */
public final class VenueClock {
    /** Clocks this close together agree. */
    static final long TOLERANCE_NANOS = 250_000_000;

    private long offsetNanos;
    private volatile long ownErrorNanos;

    /** The own clock stands in until the first agreement, which comes with the survey that any leader needs. */
    public VenueClock(long ownOffsetNanos) {
        offsetNanos = ownOffsetNanos;
    }

    public long timeNanos(long monotonicNanos) {
        return monotonicNanos + offsetNanos;
    }

    /** @param peerOffsetsNanos of the other members, as last heard */
    public void adjust(long ownOffsetNanos, long[] peerOffsetsNanos, int members) {
        long[] offsets = Arrays.copyOf(peerOffsetsNanos, peerOffsetsNanos.length + 1);
        offsets[peerOffsetsNanos.length] = ownOffsetNanos;
        Arrays.sort(offsets);
        long median = offsets[(offsets.length - 1) / 2];
        int majority = members / 2 + 1;
        if (agreeing(offsets, ownOffsetNanos) >= majority) {
            offsetNanos = ownOffsetNanos;
        } else if (agreeing(offsets, median) >= majority || offsets.length >= Math.max(members, 3)) {
            offsetNanos = median;
        }
        ownErrorNanos = ownOffsetNanos - offsetNanos;
    }

    /** How far this member's wall clock is ahead of venue time. Any thread may ask. */
    public long ownErrorNanos() {
        return ownErrorNanos;
    }

    private static long agreeing(long[] offsets, long offset) {
        return Arrays.stream(offsets)
                .filter(other -> Math.abs(other - offset) <= TOLERANCE_NANOS)
                .count();
    }
}
